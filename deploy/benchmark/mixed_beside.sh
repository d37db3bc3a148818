#!/usr/bin/env bash
# Runs the mixed workload on a new local cluster beside other work, and prints its figures and the verdict of fsck.
# Usage: mixed_beside.sh BINARY DIRECTORY WORK [BENCH_OPTION...]
#   none         nothing else
#   snapshots    100 snapshots of the busy volume, the last just before the measurement
#   schedules    $VOLUME_COUNT other volumes, each with a snapshot every $INTERVAL
#   maintenance  the repair of an emptied storage server, a shard move, and the erasure of garbage after 10 s
set -euo pipefail
binary=$1 directory=$2 work=$3
shift 3
export BLINDFS_CONFIG=$directory/client.toml

trap '"$binary" dev down --dir "$directory" >/dev/null' EXIT
"$binary" dev up --dir "$directory" --meta 4 --replicas 3 >/dev/null
case $work in
none | snapshots) ;;
schedules)
  seq "$VOLUME_COUNT" | xargs -P 32 -I @ "$binary" volume create v@ >/dev/null
  seq "$VOLUME_COUNT" | xargs -P 32 -I @ "$binary" snapshot schedule --every "$INTERVAL" --keep 1 --volume v@ >/dev/null
  until "$binary" status --json | jq -e ".snapshots >= $VOLUME_COUNT" >/dev/null; do sleep 1; done
  ;;
maintenance)
  "$binary" dev down --dir "$directory" >/dev/null
  sed -i "1i max_garbage_age = '10s'" "$directory"/nodes/storage-*/server.toml
  "$binary" dev up --dir "$directory" >/dev/null
  ;;
*) echo "unknown WORK: $work" >&2 && exit 2 ;;
esac
"$binary" status --wait >/dev/null

start_time=$(($(date +%s) + 20))
"$binary" bench --clients 256 --data-size 1G --duration 20s --start-time "$(date -Iseconds -d @$start_time)" --json "$@" |
  jq -c "{work: \"$work\", ops_per_second, p50_ms, p99_ms, errors, wrong_answers}" &
bench_pid=$!
if [[ $work == snapshots ]]; then
  sleep 8
  for index in $(seq 99); do "$binary" snapshot create "s$index" >/dev/null; done
fi
sleep $((start_time - $(date +%s))) # This fails if the preparation took too long.
if [[ $work == snapshots ]]; then
  "$binary" snapshot create s100 >/dev/null
elif [[ $work == maintenance ]]; then
  "$binary" cluster move-shard 4 meta-1 meta-4 >/dev/null
  kill -KILL "$(jq '.nodes[] | select(.id == "storage-1") | .pid' "$directory/cluster.json")"
  sleep 0.5
  rm -r "$directory/nodes/storage-1/data"
  "$binary" dev start --dir "$directory" storage-1 >/dev/null
fi
wait $bench_pid
"$binary" status --wait >/dev/null
"$binary" fsck
