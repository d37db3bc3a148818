#!/usr/bin/env bash
# Measures the mirror between two new local clusters in DIRECTORY.
# Usage: mirror.sh BINARY DIRECTORY MODE [BENCH_OPTION...]
#   none     the mixed workload without a mirror
#   lag      the same with a mirror; prints the lags, and then the time of a promotion
#   volumes  the first copy, the promotion and the confirmation of $VOLUME_COUNT volumes
# With $ROUND_TRIP, the mirror is that far from both clusters. That needs root, and mountbench in the path.
# $STANDBY_DIRECTORY puts the standby on another disk, and $STANDBY_CPUS runs it and the mirror on a list of CPUs.
set -euo pipefail
binary=$1 directory=$2 mode=$3
shift 3
standby_directory=${STANDBY_DIRECTORY:-$directory/standby} on_standby_cpus=(${STANDBY_CPUS:+taskset -c "$STANDBY_CPUS"})
primary=("$binary" --config "$directory/primary/client.toml") standby=("${on_standby_cpus[@]}" "$binary" --config "$standby_directory/client.toml")

stop_all() {
  [[ -z ${mirror_pid:-} ]] || kill -- "-$mirror_pid" 2>/dev/null || true
  for site in "$directory/primary" "$standby_directory"; do "$binary" dev down --dir "$site" >/dev/null; done
}
print_duration() {
  local TIMEFORMAT="$1_s=%R"
  time "${@:2}" >/dev/null
}
wait_until_copied() {
  until "${standby[@]}" mirror status --json | jq -e "[.volumes[] | select(.instant)] | length > ${VOLUME_COUNT:-0}" >/dev/null; do sleep 1; done
}
start_mirror() {
  local delay=()
  [[ -z ${ROUND_TRIP:-} ]] ||
    delay=(mountbench delay --round-trip "$ROUND_TRIP" --addresses "$(jq -r '.nodes[].address' {"$directory/primary","$standby_directory"}/cluster.json | paste -sd,)" --)
  setsid "${on_standby_cpus[@]}" "${delay[@]}" "${primary[@]}" mirror run --standby "$standby_directory/client.toml" 2>"$directory/mirror.log" &
  mirror_pid=$!
  print_duration first_copy wait_until_copied
}

trap stop_all EXIT
"$binary" dev up --dir "$directory/primary" >/dev/null
"${on_standby_cpus[@]}" "$binary" dev up --dir "$standby_directory" --standby-of "$directory/primary" >/dev/null
[[ $mode != volumes ]] || seq "$VOLUME_COUNT" | xargs -P 32 -I @ "${primary[@]}" volume create v@ >/dev/null
[[ $mode == none ]] || start_mirror
if [[ $mode != volumes ]]; then
  "${primary[@]}" bench --workload mixed --clients 512 --json "$@" >"$directory/bench.json" 2>/dev/null &
  bench_pid=$!
  while [[ $mode == lag ]] && kill -0 $bench_pid 2>/dev/null; do
    "${standby[@]}" mirror status --json | jq '[.volumes[].lag_seconds] | max' >>"$directory/lags"
    sleep 1
  done
  wait $bench_pid
  jq -c '{ops_per_second, p50_ms, p99_ms, errors, wrong_answers}' "$directory/bench.json"
  [[ $mode == none ]] || jq -sc 'sort | {median_lag_s: .[length / 2 | floor], max_lag_s: max}' "$directory/lags"
fi
if [[ $mode != none ]]; then
  "$binary" dev down --dir "$directory/primary" >/dev/null
  print_duration promote "${standby[@]}" mirror promote --yes
  print_duration confirm "${standby[@]}" mirror confirm --yes
  [[ $mode == volumes ]] || "${standby[@]}" fsck
fi
