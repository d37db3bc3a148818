#!/usr/bin/env bash
# Model-checks the .pml files with spin and gcc: each protocol must hold, and must fail without each safeguard.
#
#   check.sh         the quick configurations
#   check.sh full    also the large ones, which take about 20 minutes and several GB of memory
set -euo pipefail

model_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# check_model EXPECTED MACRO... searches every state. EXPECTED is "none" or the violated property.
check_model() {
  local expected=$1 actual
  shift
  spin "${@/#/-D}" -a "$model"
  gcc -O1 -w -DSAFETY -DNOREDUCE -DHC4 -o pan pan.c
  ./pan -n -w24 >output || true
  actual=$(sed -n 's/.*assertion violated \([a-z_]*\) .*/\1/p' output)
  if grep -q 'errors: 0' output && ! grep -qE 'not completed|too small' output; then
    actual=none
  fi
  printf '%-20s %10s states  %s\n' "$actual" "$(awk '/states, stored/ { print $1 }' output)" "$*"
  if [[ $actual != "$expected" ]]; then
    echo "expected violation: $expected" >&2
    cat output >&2
    exit 1
  fi
}

model=$model_directory/snapshot.pml
check_model none
for safeguard in BARRIER THAW_CHECK SINGLE_FREEZE FROZEN_DELETION; do
  check_model cut_is_linearizable "WITHOUT_$safeguard"
done

model=$model_directory/read_lease.pml
check_model none
for safeguard in VERSION_CHECK TOKEN_ORDER OWN_TOKEN TERM_CHECK TERM_WAIT READ_INDEX LEADER_CHECK PENDING_RECALLS \
  MISSED_RECALLS SEQUENCE EXPIRY_SEQUENCE RESUMPTION SEND_TIME PAUSE_COUNTING; do
  check_model cache_is_current "WITHOUT_$safeguard"
done

model=$model_directory/prerequisite.pml
check_model none
for safeguard in APPEND_CHECK SNAPSHOT_CHECK ADOPTION; do
  check_model data_has_key "WITHOUT_$safeguard"
done

model=$model_directory/resume.pml
check_model none STORAGE=1
for safeguard in COUNTER REJOIN_BEFORE_STOP SINGLE_USE RELAYED_CLAIM PEER_WITNESSES STORAGE_WITNESSES EXPECTED_VALUE VOLATILE_VALUES; do
  check_model resumed_disk_is_current STORAGE=1 "WITHOUT_$safeguard"
done

model=$model_directory/rejoin.pml
one_restart=(MAX_TERM=3 MAX_ENTRY=1 MAX_RESTARTS=1)
five_servers=(SERVERS=5 "${one_restart[@]}" RESTARTABLE=2 CANDIDATES=4)
two_rollbacks=(SERVERS=5 MAX_TERM=3 MAX_ENTRY=1 RESTARTABLE=3 SURVEYORS=2 CANDIDATES=4)
two_candidates=(SERVERS=5 MAX_TERM=2 MAX_ENTRY=1 RESTARTABLE=6 SURVEYORS=0 CANDIDATES=10)

check_model none "${one_restart[@]}"
check_model none MAX_TERM=2 MAX_ENTRY=2 MAX_RESTARTS=1
check_model none "${five_servers[@]}"
check_model none "${two_candidates[@]}"
check_model none RESUMING MAX_TERM=3 MAX_ENTRY=1 MAX_RESTARTS=2

check_model leader_completeness WITHOUT_FULL_SURVEY "${five_servers[@]}"
check_model match_is_true WITHOUT_REJOIN MAX_TERM=1 MAX_ENTRY=1
check_model match_is_true WITHOUT_TERM_INCREMENT MAX_TERM=1 MAX_ENTRY=1
check_model match_is_true WITHOUT_NEW_BARRIER MAX_TERM=1 MAX_ENTRY=2
check_model election_possible WITHOUT_VOTING_BELOW_FLOOR MAX_TERM=1 MAX_ENTRY=1
check_model leader_completeness WITHOUT_FLOOR "${one_restart[@]}"
check_model one_leader_per_term WITHOUT_INCARNATION "${two_candidates[@]}"

