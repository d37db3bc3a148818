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
#define MAX_STALE (SERVERS / 2)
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

#define QUORUM (SERVERS / 2 + 1)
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

byte entry_count;
byte entry_term[MAX_ENTRY + 1];
byte prefix[MAX_ENTRY + 1];       /* the entry and its ancestors */
byte acknowledged[MAX_ENTRY + 1]; /* servers that ever acknowledged the entry in its term */
byte barrier_for[MAX_ENTRY + 1];  /* rejoining servers that restarted before the entry was created */
byte committed;                   /* entries that the leader of their term committed */

byte votes[SERVERS], votes_term[SERVERS]; /* the votes sent to a candidate, and their term */
byte elected_with[MAX_TERM + 1];          /* 1 + the leader's log at its election, or 0 */

hidden byte i, j, best, supporters;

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

inline create_entry() {
  entry_count++;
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
  voted = voted & ~BIT(server)
}

inline receive_report(other) {
  surveyed[server] = surveyed[server] | BIT(other);
  survey_term[server] = (term[other] > survey_term[server] -> term[other] : survey_term[server]);
  survey_floor[server] = (REACHES(last[other], survey_floor[server]) -> last[other] : survey_floor[server])
}

#ifdef WITHOUT_FULL_SURVEY
#define SURVEY_COMPLETE (COUNT(surveyed[server]) >= QUORUM)
#else
#define SURVEY_COMPLETE ((surveyed[server] | BIT(server)) == ALL)
#endif

/* A voter below its floor repeats the survey, in case the floor's entry no longer exists. */
#define SURVEYING (HAS(SURVEYORS, server) && (role[server] == REJOINING || vote_floor[server] != 0))

inline finish_survey() {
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

#ifdef WITHOUT_NEW_BARRIER
#define IS_BARRIER(entry) HAS(committed, entry)
#else
#define IS_BARRIER(entry) (HAS(committed, entry) && HAS(barrier_for[entry], server))
#endif

inline finish_step() {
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

  /* Once all servers are voters and their floors exist, the best log can win an election. */
  best = 0;
  for (i : 0 .. SERVERS - 1) { best = (REACHES(last[i], best) -> last[i] : best) }
  supporters = 0;
  for (i : 0 .. SERVERS - 1) {
    if
    :: role[i] == REJOINING || !REACHES(best, vote_floor[i]) -> supporters = supporters + QUORUM
    :: else -> supporters = supporters + MAY_VOTE(i, best)
    fi
  }
  CHECK(election_possible, supporters >= QUORUM)
}

#define STEP(guard, action) :: d_step { guard -> action; finish_step() }
#define FOR_EACH(steps) steps(0) steps(1) steps(2) steps(3) steps(4)

#define PEER_STEPS(other) \
  STEP(other < SERVERS && other != server && SURVEYING && !HAS(surveyed[server], other), receive_report(other)) \
  STEP(other < SERVERS && other != server && role[other] == CANDIDATE && role[server] != REJOINING && term[other] >= term[server], \
       receive_vote_request(other))

#define MAY_RESTART (HAS(RESTARTABLE, server) && restart_count < MAX_RESTARTS)

#define ENTRY_STEPS(entry) \
  STEP(entry <= entry_count && entry_term[entry] >= term[server] && entry > 0, receive_append(entry)) \
  STEP(entry <= entry_count && role[server] == LEADER && entry_term[entry] == term[server] && COUNT(acknowledged[entry]) >= QUORUM, \
       committed = committed | BIT(entry)) \
  STEP(entry <= entry_count && role[server] == REJOINING && IS_BARRIER(entry) && CONTAINS(last[server], entry), leave_rejoin()) \
  STEP(entry <= entry_count && MAY_RESTART && COUNT(stale | BIT(server)) <= MAX_STALE && REACHES(last[server], entry), \
       roll_back(entry); restart())

proctype metadata_server(byte server) {
  do
  STEP(HAS(CANDIDATES, server) && role[server] != REJOINING && vote_floor[server] == 0 && term[server] < MAX_TERM, campaign())
  STEP(role[server] == CANDIDATE && COUNT(votes[server]) >= QUORUM, become_leader())
  STEP(role[server] == LEADER && entry_count < MAX_ENTRY, create_entry())
  STEP(SURVEYING && SURVEY_COMPLETE, finish_survey())
  STEP(MAY_RESTART, restart())
  FOR_EACH(PEER_STEPS)
  FOR_EACH(ENTRY_STEPS)
  od
}

init {
  atomic {
    prefix[0] = 1;
    voted = ALL;
    role[0] = LEADER;
    elected_with[1] = 1;
    byte server;
    for (server : 0 .. SERVERS - 1) { term[server] = 1; run metadata_server(server) }
  }
  do
  :: d_step { check_invariants() }
  od
}
