#!/usr/bin/env bash
# Usage: deploy/check_upgrade.sh OLD_BINARY NEW_BINARY [NODE_ID...]
#
# Fills a local cluster with OLD_BINARY and upgrades one server at a time, while clients of both versions
# share files. Then it checks their histories, reads everything back and snapshots the old data. Last, it
# starts a server on the directory of another cluster, and adds metadata servers and shards under load.
# NODE_ID... is the order of all seven servers; the default is storage first. A failure keeps the directory.
set -euo pipefail
if (($# != 2 && $# != 9)); then
  echo "usage: $0 OLD_BINARY NEW_BINARY [meta-1..3 and storage-1..4 in any order]" >&2
  exit 2
fi
old=$(realpath "$1") new=$(realpath "$2")
shift 2
(($#)) || set -- storage-{1..4} meta-{1..3}

directory=$(mktemp -d)
cd "$directory"
export BLINDFS_CONFIG=$directory/cluster/client.toml
load_pids=()

clean_up() {
  local exit_code=$?
  kill "${load_pids[@]}" 2>/dev/null || true
  for name in other cluster; do "$new" dev down --dir "$name" || true; done
  if ((exit_code == 0)); then rm -rf "$directory"; else echo "FAILED: see $directory" >&2; fi
}
trap clean_up EXIT

log_step() { echo "== ${SECONDS}s: $*"; }

generate_tree() {
  mkdir -p tree/{sizes,many,empty}
  for size in 0 1 4095 4096 4097 1048577 20000003; do head -c "$size" /dev/urandom >"tree/sizes/$size"; done
  head -c 500000 /dev/urandom | split --bytes 5003 - tree/many/
  ln -s sizes/4097 tree/link
}

# check_tree BINARY REMOTE_PATH
check_tree() {
  "$1" get -r "$2" copy
  diff --recursive --no-dereference tree copy
  rm -r copy
}

# start_load BINARY PROCESS_INDEX NAME
start_load() {
  "$1" chaos load --name "$3" --history "$2.jsonl" --process-index "$2" --process-count 2 --clients 4 --duration 0 &
  load_pids+=($!)
}

check_histories() {
  kill -TERM "${load_pids[@]}"
  for pid in "${load_pids[@]}"; do wait "$pid"; done
  load_pids=()
  "$new" chaos check 0.jsonl 1.jsonl
}

log_step "prepare a metadata directory of another cluster"
"$old" dev up --dir other --meta 3 --storage 3 --shards 2 --placement-groups 32 >/dev/null
"$old" dev down --dir other

log_step "fill a cluster with $("$old" --version)"
"$old" dev up --dir cluster --meta 3 --storage 4 --shards 2 --placement-groups 32 >/dev/null
generate_tree
"$old" put -r tree /old
start_load "$old" 0 upgrade
start_load "$new" 1 upgrade

for node in "$@"; do
  log_step "upgrade $node"
  "$new" dev start --dir cluster "$node"
  "$new" status --wait --timeout 2m >/dev/null
  # The load's writes are small, and large ones take another path.
  "$new" put tree/sizes/1048577 "/after-$node"
  sleep 1
done

log_step "snapshot the old data under load"
"$new" snapshot create upgraded --volume default
"$new" put -r tree /new
sleep 3

log_step "check the histories"
check_histories

log_step "read everything back with both versions"
for binary in "$old" "$new"; do
  check_tree "$binary" /old
  check_tree "$binary" /new
  for node in "$@"; do "$binary" cat "/after-$node" | cmp - tree/sizes/1048577; done
  "$binary" fsck
done

log_step "change the old data with the old client, and read the snapshot"
echo overwritten | "$old" write --offset 4000 /old/sizes/1048577
"$old" truncate --size 5 /old/sizes/20000003
"$old" rm -r /old/many
check_tree "$new" default:@upgraded/old
"$new" fsck

log_step "start a server on the directory of another cluster"
"$new" dev down --dir cluster
mv cluster/nodes/meta-2/data own-data
mv other/nodes/meta-2/data cluster/nodes/meta-2/data
for node in meta-1 meta-3 meta-2; do "$new" dev start --dir cluster "$node" || true; done
deadline=$((SECONDS + 30))
until grep -r --include '*.log' "give this server its own directory" cluster; do
  ((SECONDS < deadline))
  sleep 1
done
"$new" dev down --dir cluster
rm -r cluster/nodes/meta-2/data
mv own-data cluster/nodes/meta-2/data
"$new" dev up --dir cluster >/dev/null

log_step "grow the cluster under load"
rm 0.jsonl 1.jsonl
start_load "$new" 0 growth
start_load "$new" 1 growth
for _ in 4 5 6; do "$new" dev add-meta --dir cluster; done
"$new" drain meta-1
"$new" cluster resize --shards 9
"$new" status --wait --timeout 2m
check_histories
"$new" put -r tree /grown
for path in /grown /new default:@upgraded/old; do check_tree "$new" "$path"; done
"$new" fsck
check_tree "$old" /grown
log_step passed
