#!/usr/bin/env bash
# Restarts a storage server three times, and prints the time until the cluster is healthy and the CPU time that the
# metadata server spent meanwhile. With SECONDS, it first fragments DATA_SIZE of files by small writes for that long.
# Usage: storage_restart.sh BINARY DIRECTORY [SECONDS DATA_SIZE]
set -euo pipefail
binary=$1 directory=$2
export BLINDFS_CONFIG=$directory/client.toml

get_pid() { jq ".nodes[] | select(.id == \"$1\") | .pid" "$directory/cluster.json"; }
get_cpu_ms() { awk -v hz="$(getconf CLK_TCK)" '{ print int(($14 + $15) * 1000 / hz) }' "/proc/$(get_pid "$1")/stat"; }
wait_until_healthy() { until "$binary" status --json | jq -e .healthy >/dev/null; do sleep 0.2; done; }

"$binary" dev up --dir "$directory" --meta 1 --storage 3 >/dev/null
trap '"$binary" dev down --dir "$directory" >/dev/null' EXIT
if (($# > 2)); then
  # A killed benchmark does not delete its files.
  timeout --foreground -s KILL "$3" "$binary" bench --workload small-write --uniform-offsets --data-size "$4" --duration 1h || true
  sleep 65
fi
for _ in 1 2 3; do
  wait_until_healthy
  kill -KILL "$(get_pid storage-1)"
  sleep 1
  start_ms=$(date +%s%3N) start_cpu_ms=$(get_cpu_ms meta-1)
  "$binary" dev start --dir "$directory" storage-1 >/dev/null
  wait_until_healthy
  echo "healthy after $(($(date +%s%3N) - start_ms)) ms; CPU time: metadata $(($(get_cpu_ms meta-1) - start_cpu_ms)) ms, storage $(get_cpu_ms storage-1) ms"
done
