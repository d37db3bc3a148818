/*
 * Parallel commit of one interior overwrite (journal/parallel-commit.md).
 *
 * A client sends an intent to the shard and, at the same time, a fragment to three storage servers. It
 * acknowledges the write once it has the shard's reply and two receipts. The client or a resolver then
 * proposes a verdict, and the first verdict in the log decides.
 *
 * The shard is one atomic object, because rejoin.pml covers its replication. Every request can be delayed,
 * lost or duplicated. A crashed process is one that takes no more steps. A storage server can restart at any
 * time, on its current disk or on one without the fragment, which stands for both old and empty disks.
 *
 * Each WITHOUT_ macro removes one safeguard, and check.sh expects a violation for it.
 */

#ifndef MAX_RESTARTS
#define MAX_RESTARTS 3
#endif
#ifndef MAX_DISK_LOSSES
#define MAX_DISK_LOSSES 1
#endif
#ifndef RESOLVERS
#define RESOLVERS 1
#endif

/* A set of storage servers is a bit mask. */
#define ALL 7
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define CHECK(property, condition) property = (condition); assert(property)

/* The shard. An aborted intent is ABSENT again, so a duplicate request can log it once more. */
mtype = { ABSENT, PENDING, COMMITTED };
mtype intent = ABSENT;
bool was_logged, is_commit_proposed, is_abort_proposed;

/* Storage. A witness has run since before the intent's placement epoch. Fences are in memory only. */
byte holders, fenced, witnesses = ALL;
/* unanswered holds the servers that have stored a put and not yet checked their fence. */
byte unanswered, receipts;
byte restart_count, disk_loss_count;

bool is_acknowledged;
bool acknowledged_is_kept = true, committed_is_stored = true, verdict_possible = true;

#ifdef WITHOUT_WITNESS_REFUSALS
#define TRUSTED ALL
#else
#define TRUSTED witnesses
#endif

#ifdef WITHOUT_QUORUM_ABORT
#define CAN_ABORT(lacking, refusing) ((lacking) == ALL)
#else
#define CAN_ABORT(lacking, refusing) ((lacking) == ALL || COUNT(refusing) >= 2)
#endif

/* Whether a new resolver reaches a verdict from the answers of these servers. */
#define CAN_DECIDE(set) ((holders & (set)) != 0 || CAN_ABORT(set, witnesses & (set)))

active [3] proctype storage() {
  byte self = 1 << _pid;
end:
  do
  :: d_step {
#ifdef WITHOUT_CHECK_AFTER_STORE
       if
       :: witnesses & ~fenced & self -> unanswered = unanswered | self
       :: else
       fi
#else
       holders = holders | self; unanswered = unanswered | self
#endif
     }
  :: d_step {
       unanswered & self;
       unanswered = unanswered & ~self;
       if
#if defined(WITHOUT_CHECK_AFTER_STORE)
       :: true -> holders = holders | self;
#elif defined(WITHOUT_WITNESS_RECEIPTS)
       :: ~fenced & self;
#else
       :: witnesses & ~fenced & self;
#endif
          receipts = receipts | self
       :: else
       fi
     }
  :: atomic {
       restart_count < MAX_RESTARTS;
       restart_count++;
       witnesses = witnesses & ~self; fenced = fenced & ~self; unanswered = unanswered & ~self;
       if
       :: disk_loss_count < MAX_DISK_LOSSES -> disk_loss_count++; holders = holders & ~self
       :: true
       fi
     }
  od
}

active proctype client() {
end:
  if
  :: d_step { was_logged && COUNT(receipts) >= 2 -> is_acknowledged = true };
     is_commit_proposed = true
  :: is_abort_proposed = true /* It gives up on its put. */
  fi
}

active proctype shard() {
end:
  do
  :: d_step { intent == ABSENT -> intent = PENDING; was_logged = true }
  :: d_step { intent == PENDING && is_commit_proposed -> intent = COMMITTED }
  :: d_step { intent == PENDING && is_abort_proposed -> intent = ABSENT }
  od
}

inline probe_server(server) {
#ifndef WITHOUT_FENCE
  fenced = fenced | server;
#endif
  if
  :: holders & server -> copies = copies | server
  :: else -> lacking = lacking | server; refusing = refusing | (TRUSTED & server)
  fi
}

inline copy_fragment(server) {
  copies != 0 -> holders = holders | server; copies = copies | server
}

/* A resolver acts on answers of any age, as a deposed leader does. */
active [RESOLVERS] proctype resolver() {
  byte copies, lacking, refusing;
end_idle:
  was_logged;
end:
  do
  :: d_step { probe_server(1) }
  :: d_step { probe_server(2) }
  :: d_step { probe_server(4) }
  :: d_step { copy_fragment(1) }
  :: d_step { copy_fragment(2) }
  :: d_step { copy_fragment(4) }
#ifdef WITHOUT_SECOND_COPY
  :: d_step { COUNT(copies) >= 1 -> is_commit_proposed = true }
#else
  :: d_step { COUNT(copies) >= 2 -> is_commit_proposed = true }
#endif
  :: d_step { CAN_ABORT(lacking, refusing) -> is_abort_proposed = true }
  od
}

active proctype monitor() {
end:
  do
  :: d_step {
       CHECK(acknowledged_is_kept, !(is_acknowledged && is_abort_proposed));
       /* Readers see the write only once it is COMMITTED. */
       CHECK(committed_is_stored, intent != COMMITTED || holders != 0);
       /* Any two witnesses suffice, and so do all three servers whatever has restarted. */
       CHECK(verdict_possible, CAN_DECIDE(ALL) && ((witnesses & 3) != 3 || CAN_DECIDE(3)) &&
         ((witnesses & 5) != 5 || CAN_DECIDE(5)) && ((witnesses & 6) != 6 || CAN_DECIDE(6)))
     }
  od
}
