/*
 * One Raft group whose servers restart with a current, old or empty disk, under the rejoin rule of
 * internal/server/consensus. Run it with check.sh.
 *
 * A restarted server neither votes nor acknowledges until it completes one of:
 *
 *   barrier  Its log holds an entry that was created after the restart and committed without it.
 *   survey   Every other server has reported its term and log position, and none restarted between
 *            the start of the survey and its report. The server moves above the highest term and
 *            takes the highest position as the floor for any candidate that it votes for.
 *
 * With RESUMING, a server that has lost no synced data may also vote at once, without a floor. resume.pml
 * checks how it proves that. Its log must have the version of the assignment that it knows, and that must be no move.
 *
 * With TARGETS, the group moves from the servers FOUNDERS to those. Its assignment has three versions:
 * before, during and after the move. Servers learn of them late, and forget them with their disks. An
 * entry carries the version that its leader knew, and the voters, which take effect when it is appended.
 * The leader commits the version first, and then changes one voter at a time. A server that learns that
 * it is no holder deletes its log. "Every other server" of a survey then means the holders of the
 * newest version in any report. With RETURNING, the group then moves back, to servers that may have
 * deleted their logs.
 *
 * With LOST, those servers lose their disks at once, and an operator forces the rejoin. The entries that
 * no other server has no longer count as committed. The servers in FOLLOWING have a replica but no vote.
 * A survey that finds half of the voters empty is a recovery: it needs their reports too, copies the best
 * log of all, and moves to RECOVERY_TERM, which no increment reaches.
 *
 * Entries form a tree, and a log is the ID of its last entry. Messages have no channels: an append
 * stays deliverable forever, and a vote or acknowledgement may be counted at any later time. This
 * covers loss, delay, duplication, reordering and messages from earlier incarnations. Left out: vote
 * requests that arrive after the candidacy has ended, appends that end in an earlier term than their
 * leader's, snapshots, and pre-vote and check-quorum, which only remove behaviors.
 *
 * Fault assumption: at most MAX_STALE servers are stale at once. A server is stale from the loss of
 * synced data until it is a voter whose log has reached its floor.
 *
 * Each WITHOUT_ macro removes one safeguard.
 */

#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_ENTRY
#define MAX_ENTRY 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef MAX_STALE
#define MAX_STALE (COUNT(FOUNDERS) / 2)
#endif
/* Bit sets of the servers that may restart, survey and campaign. Server 0 leads term 1. */
#ifndef RESTARTABLE
#define RESTARTABLE 31
#endif
#ifndef SURVEYORS
#define SURVEYORS 31
#endif
#ifndef CANDIDATES
#define CANDIDATES 31
#endif
#ifndef FOUNDERS
#define FOUNDERS ALL
#endif
#ifndef TARGETS
#define TARGETS FOUNDERS
#endif

#ifndef FOLLOWING
#define FOLLOWING 0
#endif
#ifndef RECOVERY_TERM
#define RECOVERY_TERM 0
#endif

#define BEFORE_MOVE 0
#define DURING_MOVE 1
#define AFTER_MOVE 2
#define DURING_RETURN 3
#define AFTER_RETURN 4
#define IS_MOVING(v) ((v) % 2 == 1)
#define DESTINATION(v) ((v) == DURING_MOVE || (v) == AFTER_MOVE -> TARGETS : FOUNDERS)
#define HOLDERS(v) (IS_MOVING(v) -> FOUNDERS | TARGETS : DESTINATION(v))

#define IS_QUORUM(set, entry) (2 * COUNT((set) & voters[entry]) > COUNT(voters[entry]))
#define ALL ((1 << SERVERS) - 1)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define CONTAINS(last, entry) HAS(prefix[last], entry)
#define POSITION(entry) (entry_term[entry] * 8 + (entry))
#define REACHES(last, entry) (POSITION(last) >= POSITION(entry))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define REJOINING 3

byte role[SERVERS], term[SERVERS], last[SERVERS], vote_floor[SERVERS];
byte voted, stale; /* sets of servers */
byte restart_count;

byte surveyed[SERVERS], survey_term[SERVERS], survey_floor[SERVERS];

#ifdef LOST
bit is_forced;
byte survey_empty[SERVERS], survey_best[SERVERS];
#endif

