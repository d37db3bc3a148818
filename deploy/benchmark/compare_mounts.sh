#!/usr/bin/env bash
# Compares mounts of blindfs with those of another file system, on a LAN and at 30 ms (docs/mount-performance.md).
#
# Usage, as root: compare_mounts.sh OUTPUT_DIRECTORY
# PATH must have blindfs, mountbench (internal/verify/mountbench), go, git, vim, sqlite3, ip and setpriv.
# The user nobody makes the calls, and must be able to run them and to reach OUTPUT_DIRECTORY.
#
# PEER_NAME           name of a running file system to compare with, such as CephFS (default: none)
# PEER_MOUNT_COMMAND  mounts it for all users, in the foreground, on the path that is appended: ceph-fuse -f
# PEER_ADDRESSES      its servers' loopback addresses, separated by commas
# RUN_COUNT, DURATION runs of each system (3), and length of each timed workload (1s)
# NETWORKS            lan, and round-trip times to add (lan 30ms)
# MODES               blindfs's columns, separated by commas (Leases off,Leases on,Write-back)
set -euo pipefail

output_directory=$(realpath -m "${1:?usage: compare_mounts.sh OUTPUT_DIRECTORY}")
declare -A mount_options=(["Leases off"]="--leases off" ["Leases on"]="--leases on" ["Write-back"]="--leases on --write-back")
IFS=, read -ra systems <<<"${PEER_NAME:+$PEER_NAME,}${MODES:-Leases off,Leases on,Write-back}"

# run_on_mounts DIRECTORY MOUNT_COUNT MOUNT_COMMAND OPTION... runs mountbench on new mounts under DIRECTORY.
run_on_mounts() {
  local directory=$1 mount_count=$2 mount_command=$3 name=${1##*/} mountpoint mountpoints
  shift 3
  mapfile -t mountpoints < <(seq -f "$directory/mount-%g" "$mount_count")
  for mountpoint in "${mountpoints[@]}"; do
    mkdir "$mountpoint"
    $mount_command "$mountpoint" >>"$directory/mounts.log" 2>&1 &
    until grep -qF " $mountpoint " /proc/mounts || ! kill -0 $!; do sleep 0.02; done
    [[ $mountpoint != "${mountpoints[0]}" ]] || install -d -o nobody -g nogroup "$mountpoint/$name"
  done
  HOME=${directory%/*}/home setpriv --reuid nobody --regid nogroup --clear-groups mountbench run "$@" "${mountpoints[@]/%//$name}"
  umount "${mountpoints[@]}"
  wait
}

# measure_system SYSTEM NETWORK MOUNT_COUNT OPTION... appends one run to NETWORK.jsonl. blindfs gets a new cluster.
measure_system() (
  system=$1 network=$2 mount_count=$3 mount_command=${PEER_MOUNT_COMMAND:-} addresses=${PEER_ADDRESSES:-} delay=()
  shift 3
  directory=$(mktemp -d "$output_directory/run-XXXXXX")
  chmod 755 "$directory"
  if [[ -v mount_options[$system] ]]; then
    trap 'blindfs dev down --dir "$directory/cluster" && rm -r "$directory/cluster"' EXIT
    addresses=$(blindfs dev up --dir "$directory/cluster" --meta 3 --storage 3 | awk '/^(meta|storage)-/ { print $3 }' | paste -sd,)
    export BLINDFS_CONFIG=$directory/cluster/client.toml
    mount_command="blindfs mount --allow-other ${mount_options[$system]}"
  fi
  [[ $network == lan ]] || delay=(mountbench delay --round-trip "$network" --addresses "$addresses" --)
  "${delay[@]}" bash -c 'run_on_mounts "$@"' - "$directory" "$mount_count" "$mount_command" \
    --system "$system" --duration "${DURATION:-1s}" "$@" >>"$output_directory/$network.jsonl"
  echo "$(date +%T) $system, $network: $*" >&2
)

# for_each_run COMMAND ARGUMENT... runs COMMAND SYSTEM ARGUMENT..., alternating between the systems.
for_each_run() {
  local system
  for _ in $(seq "${RUN_COUNT:-3}"); do
    for system in "${systems[@]}"; do "$1" "$system" "${@:2}"; done
  done
}

start_measurement() { measure_system "$@" & }

export -f run_on_mounts
mkdir "$output_directory"
install -d -o nobody "$output_directory/home"
for network in ${NETWORKS:-lan 30ms}; do
  if [[ $network == lan ]]; then
    for_each_run measure_system lan 5 --file-mib 2 --large-file-mib 128 --mailbox-mib 8 --documents 8 --packages 10 --transactions 20
  else
    # The programs only wait for the network, some for minutes, so all of their runs overlap.
    for_each_run start_measurement "$network" 2 --workloads calls,vim,tree,sqlite --packages 3 --transactions 5
    for_each_run measure_system "$network" 5 --workloads W1,W2,W3,W4,W6,W7 --file-mib 1 --large-file-mib 32
    wait
  fi
  mountbench report "${systems[@]}" <"$output_directory/$network.jsonl" | tee "$output_directory/$network.md"
done
