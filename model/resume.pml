/*
 * The proof with which a restarted server of one Raft group votes without a report from every peer
 * (internal/server/consensus/continuity.go). Run it with check.sh.
 *
 * Property: a server that resumes has a disk with everything that any of its incarnations has
 * acknowledged. Its restart is then one that Raft itself tolerates; rejoin.pml checks that with RESUMING.
 *
 * The model follows one server, because the proof assumes nothing about the disks of the others. The
 * server crashes, stops cleanly, reboots or moves to another machine, and starts on its last disk, on
 * an empty one, or on a copy that was taken at any moment. Each witness has one value in memory, which
 * a reboot erases and no restored disk brings back. A claim replaces a value in the claimant's lineage
 * with its incarnation, and any other value with a new one. A claim can arrive after its sender has
 * ended, and any number of times.
 *
 * An incarnation becomes a voter in one of two ways:
 *
 *   rejoin  By a barrier or a complete survey, after claims at as many peers as are a majority of the group.
 *   resume  Its disk ends where its last incarnation did, as a stop record or the machine's counter shows. The
 *           peers that vouch for it are a majority together with it, and a majority of the storage witnesses vouch.
 *
 * Each WITHOUT_ macro removes one safeguard.
 */

#ifndef PEERS
#define PEERS 2
#endif
#ifndef STORAGE
#define STORAGE 3
#endif
#ifndef MAX_INCARNATION
#define MAX_INCARNATION 3
#endif

#define WITNESSES (PEERS + STORAGE)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6))
#define PEER_COUNT(s) COUNT((s) & (BIT(PEERS) - 1))
#define STORAGE_COUNT(s) COUNT((s) >> PEERS)
#define MAJORITY ((PEERS + 1) / 2 + 1)

typedef Disk {
  byte incarnation; /* the last one that started on it */
  byte writes;      /* the set of incarnations whose acknowledged write it has */
  bit is_current, is_stopped
}

Disk disk, copy;
byte incarnation, lineage[MAX_INCARNATION + 1];
bit is_running, is_voter, has_rejoined;
byte acknowledged; /* the set of incarnations that have acknowledged a write */
byte counter_incarnation, counter_writes[MAX_INCARNATION + 1];
byte value[WITNESSES]; /* 0 stands for every value that is no incarnation */
byte claimed, vouchers; /* sets of witnesses, for the running incarnation */

hidden byte resumed_disk_is_current;

inline assign(target, source) {
  target.incarnation = source.incarnation; target.writes = source.writes;
  target.is_current = source.is_current; target.is_stopped = source.is_stopped
}

#ifdef WITHOUT_COUNTER
#define MATCHES_COUNTER (counter_incarnation == disk.incarnation)
#else
#define MATCHES_COUNTER (counter_incarnation == disk.incarnation && counter_writes[disk.incarnation] == disk.writes)
#endif

inline start() {
  incarnation++;
  lineage[incarnation] = lineage[disk.incarnation] | BIT(incarnation);
  disk.is_current = disk.is_current && (disk.is_stopped || MATCHES_COUNTER);
  disk.incarnation = incarnation; disk.is_stopped = false;
  counter_incarnation = incarnation; counter_writes[incarnation] = disk.writes;
  is_running = true
}

inline write() { disk.writes = acknowledged; counter_writes[incarnation] = acknowledged }

inline end_process() { is_running = false; is_voter = false; has_rejoined = false; claimed = 0; vouchers = 0 }

inline stop() {
#ifdef WITHOUT_REJOIN_BEFORE_STOP
  disk.is_current = true;
#endif
  disk.is_stopped = true;
  end_process()
}

#ifdef WITHOUT_SINGLE_USE
#define NEXT_VALUE(witness, sender) (HAS(lineage[sender], value[witness]) -> value[witness] : 0)
#else
#define NEXT_VALUE(witness, sender) (HAS(lineage[sender], value[witness]) -> sender : 0)
#endif

inline claim(witness) {
  value[witness] = NEXT_VALUE(witness, incarnation);
  claimed = claimed | BIT(witness);
  vouchers = vouchers | ((value[witness] != 0) << witness)
}

#ifdef WITHOUT_RELAYED_CLAIM
#define MAY_REJOIN true
#else
#define MAY_REJOIN (PEER_COUNT(claimed) >= MAJORITY)
#endif
#ifdef WITHOUT_PEER_WITNESSES
#define PEERS_VOUCH true
#else
#define PEERS_VOUCH (PEER_COUNT(vouchers) + 1 >= MAJORITY)
#endif
#ifdef WITHOUT_STORAGE_WITNESSES
#define STORAGE_VOUCHES true
#else
#define STORAGE_VOUCHES (2 * STORAGE_COUNT(vouchers) > STORAGE)
#endif

/* A registration names the witness's present value, so that only a running incarnation can make one. */
#ifdef WITHOUT_EXPECTED_VALUE
#define LATE_VALUE(witness, sender) sender
#else
#define LATE_VALUE(witness, sender) NEXT_VALUE(witness, sender)
#endif
#ifdef WITHOUT_VOLATILE_VALUES
#define VALUE_AFTER_REBOOT 1
#else
#define VALUE_AFTER_REBOOT 0
#endif

#define STEP(guard, action) :: d_step { guard -> action }
#define LATE_CLAIM(witness, sender) STEP(witness < WITNESSES && sender < incarnation, value[witness] = LATE_VALUE(witness, sender))
#define WITNESS_STEPS(witness) \
  STEP(witness < WITNESSES && is_running, claim(witness)) \
  STEP(witness < WITNESSES && has_rejoined, value[witness] = incarnation) \
  STEP(witness < WITNESSES && incarnation > 0, value[witness] = VALUE_AFTER_REBOOT) \
  LATE_CLAIM(witness, 1) LATE_CLAIM(witness, 2) LATE_CLAIM(witness, 3)

init {
  do
  STEP(!is_running && incarnation < MAX_INCARNATION, start())
  STEP(is_running && !is_voter && MAY_REJOIN, write(); is_voter = true)
  STEP(is_running && !is_voter && disk.is_current && PEERS_VOUCH && STORAGE_VOUCHES,
       resumed_disk_is_current = (disk.writes == acknowledged); assert(resumed_disk_is_current); is_voter = true)
  STEP(is_voter, disk.is_current = true; has_rejoined = true)
  STEP(is_voter, acknowledged = acknowledged | BIT(incarnation); write())
  STEP(is_running, end_process())
  STEP(is_running, stop())
  STEP(true, assign(copy, disk))
  STEP(!is_running, assign(disk, copy))
  STEP(!is_running, counter_incarnation = 0)
  /* The server returns to the machine on which the copy's incarnation ran. */
  STEP(!is_running, counter_incarnation = copy.incarnation)
  WITNESS_STEPS(0) WITNESS_STEPS(1) WITNESS_STEPS(2) WITNESS_STEPS(3) WITNESS_STEPS(4) WITNESS_STEPS(5) WITNESS_STEPS(6)
  od
}
