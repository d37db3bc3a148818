package cluster

// The leader replicates the silence of the sessions that have missed a renewal, so that the next leader continues
// their timeouts. A session that is renewed on time costs no log entry, and gets a full timeout from each leader.
// Terms that are too short to see a missed renewal would then never end a session. So a leader that follows one
// replicates the silence of the inherited sessions from its first second on.

import (
	"context"
	"maps"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// getRenewalPeriod returns the service time in which a live client renews its session. A longer silence is
// replicated.
func (s *service) getRenewalPeriod() time.Duration { return s.config.SessionTimeout / 3 }

// getGracePeriod returns the service time that a new leader leaves a silent session. By default, that of the first
// leader change exceeds the 10 s after which a client gives up a silent connection. It is not repeated, so that
// a crashed client blocks others for less than 30 s.
func (s *service) getGracePeriod(silence *wire.SessionSilences_Silence) time.Duration {
	remaining := time.Duration(silence.GraceMs) * time.Millisecond
	switch {
	case time.Duration(silence.Seconds)*time.Second >= s.config.SessionTimeout:
		return remaining
	case remaining > 0:
		return max(remaining, s.getRenewalPeriod())
	default:
		return s.config.SessionTimeout * 4 / 5
	}
}

// applySessionSilences refuses the silences of an earlier term, which lack the renewals since.
func applySessionSilences(tx kv.Writer, term uint64, silences *wire.SessionSilences) error {
	if silences.Term != term {
		return errcode.New(errcode.Unavailable, "session silences of term %d were proposed in term %d", silences.Term, term)
	}
	tx.Set([]byte{prefixSessionSilences}, wire.MustMarshal(silences))
	return nil
}

// HasSilentSession reports whether the replicated silences list a session.
func HasSilentSession(reader kv.Reader) bool {
	return len(wire.DecodeStored[wire.SessionSilences](reader.Get([]byte{prefixSessionSilences})).GetSessions()) > 0
}

// inheritSessions must precede the term's first renewal.
func (s *service) inheritSessions(reader kv.Reader, current *leader) {
	current.trackNewSessions(reader)
	current.inheritsSessions = len(current.sessions) > 0
	for _, lease := range current.sessions {
		lease.graceEnd = s.config.SessionTimeout
	}
	current.recordedSilences = map[uint64]uint32{}
	stored := wire.DecodeStored[wire.SessionSilences](reader.Get([]byte{prefixSessionSilences}))
	current.isShortTermRecorded, current.followsShortTerm = stored.GetIsTermShort(), stored.GetIsTermShort()
	for _, silence := range stored.GetSessions() {
		current.recordedSilences[silence.Id] = silence.Seconds
		if lease := current.sessions[silence.Id]; lease != nil {
			lease.renewalTime, lease.mayBeRecorded = -time.Duration(silence.Seconds)*time.Second, true
			lease.graceEnd = s.getGracePeriod(silence)
		}
	}
}

// recordSilences returns once the replicated silences are current or, if renewed is not nil, omit that session.
// Concurrent renewals share a log entry.
func (s *service) recordSilences(ctx context.Context, current *leader, renewed *sessionLease) error {
	if err := current.silenceRecording.Acquire(ctx, 1); err != nil {
		return errcode.New(errcode.Unavailable, "record session silences: %v", err)
	}
	defer current.silenceRecording.Release(1)
	command, secondsByID := &wire.SessionSilences{Term: current.term}, map[uint64]uint32{}
	canMarkTerm := s.features.HasLevel(format.FeatureLevel3)
	current.mutex.Lock()
	if renewed != nil && !renewed.mayBeRecorded {
		current.mutex.Unlock()
		return nil
	}
	// All silences advance together, once a second.
	now := current.serviceTime.Truncate(time.Second)
	command.IsTermShort = canMarkTerm && now < s.getRenewalPeriod() && current.inheritsSessions
	for id, lease := range current.sessions {
		isWatched := current.followsShortTerm && lease.graceEnd > 0
		if silence := now - lease.renewalTime; silence >= s.getRenewalPeriod() || isWatched && silence >= time.Second {
			lease.mayBeRecorded, secondsByID[id] = true, uint32(silence/time.Second)
			graceMilliseconds := uint32(max(lease.graceEnd-current.serviceTime, 0).Milliseconds())
			command.Sessions = append(command.Sessions, &wire.SessionSilences_Silence{Id: id, Seconds: secondsByID[id], GraceMs: graceMilliseconds})
		}
	}
	current.mutex.Unlock()
	if current.recordedSilences != nil && command.IsTermShort == current.isShortTermRecorded && maps.Equal(secondsByID, current.recordedSilences) {
		return nil
	}
	current.recordedSilences = nil
	if err := s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{SetSessionSilences: command}).err; err != nil {
		return errcode.New(errcode.Unavailable, "record session silences: %v", err)
	}
	current.recordedSilences, current.isShortTermRecorded = secondsByID, command.IsTermShort
	current.mutex.Lock()
	defer current.mutex.Unlock()
	for id, lease := range current.sessions {
		_, lease.mayBeRecorded = secondsByID[id]
	}
	return nil
}
