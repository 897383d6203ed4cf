#!/bin/bash
# One unreplicated NFS-Ganesha on loopback, for comparisons. The functions use the variable
# cluster_directory, and need root and the Debian packages nfs-ganesha and nfs-ganesha-vfs.

ganesha_address=127.0.0.1:20490
ganesha_pid=''

start_ganesha() {
  local directory=${cluster_directory:?}
  # `reelfs bench` needs a client.toml, and measures the CPU time of the processes in cluster.json.
  "${reelfs:?}" init --directory "$directory" --node 127.0.0.1:7000 --replicas 1 >/dev/null
  mkdir "$directory/export" "$directory/recovery"
  cat >"$directory/ganesha.conf" <<END
NFS_CORE_PARAM {
  Bind_Addr = ${ganesha_address%:*}; NFS_Port = ${ganesha_address#*:}; Protocols = 4;
  Enable_NLM = false; Enable_RQUOTA = false; Enable_UDP = false; RPC_Max_Connections = 10000;
}
NFSV4 { Graceless = true; Only_Numeric_Owners = true; RecoveryRoot = "$directory/recovery"; }
NFS_KRB5 { Active_krb5 = false; }
EXPORT {
  Export_Id = 1; Path = "$directory/export"; Pseudo = /; Protocols = 4; Transports = TCP;
  Access_Type = RW; Squash = None; SecType = sys;
  FSAL { Name = VFS; }
}
END
  ganesha.nfsd -F -f "$directory/ganesha.conf" -L "$directory/ganesha.log" \
    -p "$directory/ganesha.pid" &
  ganesha_pid=$!
  disown
  echo "{\"nodes\": [{\"pid\": $ganesha_pid}]}" >"$directory/cluster.json"
  until grep -qs 'NFS SERVER INITIALIZED' "$directory/ganesha.log"; do
    kill -0 "$ganesha_pid" || { cat "$directory/ganesha.log" >&2; return 1; }
    sleep 0.1
  done
}

stop_ganesha() {
  [[ -z $ganesha_pid ]] || kill -KILL "$ganesha_pid" || true
}