byte entry_count;
byte entry_term[MAX_ENTRY + 1];
byte prefix[MAX_ENTRY + 1];       /* the entry and its ancestors */
byte acknowledged[MAX_ENTRY + 1]; /* servers that ever acknowledged the entry in its term */
byte barrier_for[MAX_ENTRY + 1];  /* rejoining servers that restarted before the entry was created */
byte committed;                   /* entries that the leader of their term committed */

byte voters[MAX_ENTRY + 1], entry_version[MAX_ENTRY + 1];
byte version, known_version[SERVERS]; /* of the assignment */

byte votes[SERVERS], votes_term[SERVERS]; /* the votes sent to a candidate, and their term */
byte elected_with[MAX_TERM + 1];          /* 1 + the leader's log at its election, or 0 */

hidden byte i, j, best, highest_floor, supporters;

/* Each property is asserted through a variable, so that a violation is reported by name. */
hidden byte one_leader_per_term, leader_completeness, match_is_true, election_possible;
#define CHECK(property, condition) property = (condition); assert(property)

inline raise_term(new_term) {
  if
  :: new_term > term[server] ->
     term[server] = new_term;
     voted = voted & ~BIT(server);
     role[server] = (role[server] == REJOINING -> REJOINING : FOLLOWER)
  :: else
  fi
}

inline reset_survey(s) {
  surveyed[s] = 0; survey_term[s] = 0; survey_floor[s] = 0
#ifdef LOST
  survey_empty[s] = 0; survey_best[s] = 0
#endif
}

inline learn_version(new_version) {
  if
  :: new_version > known_version[server] -> known_version[server] = new_version; reset_survey(server)
  :: else
  fi
}

inline leave_rejoin() {
  role[server] = FOLLOWER;
  for (i : 1 .. MAX_ENTRY) { barrier_for[i] = barrier_for[i] & ~BIT(server) }
}

inline campaign() {
  raise_term(term[server] + 1);
  role[server] = CANDIDATE;
  voted = voted | BIT(server);
  votes[server] = (votes_term[server] == term[server] -> votes[server] : 0) | BIT(server);
  votes_term[server] = term[server]
}

#ifdef WITHOUT_VOTING_BELOW_FLOOR
#define MAY_VOTE(s, log) (REACHES(log, last[s]) && REACHES(last[s], vote_floor[s]))
#else
#define MAY_VOTE(s, log) (REACHES(log, last[s]) && REACHES(log, vote_floor[s]))
#endif

inline receive_vote_request(candidate) {
  raise_term(term[candidate]);
  if
  :: !HAS(voted, server) && MAY_VOTE(server, last[candidate]) ->
     voted = voted | BIT(server);
     votes[candidate] = votes[candidate] | BIT(server)
  :: else
  fi
}

inline become_leader() {
  CHECK(one_leader_per_term, elected_with[term[server]] == 0);
  elected_with[term[server]] = last[server] + 1;
  role[server] = LEADER
}

inline create_entry(new_voters) {
  entry_count++;
  voters[entry_count] = new_voters;
  entry_version[entry_count] = known_version[server];
  entry_term[entry_count] = term[server];
  prefix[entry_count] = prefix[last[server]] | BIT(entry_count);
  acknowledged[entry_count] = BIT(server);
  last[server] = entry_count;
  for (i : 0 .. SERVERS - 1) {
    barrier_for[entry_count] = barrier_for[entry_count] | ((role[i] == REJOINING) << i)
  }
}

/* server receives the log that ends at entry. A rejoining server is a learner. */
inline receive_append(entry) {
  raise_term(entry_term[entry]);
  learn_version(entry_version[entry]);
  role[server] = (role[server] == CANDIDATE -> FOLLOWER : role[server]);
  last[server] = (CONTAINS(last[server], entry) -> last[server] : entry);
  for (i : 1 .. MAX_ENTRY) {
    if
    :: role[server] != REJOINING && CONTAINS(entry, i) && entry_term[i] == entry_term[entry] ->
       acknowledged[i] = acknowledged[i] | BIT(server)
    :: else
    fi
  }
}

inline restart() {
  restart_count++;
  role[server] = REJOINING;
  vote_floor[server] = 0;
  reset_survey(server);
  for (i : 1 .. MAX_ENTRY) { barrier_for[i] = barrier_for[i] & ~BIT(server) }
#ifndef WITHOUT_SECOND_ROUND
  for (i : 0 .. SERVERS - 1) {
    if
    :: !HAS(surveyed[i], server) -> reset_survey(i)
    :: else
    fi
  }
#endif
#ifdef WITHOUT_REJOIN
  role[server] = FOLLOWER;
#endif
}