# Server 3 takes over from server 2, or leaves a group of four.
move=(SERVERS=4 FOUNDERS=7 TARGETS=11)
move_with_elections=("${move[@]}" MAX_TERM=2 MAX_ENTRY=3 RESTARTABLE=0 SURVEYORS=0)
move_with_stale_leader=("${move[@]}" MAX_RESTARTS=1 MAX_TERM=2 MAX_ENTRY=2 RESTARTABLE=1 SURVEYORS=1 CANDIDATES=10)
move_with_two_restarts=("${move[@]}" MAX_TERM=1 MAX_ENTRY=1 RESTARTABLE=3 SURVEYORS=3)
removal=(SERVERS=4 TARGETS=7 MAX_STALE=1 MAX_RESTARTS=1 MAX_TERM=2 MAX_ENTRY=2 RESTARTABLE=2 SURVEYORS=2 CANDIDATES=9)

check_model none "${move_with_elections[@]}"
check_model none "${move_with_stale_leader[@]}"
check_model none "${move_with_two_restarts[@]}"

check_model leader_completeness WITHOUT_SINGLE_CHANGE "${move_with_elections[@]}"
check_model one_leader_per_term WITHOUT_COMMITTED_VERSION "${move_with_stale_leader[@]}"
check_model one_leader_per_term WITHOUT_REPORTED_VERSION "${move_with_stale_leader[@]}"
check_model election_possible WITHOUT_VOTER_FLOOR "${move_with_two_restarts[@]}"

# Servers 1 and 2 leave the group, delete their logs, and are added again.
round_trip=(RESUMING RETURNING TARGETS=1 MAX_TERM=2 MAX_ENTRY=6 RESTARTABLE=0 SURVEYORS=0 CANDIDATES=2)
lagging_return=(RESUMING RETURNING "${move[@]}" MAX_TERM=2 MAX_ENTRY=5 RESTARTABLE=0 SURVEYORS=0 CANDIDATES=2)

check_model none "${round_trip[@]}"
check_model none "${lagging_return[@]}"
check_model none RESUMING "${move_with_stale_leader[@]}"
check_model leader_completeness WITHOUT_MOVE_CHECK "${round_trip[@]}"
check_model leader_completeness WITHOUT_MOVE_CHECK "${lagging_return[@]}"

# Servers 0 and 1 lose their disks, and server 3 follows the group without a vote.
recovery=(SERVERS=4 FOUNDERS=7 FOLLOWING=8 LOST=3 RESTARTABLE=0)
recovery_of_entries=("${recovery[@]}" RECOVERY_TERM=2 MAX_TERM=3 MAX_ENTRY=2)
recovery_of_terms=("${recovery[@]}" RECOVERY_TERM=4 MAX_TERM=5 MAX_ENTRY=1 CANDIDATES=2)

check_model none "${recovery_of_entries[@]}"
check_model none "${recovery_of_terms[@]}"

check_model leader_completeness WITHOUT_FOLLOWER_REPORTS "${recovery_of_entries[@]}"
check_model one_leader_per_term WITHOUT_RECOVERY_TERM "${recovery_of_terms[@]}"

if [[ ${1:-} == full ]]; then
  check_model none RESUMING "${two_rollbacks[@]}"
  check_model one_leader_per_term WITHOUT_COMMITTED_MOVE "${removal[@]}"
  check_model none "${removal[@]}"
  check_model none "${move[@]}" MAX_RESTARTS=1 MAX_TERM=2 MAX_ENTRY=3 RESTARTABLE=4 SURVEYORS=4 CANDIDATES=12
  check_model none "${move[@]}" MAX_RESTARTS=1 MAX_TERM=3 MAX_ENTRY=3 RESTARTABLE=1 SURVEYORS=1 CANDIDATES=8
  check_model leader_completeness WITHOUT_SECOND_ROUND "${two_rollbacks[@]}"
  check_model one_leader_per_term MAX_STALE=2 MAX_TERM=3 MAX_ENTRY=1
  check_model none MAX_TERM=1 MAX_ENTRY=2 MAX_RESTARTS=3
  check_model none "${two_rollbacks[@]}"
  check_model none MAX_TERM=3 MAX_ENTRY=2 MAX_RESTARTS=2
  check_model none SERVERS=5 MAX_TERM=2 MAX_ENTRY=1 RESTARTABLE=3 CANDIDATES=4
  model=$model_directory/resume.pml
  check_model none
  check_model none PEERS=4 STORAGE=1
  check_model none STORAGE=1 MAX_INCARNATION=4
fi
