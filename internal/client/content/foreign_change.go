package content

// A change is foreign if another client has made it. From format.FeatureLevel3 on, a file's state names the session that
// made its newest changes, and the generation before them. The client joins such runs of its own across its sessions.
// Below that level it knows only the generations in the replies to its commits. Whatever it cannot attribute is foreign.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxOwnRuns bounds ownChanges.runs. The replies to concurrent commits arrive in any order.
const maxOwnRuns = 64

// ErrForeignChange means that a conditional commit did not apply, because HasForeignChange was true.
var ErrForeignChange error = errcode.New(errcode.Conflict, "another client has changed the file")

// generationRun is the generations above previous, up to last.
type generationRun struct{ previous, last uint64 }

// includes reports whether other is a part of r. A recovery can have lost any generation of r that precedes it.
func (r generationRun) includes(other generationRun) bool {
	isStartIncluded := r.previous < other.previous && !format.IsRecoveryBetweenGenerations(other.previous, other.last)
	return (isStartIncluded || r.previous == other.previous) && other.last <= r.last
}

// ownChanges is what a client knows about its commits to one file.
type ownChanges struct {
	mutex sync.Mutex
	// runs have no foreign change. They are ascending, and no two are adjacent.
	runs    []generationRun
	pending []*pendingCommit
}

// pendingCommit is a commit that awaits its reply. The mutex of its ownChanges guards it.
type pendingCommit struct {
	// finished is nil unless a caller waits for the reply, which closes it.
	finished chan struct{}
}

func (s *Store) getOwnChanges(id format.FileID) *ownChanges {
	return s.engine.ownChanges.getValue(ownCommitKey{s.volume.ID, id}, nil, func(*ownChanges) {})
}

func (f *file) getOwnChanges() *ownChanges {
	return f.engine.ownChanges.getValue(ownCommitKey{f.Volume.ID, f.ID}, &f.ownChangesHint, func(*ownChanges) {})
}

// beginCommit precedes a commit. finishCommit must follow.
func (c *ownChanges) beginCommit() *pendingCommit {
	commit := new(pendingCommit)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending = append(c.pending, commit)
	return commit
}

// finishCommit takes the reply to request, which may be nil.
func (c *ownChanges) finishCommit(commit *pendingCommit, request *wire.CommitRequest, reply *wire.CommitResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state := reply.GetState(); reply.GetStatus() == wire.CommitResponse_COMMITTED && request.GetWriterSession() == request.Operation.Session {
		run := generationRun{state.Generation - 1, state.Generation}
		if state.WriterSession == request.Operation.Session {
			run.previous = state.PreviousWriterGeneration
		}
		c.addRun(run)
	}
	c.pending = slices.DeleteFunc(c.pending, func(other *pendingCommit) bool { return other == commit })
	if commit.finished != nil {
		close(commit.finished)
	}
}

// addRun needs the mutex.
func (c *ownChanges) addRun(added generationRun) {
	c.runs = slices.DeleteFunc(c.runs, func(run generationRun) bool {
		isAdjacent := run.previous <= added.last && added.previous <= run.last
		if isAdjacent {
			added = generationRun{min(run.previous, added.previous), max(run.last, added.last)}
		}
		return isAdjacent
	})
	index, _ := slices.BinarySearchFunc(c.runs, added, func(a, b generationRun) int { return cmp.Compare(a.last, b.last) })
	if c.runs = slices.Insert(c.runs, index, added); len(c.runs) > maxOwnRuns {
		c.runs = slices.Delete(c.runs, 0, 1)
	}
}

// includesRun also returns the commits that could still change a false result.
func (c *ownChanges) includesRun(expected generationRun) (isIncluded bool, pending []chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.ContainsFunc(c.runs, func(run generationRun) bool { return run.includes(expected) }) {
		return true, nil
	}
	for _, commit := range c.pending {
		if commit.finished == nil {
			commit.finished = make(chan struct{})
		}
		pending = append(pending, commit.finished)
	}
	return false, pending
}