/* The disk holds the log that ends at entry, and no later term or vote. */
inline roll_back(entry) {
  stale = stale | BIT(server);
  last[server] = entry;
  term[server] = entry_term[entry];
  known_version[server] = entry_version[entry];
  voted = voted & ~BIT(server)
}

/* The term and the vote stay. */
inline delete_replica() {
  role[server] = REJOINING;
  last[server] = 0;
  vote_floor[server] = 0;
  stale = stale & ~BIT(server)
}

#define IS_VOTER(s) HAS(voters[last[s]], s)
#ifdef WITHOUT_VOTER_FLOOR
#define SETS_FLOOR(s) true
#else
#define SETS_FLOOR(s) IS_VOTER(s)
#endif

inline receive_report(other) {
  surveyed[server] = surveyed[server] | BIT(other);
  survey_term[server] = (term[other] > survey_term[server] -> term[other] : survey_term[server]);
  survey_floor[server] = (SETS_FLOOR(other) && REACHES(last[other], survey_floor[server]) -> last[other] : survey_floor[server]);
#ifdef LOST
  survey_empty[server] = survey_empty[server] | (stale & BIT(other));
  survey_best[server] = (REACHES(last[other], survey_best[server]) -> last[other] : survey_best[server]);
#endif
#ifndef WITHOUT_REPORTED_VERSION
  learn_version(known_version[other])
#endif
}

#ifdef WITHOUT_FULL_SURVEY
#define SURVEY_COMPLETE IS_QUORUM(surveyed[server], 0)
#else
#define SURVEY_COMPLETE (((surveyed[server] | BIT(server)) & ~FOLLOWING) == HOLDERS(known_version[server]))
#endif

#define IS_HOLDER(s) HAS(HOLDERS(known_version[server]), s)
#define HAS_REPLICA(s) (IS_HOLDER(s) || HAS(FOLLOWING, s))

#ifdef LOST
#define IS_RECOVERY (role[server] == REJOINING && 2 * COUNT(survey_empty[server] | (stale & BIT(server))) >= COUNT(FOUNDERS))
#define NEEDS_COPY (IS_RECOVERY && !REACHES(last[server], survey_best[server]))
#ifdef WITHOUT_FOLLOWER_REPORTS
#define MAY_FINISH_SURVEY (!NEEDS_COPY)
#else
#define MAY_FINISH_SURVEY (!IS_RECOVERY || (surveyed[server] & FOLLOWING) == FOLLOWING && !NEEDS_COPY)
#endif

inline lose_disks() {
  is_forced = true;
  supporters = 0; /* the entries that survive */
  for (server : 0 .. SERVERS - 1) {
    if
    :: HAS(LOST, server) -> roll_back(0); restart()
    :: else -> supporters = supporters | prefix[last[server]]
    fi
  }
  committed = committed & supporters
}

inline copy_log() {
  last[server] = survey_best[server];
  raise_term(entry_term[last[server]]);
  reset_survey(server)
}
#else
#define IS_RECOVERY false
#define MAY_FINISH_SURVEY true
#endif

/* A voter below its floor repeats the survey, in case the floor's entry no longer exists. */
#define SURVEYING (HAS(SURVEYORS, server) && IS_HOLDER(server) && (role[server] == REJOINING || vote_floor[server] != 0))

inline finish_survey() {
#ifndef WITHOUT_RECOVERY_TERM
  raise_term((IS_RECOVERY -> RECOVERY_TERM - 1 : 0));
#endif
  if
  :: role[server] == REJOINING ->
     raise_term(survey_term[server]);
#ifdef WITHOUT_TERM_INCREMENT
     voted = voted | BIT(server);
#else
     if
     :: term[server] <= MAX_TERM -> raise_term(term[server] + 1)
     :: else
     fi;
#endif
     leave_rejoin()
  :: else
  fi;
#ifndef WITHOUT_FLOOR
  vote_floor[server] = survey_floor[server];
#endif
  reset_survey(server)
}

