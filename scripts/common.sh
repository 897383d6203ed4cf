#!/bin/bash
# Functions for the scripts that drive a local cluster. They use the variable cluster_directory.

source_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
build_directory=${REELFS_BUILD_DIRECTORY:-$source_directory/build/release}
reelfs=$build_directory/reelfs

# Prints field $2 of node $1 in cluster.json.
get_node_field() {
  jq -r ".nodes[$1].$2" "${cluster_directory:?}/cluster.json"
}

# Mounts the cluster at $2, through node $1.
mount_through_node() {
  mkdir -p "$2"
  "$reelfs" mount --config "${cluster_directory:?}/client.toml" \
    --server "$(get_node_field "$1" address)" "$2"
}

# Unmounts the given paths, without accessing them. Ignores those that are not mounted.
unmount_paths() {
  local path
  for path in "$@"; do
    if findmnt --noheadings --nocanonicalize --mountpoint "$path" >/dev/null; then
      fusermount3 -u -z "$path"
    fi
  done
}

# Starts $1 nodes with the fewest threads, and creates the cluster if necessary.
start_cluster() {
  "$reelfs" cluster start --directory "${cluster_directory:?}" --nodes "$1" \
    --metadata-lanes 1 --data-lanes 1 >/dev/null
}

# Creates a cluster of $1 nodes, which rebuilds a node after $2 seconds of silence.
start_cluster_with_dead_node_timeout() {
  start_cluster "$1"
  "$reelfs" cluster stop --directory "$cluster_directory"
  sed -i "1i dead_node_timeout_seconds = $2" "$cluster_directory"/node-*/server.toml
  start_cluster "$1"
}

# Adds node $1, which must be the next id, at another loopback address. Does not start it.
add_local_node() {
  local directory=${cluster_directory:?}/node-$1
  "$reelfs" node add --directory "$cluster_directory" --data-directory data \
    --address "127.0.0.$1:$(get_node_field 0 'address | split(":")[1]')" >/dev/null
  sed -i '1i volatile_directory = "volatile"' "$directory/server.toml"
  mkdir "$directory/data"
}

print_step() {
  echo "[$SECONDS s] $1"
}

# Repeats a command until it succeeds. Writes its output to a file in the working directory.
wait_until() {
  local deadline=$((SECONDS + 180))
  until "$@" >last-output 2>&1; do
    ((SECONDS < deadline)) || { cat last-output && return 1; }
    sleep 0.5
  done
}

wait_until_healthy() {
  wait_until "$reelfs" status --config "${cluster_directory:?}/client.toml"
  print_step healthy
}

start_node() {
  "$reelfs" cluster start-node --directory "${cluster_directory:?}" --node "$1"
}

# Sends signal $1 to the nodes that follow it, and waits for their exit.
stop_nodes() {
  local node pid pids=()
  for node in "${@:2}"; do pids+=("$(get_node_field "$node" pid)"); done
  kill "-$1" "${pids[@]}"
  for pid in "${pids[@]}"; do wait_until test ! -e "/proc/$pid/fd/2"; done
  print_step "stopped node ${*:2} with SIG$1"
}
