package content

// A recovery by force-rejoin can lose acknowledged commits. A descriptor that wrote on would leave a hole in their
// place, and its program would publish that. So each of its commits requires the generation of the previous one.

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ErrWritesLost means that a recovery may have lost a commit of a WriteHistory.
var ErrWritesLost error = errcode.New(errcode.DataMissing, "force-rejoin may have lost earlier writes through this descriptor; open the file and write it again")

// WriteHistory records the acknowledged commits of one descriptor. The zero value has none.
type WriteHistory struct {
	mutex sync.Mutex
	state historyState
}

type historyState struct {
	// generation is the highest that a reply has named, or 0.
	generation uint64
	// sessionID is the session of the first commit or of the last successful check, or 0.
	sessionID uint64
	// hasUnknownGeneration is set once a reply has named none, as that of an abort.
	hasUnknownGeneration bool
	isLost               bool
}

// CheckWriteHistory fails with ErrWritesLost if a recovery may have lost a part of history. It sends a request only
// if the client has learned of a recovery since the last check.
func (s *Store) CheckWriteHistory(ctx context.Context, id format.FileID, history *WriteHistory) error {
	return history.check(ctx, s, id, s.volume.Client.GetLastSessionID())
}

// MayHaveLostWrites reports whether CheckWriteHistory can fail. It sends no request.
func (s *Store) MayHaveLostWrites(history *WriteHistory) bool {
	recorded := history.getState()
	return recorded.isLost || recorded.hasRecoveryBefore(s.volume.Client.GetLastSessionID())
}

func (s historyState) hasRecoveryBefore(sessionID uint64) bool {
	return hasRecoveryBetween(s.sessionID, sessionID)
}

func (h *WriteHistory) getState() historyState {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.state
}

// check compares the history with the file if a recovery precedes sessionID.
func (h *WriteHistory) check(ctx context.Context, store *Store, id format.FileID, sessionID uint64) error {
	recorded := h.getState()
	isLost := recorded.isLost
	if !isLost && recorded.hasRecoveryBefore(sessionID) {
		current, err := store.getFile(id).lookUp(ctx, &wire.LookupRequest{})
		if err != nil && !errors.Is(err, errcode.DataMissing) {
			return err
		}
		isLost = err != nil || recorded.hasUnknownGeneration || current.state.mayLackGeneration(recorded.generation)
		h.mutex.Lock()
		h.state.sessionID, h.state.isLost = max(h.state.sessionID, sessionID), h.state.isLost || isLost
		h.mutex.Unlock()
	}
	if isLost {
		return fmt.Errorf("file %v: %w", id, ErrWritesLost)
	}
	return nil
}

// recordCommit adds a commit that has required requiredGeneration. generation is 0 if it is unknown.
func (h *WriteHistory) recordCommit(sessionID, requiredGeneration, generation uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := &h.state
	if state.sessionID == 0 || sessionID < state.sessionID {
		state.sessionID = sessionID
	}
	if generation == 0 {
		state.hasUnknownGeneration = true
		return
	}
	// The shard has not checked a concurrent commit, or one with an unknown generation.
	isUnchecked := state.hasUnknownGeneration || state.generation != requiredGeneration
	if isUnchecked && state.generation != 0 && format.IsRecoveryBetweenGenerations(state.generation, generation) {
		state.isLost = true
	}
	state.generation = max(state.generation, generation)
}

// IncludeCommit adds the commit of other, which has at most one. It is for an O_TRUNC that precedes its descriptor.
func (h *WriteHistory) IncludeCommit(other *WriteHistory) {
	if recorded := other.getState(); recorded.sessionID != 0 {
		h.recordCommit(recorded.sessionID, 0, recorded.generation)
	}
}

// checkHistory precedes an attempt. A recovered shard of an earlier release accepts the old sessions for a while, so the commit repeats the check.
func (t *transaction) checkHistory(ctx context.Context) error {
	history := t.checks.history
	if history == nil {
		return nil
	}
	if err := history.check(ctx, t.file.store, t.file.ID, t.operation.ID.Session); err != nil {
		return err
	}
	t.requiredGeneration = history.getState().generation
	return nil
}

// extendHistory follows the attempt that has applied.
func (t *transaction) extendHistory() {
	if history := t.checks.history; history != nil {
		history.recordCommit(t.operation.ID.Session, t.requiredGeneration, t.committedGeneration)
	}
}
