# shellcheck shell=bash
# Three nodes in network namespaces on a bridge, with their files in the current directory. Source
# this file in new network, mount and PID namespaces, whose end removes everything.

subnet=192.0.2
# shellcheck disable=SC2034 # For the scripts that source this file.
floating_addresses=("$subnet".{100..105})
server_pids=()

# Polls a command. Fails after 90 s.
wait_until() {
  local deadline=$((SECONDS + 90))
  until "$@"; do
    ((SECONDS < deadline)) || { echo "timeout while waiting until: $*" >&2; return 1; }
    sleep 0.1
  done
}

create_network() {
  mount --mkdir -t tmpfs tmpfs /run/netns
  mount -t tmpfs tmpfs /dev/shm
  ip link set lo up
  ip link add bridge0 address 02:00:00:00:00:01 up type bridge
  ip address add "$subnet.1/24" dev bridge0
  local node
  for node in 0 1 2; do create_node_network "$node"; done
}

create_node_network() {
  ip netns add "node$1"
  ip link add "port$1" master bridge0 up type veth peer eth0 netns "node$1"
  ip -n "node$1" address add "$subnet.1$1/24" dev eth0
  ip -n "node$1" link set lo up
  ip -n "node$1" link set eth0 up
}

# The arguments are passed to `reelfs init`.
create_cluster() {
  reelfs init --directory site --data-directory data --node="$subnet".1{0..2}:7000 "$@" >/dev/null
  local node
  for node in 0 1 2; do
    sed -i "s/127.0.0.1:7002/$subnet.1$node:7002/" "site/node-$node/server.toml"
    reelfs format --config "site/node-$node/server.toml" >/dev/null
    start_node "$node"
  done
  wait_until is_cluster_healthy
  reelfs export add --config site/client.toml --path / --network "$subnet.0/24" --read-write \
    --no-root-squash --any-port >/dev/null
}

start_node() {
  nsenter --net="/run/netns/node$1" reelfs server --config "site/node-$1/server.toml" \
    2>>"node$1.log" &
  server_pids[$1]=$!
  disown
}

is_cluster_healthy() { reelfs status --config site/client.toml >status.txt 2>&1; }

# Succeeds if the kernel of node $1 has $2 floating addresses.
has_address_count() {
  [[ $(ip -n "node$1" -oneline -4 address | grep -c "$subnet.10[0-9]/") == "$2" ]]
}

are_addresses_balanced() {
  has_address_count 0 2 && has_address_count 1 2 && has_address_count 2 2
}

count_nfs_connections() { ss --net "node$1" -Htn state established sport = :2049 | wc -l; }

# Adds or deletes ($1) a partition between node $2 and the others. Clients still reach all nodes.
change_partition() {
  local other
  for other in $((($2 + 1) % 3)) $((($2 + 2) % 3)); do
    ip -n "node$2" neighbor "$1" "$subnet.1$other" dev eth0 lladdr 02:00:00:00:00:ff
    ip -n "node$other" neighbor "$1" "$subnet.1$2" dev eth0 lladdr 02:00:00:00:00:ff
  done
}

# $1 is kill, pause or partition, and $2 a node.
begin_fault() {
  case $1 in
    kill) kill -KILL "${server_pids[$2]}" ;;
    pause) kill -STOP "${server_pids[$2]}" ;;
    partition) change_partition replace "$2" ;;
  esac
}

end_fault() {
  case $1 in
    kill) start_node "$2" ;;
    pause) kill -CONT "${server_pids[$2]}" ;;
    partition) change_partition delete "$2" ;;
  esac
}