#ifdef WITHOUT_MOVE_CHECK
#define HAS_SETTLED_LOG true
#else
#define HAS_SETTLED_LOG (!IS_MOVING(known_version[server]) && entry_version[last[server]] == known_version[server])
#endif
#define MAY_RESUME (!HAS(stale, server) && IS_HOLDER(server) && HAS_SETTLED_LOG)

inline resume() {
  if
  :: role[server] == REJOINING -> raise_term(term[server] + (term[server] <= MAX_TERM)); leave_rejoin()
  :: else
  fi;
  vote_floor[server] = 0
}

#ifdef WITHOUT_NEW_BARRIER
#define IS_BARRIER(entry) HAS(committed, entry)
#else
#define IS_BARRIER(entry) (HAS(committed, entry) && HAS(barrier_for[entry], server))
#endif

inline finish_step() {
  if
  :: !HAS_REPLICA(server) -> delete_replica()
  :: else
  fi;
  if
  :: role[server] != REJOINING && REACHES(last[server], vote_floor[server]) ->
     vote_floor[server] = 0;
     stale = stale & ~BIT(server);
     reset_survey(server)
  :: else
  fi;
  if
#ifdef WITHOUT_INCARNATION
  :: role[server] == LEADER -> votes[server] = 0; votes_term[server] = 0
#else
  /* A vote is addressed to one incarnation, so it ends with the candidacy. */
  :: role[server] != CANDIDATE -> votes[server] = 0; votes_term[server] = 0
#endif
  :: else
  fi
}

inline check_invariants() {
  for (i : 1 .. MAX_ENTRY) {
    if
    :: HAS(committed, i) ->
       /* Every later leader has the entry. */
       for (j : entry_term[i] + 1 .. MAX_TERM) {
         CHECK(leader_completeness, elected_with[j] == 0 || CONTAINS(elected_with[j] - 1, i))
       }
       /* A heartbeat tells a voter to commit what it once acknowledged, so it must still have that. */
       for (j : 0 .. SERVERS - 1) {
         CHECK(match_is_true, role[j] == REJOINING || !HAS(acknowledged[i], j) || term[j] > entry_term[i] || CONTAINS(last[j], i))
       }
    :: else
    fi
  }

  /* Once all servers have rejoined and their floors exist, the best log of a voter can win an election. */
  best = 0;
  highest_floor = 0;
  for (i : 0 .. SERVERS - 1) {
    best = (IS_VOTER(i) && REACHES(last[i], best) -> last[i] : best);
    highest_floor = (SETS_FLOOR(i) && REACHES(last[i], highest_floor) -> last[i] : highest_floor)
  }
  supporters = 0;
  for (i : 0 .. SERVERS - 1) {
    supporters = supporters | ((role[i] == REJOINING || !REACHES(highest_floor, vote_floor[i]) || MAY_VOTE(i, best)) << i)
  }
  CHECK(election_possible, IS_QUORUM(supporters, best))
}

#define STEP(guard, action) :: d_step { guard -> action; finish_step() }
#define FOR_EACH(steps) steps(0) steps(1) steps(2) steps(3) steps(4)

/* The leader has committed an entry of its term that has its last configuration. Entry 0 counts for term 1. */
#ifdef WITHOUT_SINGLE_CHANGE
#define IS_SETTLED true
#else
#define SETTLES(entry) entry <= entry_count && (entry == 0 -> term[server] == 1 : HAS(committed, entry) && entry_term[entry] == term[server]) && \
  voters[entry] == voters[last[server]] && entry_version[entry] == entry_version[last[server]]
#define IS_SETTLED (SETTLES(0) || SETTLES(1) || SETTLES(2) || SETTLES(3) || SETTLES(4) || SETTLES(5))
#endif

#ifdef WITHOUT_COMMITTED_VERSION
#define LOGGED_VERSION known_version[server]
#else
#define LOGGED_VERSION entry_version[last[server]]
#endif

/* Additions precede removals. */
#define MISSING_VOTERS (DESTINATION(LOGGED_VERSION) & ~voters[last[server]])
#define DUE_CHANGES (MISSING_VOTERS != 0 -> MISSING_VOTERS : voters[last[server]] & ~DESTINATION(LOGGED_VERSION))

#define HAS_DESTINATION(entry) (voters[entry] == DESTINATION(version) && (version == DURING_MOVE || entry_version[entry] == version))
#ifdef WITHOUT_COMMITTED_MOVE
#define ENDS_MOVE(entry) HAS_DESTINATION(entry)
#else
#define ENDS_MOVE(entry) (HAS_DESTINATION(entry) && HAS(committed, entry))
#endif

