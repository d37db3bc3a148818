/*
 * The creation of one snapshot of a volume, as in internal/server/meta/snapshot. Run it with check.sh.
 *
 * A coordinator freezes every shard, and then cuts every shard. A cut records the shard's state and thaws
 * it. A shard may also thaw by itself at any time, which stands for a timeout on any clock. The snapshot is
 * published if every shard has acknowledged its cut.
 *
 * A shard is a Raft group, so its steps are atomic and durable. A request stays deliverable forever once it
 * is sent, which covers loss, delay and duplication. The coordinator may stop at any step. A shard's state
 * is the number of changes that it has applied, by writers or by garbage collection.
 *
 * Property: a published snapshot equals the state of all shards at one instant of its creation. So if it
 * holds a change, it holds every change that was acknowledged, or read, before that one began.
 *
 * Each WITHOUT_ macro removes one safeguard.
 */

#define SHARDS 3
#define MAX_CHANGES 2
#define ENCODE(counts) (counts[0] + 3 * counts[1] + 9 * counts[2])
#define ALL(flags) (flags[0] && flags[1] && flags[2])

byte change_count[SHARDS], cut_change_count[SHARDS];
bool is_frozen[SHARDS], was_frozen[SHARDS], is_cut[SHARDS];
bool is_freeze_sent, is_cut_sent, is_published;
/* The states that the volume has had since the creation began. */
bool has_occurred[27];
bool cut_is_linearizable = true;

inline apply_change(index) {
  change_count[index]++;
  has_occurred[ENCODE(change_count)] = is_freeze_sent
}

active [SHARDS] proctype shard() {
end:
  do
  :: d_step { change_count[_pid] < MAX_CHANGES && !is_frozen[_pid] -> apply_change(_pid) }
#ifdef WITHOUT_FROZEN_DELETION
  :: d_step { change_count[_pid] < MAX_CHANGES -> apply_change(_pid) }
#endif
  :: d_step {
#ifdef WITHOUT_SINGLE_FREEZE
      is_freeze_sent ->
#else
      is_freeze_sent && !was_frozen[_pid] ->
#endif
      is_frozen[_pid] = true; was_frozen[_pid] = true
    }
  :: d_step { is_frozen[_pid] -> is_frozen[_pid] = false }
  :: d_step {
#ifdef WITHOUT_THAW_CHECK
      is_cut_sent && !is_cut[_pid] ->
#else
      is_cut_sent && !is_cut[_pid] && is_frozen[_pid] ->
#endif
      cut_change_count[_pid] = change_count[_pid]; is_cut[_pid] = true; is_frozen[_pid] = false
    }
  od
}

active proctype coordinator() {
  d_step { is_freeze_sent = true; has_occurred[ENCODE(change_count)] = true }
#ifndef WITHOUT_BARRIER
end_freeze:
  ALL(was_frozen);
#endif
  is_cut_sent = true;
end_cut:
  ALL(is_cut);
  is_published = true;
  cut_is_linearizable = has_occurred[ENCODE(cut_change_count)];
  assert(cut_is_linearizable)
}
