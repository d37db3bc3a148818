#!/usr/bin/env bash
# Starts a local cluster, and prints a storage server's idle traffic and the metadata servers' CPU time, idle and per mutation.
# Usage: many_servers.sh BINARY DIRECTORY STORAGE_COUNT RATE
set -euo pipefail
binary=$1 directory=$2 storage_count=$3 rate=$4 seconds=20
export BLINDFS_CONFIG=$directory/client.toml

# read_process_files ROLE NAME prints /proc/PID/NAME of every server of a role.
read_process_files() { jq -r ".nodes[] | select(.role == \"$1\") | \"/proc/\(.pid)/$2\"" "$directory/cluster.json" | xargs cat; }
get_meta_cpu_ms() { read_process_files meta stat | awk -v hz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { printf "%.0f", sum * 1000 / hz }'; }
get_storage_bytes() { read_process_files storage io | awk '/^[rw]char/ { sum += $2 } END { printf "%.0f", sum }'; }

trap '"$binary" dev down --dir "$directory" >/dev/null' EXIT
"$binary" dev up --dir "$directory" --storage "$storage_count" --capacity 128M >/dev/null
until "$binary" status --json | jq -e .healthy >/dev/null; do sleep 1; done
echo "$storage_count storage servers are healthy after $SECONDS s"
sleep 10

bytes=$(get_storage_bytes) cpu_ms=$(get_meta_cpu_ms)
sleep $seconds
idle_cpu_ms=$(($(get_meta_cpu_ms) - cpu_ms))
echo "idle: $((($(get_storage_bytes) - bytes) / seconds / storage_count)) bytes/s per storage server; metadata CPU $((idle_cpu_ms / seconds)) ms/s"

start_time=$(($(date +%s) + 45))
"$binary" bench --workload small-write --clients 32 --rate "$rate" --data-size 256M --duration ${seconds}s --start-time "$(date -Iseconds -d @$start_time)" --json |
  jq -c '{ops_per_second, p50_ms, p99_ms, errors, wrong_answers}' &
sleep $((start_time - $(date +%s)))
cpu_ms=$(get_meta_cpu_ms)
sleep $seconds
cpu_ms=$(($(get_meta_cpu_ms) - cpu_ms))
wait $!
echo "metadata CPU per mutation: $((cpu_ms * 1000 / seconds / rate)) µs, or $(((cpu_ms - idle_cpu_ms) * 1000 / seconds / rate)) µs without the idle share"
