/*
 * The read leases of one holder on one object, as in internal/server/meta/readlease and
 * internal/client/readlease. Run it with check.sh.
 *
 * The shard is a Raft group, so a command applies atomically and durably. A request or a proposal stays
 * deliverable once it is sent, which covers loss, delay and duplication. A proposal of an earlier term can
 * apply until the new leader has committed an entry. An election or a restart starts a term, whose leader
 * knows only the replicated state, while the deposed leader may go on answering. Any process can pause for any
 * number of ticks between two steps. Clocks count pauses, and the margin for drift is left out.
 *
 * Property: whenever the holder may answer from its cache, that has the object's current version.
 *
 * Each WITHOUT_ macro removes one safeguard.
 */

#define DURATION 2
#ifndef MAX_TOKEN
#define MAX_TOKEN 2
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 2
#endif
#define MAX_VERSION 2
#define BIT(token) (1 << (token))
#define MAX(a, b) (a > b -> a : b)
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

/* Replicated state. A set of tokens is a bit mask. */
byte version, lease_token, revoked_tokens, recorded_sequence;
bool is_suspended;
/* The memory of the leader. A timer has the ticks until its deadline. */
byte term = 1, term_timer, holder_timer, recall_timer, recalled_token, highest_sequence, expiry_sequence;
bool is_term_committed = true;
/* The holder. own_token is the lease that its own change names. */
byte last_token, token, cached_version, validity_timer, sequence, own_token;
bool is_granted, is_changing, is_own_change_applied;
/* Messages. renewal_timer runs from when the renewal was sent. */
byte requested_version[MAX_TOKEN + 1], granted_tokens, released_tokens, own_version;
byte renewal_timer, reply_tokens, suspension_sequence, revocation_token, revocation_term, revocation_sequence;
bool is_renewal_sent, is_renewal_answered;
bool cache_is_current = true;

inline drop_lease() {
  released_tokens = released_tokens | BIT(token);
  token = 0; cached_version = 0; is_granted = false
}

inline apply_revocation() {
  if
  :: revocation_sequence > recorded_sequence -> recorded_sequence = revocation_sequence; is_suspended = true
  :: else
  fi;
  if
  :: lease_token == revocation_token -> revoked_tokens = revoked_tokens | BIT(lease_token); lease_token = 0
  :: else
  fi;
  if
  :: revocation_term == term && recalled_token == revocation_token -> recalled_token = 0; recall_timer = 0
  :: else
  fi;
  revocation_token = 0; revocation_term = 0; revocation_sequence = 0
}

inline apply_acquisition(requested) {
  if
#ifdef WITHOUT_TOKEN_ORDER
  :: true -> lease_token = requested
#endif
  :: requested > lease_token -> lease_token = requested
  :: else
  fi;
  granted_tokens = granted_tokens | BIT(requested)
}

#ifdef WITHOUT_VERSION_CHECK
#define CAN_GRANT(requested) (requested <= last_token)
#else
#define CAN_GRANT(requested) (requested <= last_token && requested_version[requested] == version)
#endif

active proctype shard() {
end:
  do
  :: d_step { CAN_GRANT(1) -> apply_acquisition(1) }
  :: d_step { CAN_GRANT(2) -> apply_acquisition(2) }
  :: d_step { CAN_GRANT(MAX_TOKEN) -> apply_acquisition(MAX_TOKEN) }
  :: d_step { lease_token && (released_tokens & BIT(lease_token)) -> lease_token = 0 }
  :: d_step { revoked_tokens & released_tokens -> revoked_tokens = revoked_tokens & ~released_tokens }
  /* Another client's change, whichever leader proposed it. */
  :: d_step { version < MAX_VERSION && !lease_token -> version++ }
  :: d_step {
#ifdef WITHOUT_OWN_TOKEN
      own_token && !is_own_change_applied ->
#else
      own_token && !is_own_change_applied && (!lease_token || lease_token == own_token) ->
#endif
      version++; own_version = version; is_own_change_applied = true
    }
#ifdef WITHOUT_TERM_CHECK
  :: d_step { revocation_token -> apply_revocation() }
#else
  :: d_step { revocation_token && (revocation_term == term || !is_term_committed) -> apply_revocation() }
#endif
  :: d_step { suspension_sequence > recorded_sequence -> recorded_sequence = suspension_sequence; is_suspended = true }
  :: d_step { is_suspended && lease_token -> revoked_tokens = revoked_tokens | BIT(lease_token); lease_token = 0 }
  :: is_term_committed = true
  :: d_step {
      term < MAX_TERM -> term++; is_term_committed = false;
      holder_timer = 0; recall_timer = 0; recalled_token = 0; highest_sequence = 0; expiry_sequence = 0;
#ifndef WITHOUT_TERM_WAIT
      term_timer = DURATION
#endif
    }
  od
}

