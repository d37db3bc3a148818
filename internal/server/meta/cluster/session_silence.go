package cluster

// The leader replicates the silence of the sessions that have missed a renewal, so that the next leader continues
// their timeouts. A session that is renewed on time costs no log entry, and gets a full timeout from each leader.

import (
	"context"
	"maps"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// getRenewalPeriod returns the service time in which a live client renews its session. A longer silence is
// replicated, and each leader leaves every session at least this long.
func (s *service) getRenewalPeriod() time.Duration { return s.config.SessionTimeout / 3 }

// applySessionSilences refuses the silences of an earlier term, which lack the renewals since.
func applySessionSilences(tx kv.Writer, term uint64, silences *wire.SessionSilences) error {
	if silences.Term != term {
		return errcode.New(errcode.Unavailable, "session silences of term %d were proposed in term %d", silences.Term, term)
	}
	tx.Set([]byte{prefixSessionSilences}, wire.MustMarshal(silences))
	return nil
}

// inheritSessions must precede the term's first renewal.
func (s *service) inheritSessions(reader kv.Reader, current *leader) {
	current.trackNewSessions(reader)
	current.recordedSilences = map[uint64]uint32{}
	for _, silence := range wire.DecodeStored[wire.SessionSilences](reader.Get([]byte{prefixSessionSilences})).GetSessions() {
		current.recordedSilences[silence.Id] = silence.Seconds
		if lease := current.sessions[silence.Id]; lease != nil {
			lease.renewalTime = -min(time.Duration(silence.Seconds)*time.Second, s.config.SessionTimeout-s.getRenewalPeriod())
			lease.mayBeRecorded = true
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
	current.mutex.Lock()
	if renewed != nil && !renewed.mayBeRecorded {
		current.mutex.Unlock()
		return nil
	}
	// All silences advance together, once a second.
	now := current.serviceTime.Truncate(time.Second)
	for id, lease := range current.sessions {
		if silence := now - lease.renewalTime; silence >= s.getRenewalPeriod() {
			lease.mayBeRecorded, secondsByID[id] = true, uint32(silence/time.Second)
			command.Sessions = append(command.Sessions, &wire.SessionSilences_Silence{Id: id, Seconds: secondsByID[id]})
		}
	}
	current.mutex.Unlock()
	if current.recordedSilences != nil && maps.Equal(secondsByID, current.recordedSilences) {
		return nil
	}
	current.recordedSilences = nil
	if err := s.proposeCommand(ctx, &wire.ClusterCommand{SetSessionSilences: command}).err; err != nil {
		return errcode.New(errcode.Unavailable, "record session silences: %v", err)
	}
	current.recordedSilences = secondsByID
	current.mutex.Lock()
	defer current.mutex.Unlock()
	for id, lease := range current.sessions {
		_, lease.mayBeRecorded = secondsByID[id]
	}
	return nil
}
