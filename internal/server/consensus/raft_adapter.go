package consensus

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// raftStorage presents a locked group to Raft.
type raftStorage struct {
	*memoryLog
	group *Group
}

// InitialState implements raft.Storage. Learners are not replicated.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	g, state := s.group, &raftpb.ConfState{}
	for id, isVoter := range g.configurator.raftMembers {
		if isVoter {
			state.Voters = append(state.Voters, id)
		} else {
			state.Learners = append(state.Learners, id)
		}
	}
	if !g.rejoiner.isVoter {
		state.Learners = append(state.Learners, g.rejoiner.learnerID)
	}
	return &raftpb.HardState{Term: new(g.term), Vote: new(g.vote), Commit: new(g.commitIndex)}, state, nil
}

// Snapshot implements raft.Storage. It only names a position; sendSnapshot streams the state.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	applied := s.getPosition(s.group.appliedIndex)
	if applied.index == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &applied.index, Term: &applied.term}}, nil
}

// raftLogger demotes Raft's routine messages to the debug level. Its panics remain panics.
type raftLogger struct {
	*raft.DefaultLogger
	logger *slog.Logger
}

func newRaftLogger(logger *slog.Logger) raftLogger {
	return raftLogger{DefaultLogger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, logger: logger}
}

func (l raftLogger) Infof(format string, values ...any)    { l.logf(slog.LevelDebug, format, values) }
func (l raftLogger) Warningf(format string, values ...any) { l.logf(slog.LevelWarn, format, values) }
func (l raftLogger) Errorf(format string, values ...any)   { l.logf(slog.LevelError, format, values) }

func (l raftLogger) logf(level slog.Level, format string, values []any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "raft: "+fmt.Sprintf(format, values...))
	}
}

func encodeEntry(entry *raftpb.Entry) *wire.RaftEntry {
	return &wire.RaftEntry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data}
}

// decodeEntry copies the data, so that a long-lived entry does not retain the buffer that it came in.
func decodeEntry(entry *wire.RaftEntry) *raftpb.Entry {
	return newEntry(position{term: entry.Term, index: entry.Index}, bytes.Clone(entry.Data))
}

func encodeMessage(group uint32, m *raftpb.Message) *wire.RaftMessage {
	encoded := &wire.RaftMessage{
		Group: group, Type: int32(m.GetType()), From: m.GetFrom(), To: m.GetTo(), Term: m.GetTerm(),
		LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context,
	}
	for _, entry := range m.Entries {
		encoded.Entries = append(encoded.Entries, encodeEntry(entry))
	}
	return encoded
}

func decodeMessage(m *wire.RaftMessage) *raftpb.Message {
	decoded := &raftpb.Message{
		Type: (*raftpb.MessageType)(&m.Type), From: &m.From, To: &m.To, Term: &m.Term,
		LogTerm: &m.LogTerm, Index: &m.Index, Commit: &m.Commit,
		Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
	}
	for _, entry := range m.Entries {
		decoded.Entries = append(decoded.Entries, decodeEntry(entry))
	}
	return decoded
}

func getType(m *wire.RaftMessage) raftpb.MessageType { return raftpb.MessageType(m.Type) }