#define LAST_SUSPENSION MAX(suspension_sequence, (is_suspended -> MAX(recorded_sequence, expiry_sequence) : expiry_sequence))

active proctype leader() {
end:
  do
  :: d_step { lease_token && !recalled_token -> recalled_token = lease_token; recall_timer = holder_timer }
  :: d_step { recalled_token && (released_tokens & BIT(recalled_token)) -> recalled_token = 0; recall_timer = 0 }
  :: d_step {
      recalled_token && !term_timer && (!recall_timer || !holder_timer) ->
      revocation_token = recalled_token; revocation_term = term;
      revocation_sequence = (holder_timer || is_suspended -> 0 : recorded_sequence + 1);
#ifndef WITHOUT_EXPIRY_SEQUENCE
      expiry_sequence = MAX(expiry_sequence, revocation_sequence)
#endif
    }
  :: d_step {
#ifdef WITHOUT_READ_INDEX
      is_renewal_sent && !is_renewal_answered && sequence > LAST_SUSPENSION ->
#else
      is_renewal_sent && !is_renewal_answered && sequence > LAST_SUSPENSION && is_term_committed ->
#endif
      holder_timer = DURATION; highest_sequence = sequence; is_renewal_answered = true;
#ifdef WITHOUT_RESUMPTION
      recorded_sequence = (is_suspended -> sequence : recorded_sequence);
#else
      recorded_sequence = (LAST_SUSPENSION && recorded_sequence <= LAST_SUSPENSION -> sequence : recorded_sequence);
#endif
      is_suspended = false;
#ifndef WITHOUT_PENDING_RECALLS
      reply_tokens = BIT(recalled_token);
#endif
#ifndef WITHOUT_MISSED_RECALLS
      reply_tokens = reply_tokens | revoked_tokens
#endif
    }
#ifdef WITHOUT_LEADER_CHECK
  :: d_step { is_renewal_sent && term > 1 -> is_renewal_answered = true }
#endif
#ifdef WITHOUT_SEQUENCE
  :: d_step { suspension_sequence -> holder_timer = 0 }
#endif
  :: d_step { suspension_sequence > highest_sequence -> holder_timer = 0 }
  od
}

active proctype holder() {
end:
  do
  /* A linearizable read, followed by the request for a lease on the version that it saw. */
  :: d_step {
      !token && !is_changing && last_token < MAX_TOKEN ->
      last_token++; token = last_token; cached_version = version; requested_version[token] = version
    }
  :: d_step { token && (granted_tokens & BIT(token)) -> is_granted = true }
  :: d_step { token -> drop_lease() }
  :: d_step { !is_renewal_sent && sequence < MAX_SEQUENCE -> sequence++; is_renewal_sent = true; renewal_timer = DURATION }
  :: d_step {
      is_renewal_answered ->
      if
      :: token && (reply_tokens & BIT(token)) -> drop_lease()
      :: else
      fi;
#ifdef WITHOUT_SEND_TIME
      renewal_timer = DURATION;
#endif
      validity_timer = renewal_timer;
      is_renewal_sent = false; is_renewal_answered = false; renewal_timer = 0; reply_tokens = 0
    }
  :: d_step { is_renewal_sent -> is_renewal_sent = false; is_renewal_answered = false; renewal_timer = 0; reply_tokens = 0 }
  :: d_step { !is_renewal_sent && sequence < MAX_SEQUENCE -> validity_timer = 0; sequence++; suspension_sequence = sequence }
  :: d_step { token && !own_token -> own_token = token; is_changing = true }
  :: d_step { is_changing && is_own_change_applied -> is_changing = false; cached_version = (token -> own_version : 0) }
  /* The outcome is unknown, and the change may still apply. */
  :: d_step { is_changing -> is_changing = false; drop_lease() }
  od
}

active proctype clock() {
end:
  do
  :: d_step {
      COUNT_DOWN(term_timer); COUNT_DOWN(holder_timer); COUNT_DOWN(recall_timer);
#ifndef WITHOUT_PAUSE_COUNTING
      COUNT_DOWN(validity_timer); COUNT_DOWN(renewal_timer)
#endif
    }
  :: d_step {
      is_granted && validity_timer && !is_changing -> cache_is_current = cached_version == version;
      assert(cache_is_current)
    }
  od
}