#define PEER_STEPS(other) \
  STEP(other < SERVERS && other != server && role[server] == LEADER && IS_MOVING(LOGGED_VERSION) && IS_SETTLED && \
       HAS(DUE_CHANGES, other) && entry_count < MAX_ENTRY, create_entry(voters[last[server]] ^ BIT(other))) \
  STEP(other < SERVERS && other != server && SURVEYING && HAS_REPLICA(other) && !HAS(surveyed[server], other), receive_report(other)) \
  STEP(other < SERVERS && other != server && role[other] == CANDIDATE && role[server] != REJOINING && term[other] >= term[server] && \
       HAS(voters[last[other]], server), receive_vote_request(other))

/* Any other server could only pass the version on to one of these. */
#define ACTS_ON_VERSION (role[server] == LEADER || SURVEYING || IS_HOLDER(server) != HAS(HOLDERS(version), server))

#define MAY_RESTART (HAS(RESTARTABLE, server) && restart_count < MAX_RESTARTS)

#define ENTRY_STEPS(entry) \
  STEP(entry <= entry_count && entry_term[entry] >= term[server] && entry > 0 && HAS_REPLICA(server), receive_append(entry)) \
  STEP(entry <= entry_count && role[server] == LEADER && entry_term[entry] == term[server] && IS_QUORUM(acknowledged[entry], last[server]), \
       committed = committed | BIT(entry)) \
  STEP(entry <= entry_count && IS_MOVING(version) && ENDS_MOVE(entry), version++) \
  STEP(entry <= entry_count && role[server] == REJOINING && IS_BARRIER(entry) && CONTAINS(last[server], entry), leave_rejoin()) \
  STEP(entry <= entry_count && MAY_RESTART && COUNT(stale | BIT(server)) <= MAX_STALE && REACHES(last[server], entry), \
       roll_back(entry); restart())

/* Two moves leave no room for other entries than theirs and a term's first. */
#ifdef RETURNING
#define NEEDS_ENTRY (entry_version[last[server]] != known_version[server] || last[server] != 0 && entry_term[last[server]] != term[server])
#else
#define NEEDS_ENTRY true
#endif

proctype metadata_server(byte server) {
  do
  STEP(HAS(CANDIDATES, server) && IS_VOTER(server) && role[server] != REJOINING && vote_floor[server] == 0 && term[server] < MAX_TERM && term[server] + 1 != RECOVERY_TERM, campaign())
  STEP(role[server] == CANDIDATE && IS_QUORUM(votes[server], last[server]), become_leader())
  STEP(role[server] == LEADER && entry_count < MAX_ENTRY && NEEDS_ENTRY, create_entry(voters[last[server]]))
  STEP(known_version[server] < version && ACTS_ON_VERSION, learn_version(version))
  STEP(SURVEYING && SURVEY_COMPLETE && MAY_FINISH_SURVEY, finish_survey())
#ifdef LOST
  STEP(SURVEYING && SURVEY_COMPLETE && NEEDS_COPY, copy_log())
#endif
#ifdef RESUMING
  STEP((role[server] == REJOINING || vote_floor[server] != 0) && MAY_RESUME, resume())
#endif
  STEP(MAY_RESTART, restart())
  FOR_EACH(PEER_STEPS)
  FOR_EACH(ENTRY_STEPS) ENTRY_STEPS(5) ENTRY_STEPS(6)
  od
}

init {
  byte server;
  atomic {
    prefix[0] = 1;
    voted = ALL;
    role[0] = LEADER;
    elected_with[1] = 1;
    voters[0] = FOUNDERS;
    version = (TARGETS == FOUNDERS -> BEFORE_MOVE : DURING_MOVE);
    for (server : 0 .. SERVERS - 1) {
      term[server] = 1;
      role[server] = (HAS(FOUNDERS, server) -> role[server] : REJOINING);
      run metadata_server(server)
    }
  }
  do
  :: d_step { check_invariants() }
#ifdef RETURNING
  :: d_step { version == AFTER_MOVE -> version = DURING_RETURN }
#endif
#ifdef LOST
  :: d_step { !is_forced -> lose_disks() }
#endif
  od
}