// noteEndedSessionRun records the newest run of state if an ended session of this client has made it. The next commit
// replaces it in the file's state, and its replies may have been lost, or evicted from engine.ownChanges.
func (s *Store) noteEndedSessionRun(id format.FileID, state Info) {
	if client := s.volume.Client; state.writerSession == client.GetLastSessionID() || !client.IsOwnSession(state.writerSession) {
		return
	}
	changes := s.getOwnChanges(id)
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	changes.addRun(generationRun{state.previousWriterGeneration, state.GetPlaintextGeneration()})
}

// HasForeignChange reports whether another client or a recovery may have changed the file between sinceGeneration, a
// plaintext generation that it has had, and current. The lookup of current must have begun after sinceGeneration was
// known. It sends no request, but below format.FeatureLevel3 it can wait for the replies to this client's commits.
func (s *Store) HasForeignChange(ctx context.Context, id format.FileID, sinceGeneration uint64, current Info) (bool, error) {
	unattributed := generationRun{sinceGeneration, current.GetPlaintextGeneration()}
	if unattributed.last <= sinceGeneration {
		return unattributed.last != sinceGeneration, nil
	}
	s.noteEndedSessionRun(id, current)
	changes := s.getOwnChanges(id)
	if s.volume.Client.IsOwnSession(current.writerSession) {
		newest := generationRun{current.previousWriterGeneration, unattributed.last}
		if newest.previous <= sinceGeneration {
			return !newest.includes(unattributed), nil
		}
		unattributed.last = newest.previous
	}
	isOwn, pending := changes.includesRun(unattributed)
	if isOwn || current.previousWriterGeneration != 0 {
		return !isOwn, nil
	}
	for _, finished := range pending {
		select {
		case <-finished:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	isOwn, _ = changes.includesRun(unattributed)
	return !isOwn, nil
}

// CommitIfPrivate is like Commit, but fails with ErrForeignChange if the file has had a foreign change since
// sinceGeneration, as in HasForeignChange. The check is atomic with the commit.
func (s *Store) CommitIfPrivate(ctx context.Context, id format.FileID, batch Batch, sinceGeneration uint64) error {
	if sinceGeneration == 0 {
		return errcode.New(errcode.InvalidArgument, "sinceGeneration is 0, expected a plaintext generation of file %v", id)
	}
	return s.commitBatch(ctx, id, batch, generationCondition{plaintextGeneration: sinceGeneration, allowsOwnChanges: true})
}

// generationCondition restricts the changes that may precede a commit. The zero value allows all.
type generationCondition struct {
	// plaintextGeneration must be the last one.
	plaintextGeneration uint64
	// allowsOwnChanges lets only foreign changes violate the condition.
	allowsOwnChanges bool
}

// checkCondition fails if the state of a base proves that the condition is violated, and otherwise advances the condition
// to it. An older state is usually from the cache, so the shard makes the comparison.
func (t *transaction) checkCondition(ctx context.Context, state *fileState) error {
	expected := t.condition.plaintextGeneration
	if expected == 0 || state.GetPlaintextGeneration() < expected && t.lease == nil {
		return nil
	}
	if state.GetPlaintextGeneration() < expected { // A recovery may have lost that generation.
		current, err := t.file.lookUp(ctx, &wire.LookupRequest{})
		if err != nil {
			return err
		}
		state = current.state
	}
	generation := state.GetPlaintextGeneration()
	if generation != expected && !t.condition.allowsOwnChanges {
		return errcode.New(errcode.Conflict, "file %v has plaintext generation %d, expected %d", t.file.ID, generation, expected)
	}
	hasForeignChange, err := t.file.store.HasForeignChange(ctx, t.file.ID, expected, state.Info)
	if hasForeignChange {
		return fmt.Errorf("file %v, after generation %d: %w", t.file.ID, expected, ErrForeignChange)
	}
	if err == nil {
		t.condition.plaintextGeneration = generation
	}
	return err
}
