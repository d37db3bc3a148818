/*
 * The rule of internal/server/consensus/prerequisite.go, which relates a shard's log to that of the
 * cluster group. rejoin.pml has one group, and shows that a recovery continues from its longest log.
 * Run it with check.sh.
 *
 * Each entry of the cluster group starts a key epoch, so a log is its length. A shard's replica is
 * the newest epoch that seals its data. Any server may lead either group and send to any other, which
 * covers lag, lost links and the copies of a recovery. At any moment, every set of servers can be the
 * survivors: their longest log of the cluster group must have the key of all their data.
 *
 * Left out: uncommitted entries of the cluster group, which no server applies, and the sequences
 * after a recovery.
 *
 * Each WITHOUT_ macro removes one safeguard.
 */

#define SERVERS 3
#define MAX_EPOCH 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, n) (((set) >> (n)) & 1)
#define NEWEST(values, set) MAX(HAS(set, 0) * values[0], MAX(HAS(set, 1) * values[1], HAS(set, 2) * values[2]))

byte epoch;
byte applied[SERVERS];      /* the entries of the cluster group */
byte required[SERVERS];     /* in memory: what the server names in its entries and snapshots */
byte data_epoch[SERVERS];   /* of the shard's log and state */
byte prerequisite[SERVERS]; /* the newest that the shard's log names */
byte log_epoch[SERVERS];    /* of the shard's log, without what a snapshot has replaced */

hidden byte survivors, data_has_key;

inline check_survivors() {
  for (survivors : 1 .. 7) {
    data_has_key = NEWEST(data_epoch, survivors) <= NEWEST(applied, survivors);
    assert(data_has_key)
  }
  survivors = 0
}

#ifdef WITHOUT_APPEND_CHECK
#define MAY_APPEND(source) true
#else
#define MAY_APPEND(source) (prerequisite[source] <= applied[_pid])
#endif

#ifdef WITHOUT_SNAPSHOT_CHECK
#define MAY_INSTALL(source) true
#else
#define MAY_INSTALL(source) (required[source] <= applied[_pid])
#endif

inline receive(source) {
  if
  :: applied[source] > applied[_pid] -> /* from the cluster group's leader, or as a copy from the shard's */
     applied[_pid]++;
     required[_pid] = applied[_pid]
  :: MAY_APPEND(source) ->
     log_epoch[_pid] = MAX(log_epoch[_pid], log_epoch[source]);
     data_epoch[_pid] = MAX(data_epoch[_pid], log_epoch[source]);
     prerequisite[_pid] = MAX(prerequisite[_pid], prerequisite[source])
  :: MAY_INSTALL(source) ->
     data_epoch[_pid] = data_epoch[source];
     log_epoch[_pid] = 0;
     prerequisite[_pid] = 0
  :: skip
  fi
}

active [SERVERS] proctype server() {
  do
  :: atomic {
       if
       :: applied[_pid] == epoch && epoch < MAX_EPOCH -> /* rotate the key */
          epoch++;
          applied[_pid] = epoch;
          required[_pid] = epoch
       :: log_epoch[_pid] = applied[_pid]; /* propose data under the newest epoch that the gate knows */
          data_epoch[_pid] = MAX(data_epoch[_pid], applied[_pid]);
          prerequisite[_pid] = MAX(prerequisite[_pid], required[_pid])
       :: receive((_pid + 1) % SERVERS)
       :: receive((_pid + 2) % SERVERS)
#ifdef WITHOUT_ADOPTION
       :: required[_pid] = 0 /* restart */
#else
       :: required[_pid] = applied[_pid]
#endif
       fi;
       check_survivors()
     }
  od
}
