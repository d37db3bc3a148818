package content

// A request cannot name every own commit that it depends on: a directory has any number of files below it, a reply may
// name no generation, and records are evicted. The client checks those itself, once its session follows a recovery. A
// recovered shard refuses the earlier sessions.

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxConcurrentChecks bounds the lookups of VerifyOwnCommits.
const maxConcurrentChecks = 32

// hasRecoveryBetween reports whether a recovery separates earlierID, which may be 0, from the later session sessionID.
func hasRecoveryBetween(earlierID, sessionID uint64) bool {
	return earlierID != 0 && sessionID > earlierID && format.IsRecoveryBetween(earlierID, sessionID)
}

// selectEarliestSession ignores an ID of 0.
func selectEarliestSession(a, b uint64) uint64 {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// MayHaveLostCommits reports whether a recovery separates the client's first commit from sessionID.
func (s *Store) MayHaveLostCommits(sessionID uint64) bool {
	return hasRecoveryBetween(s.engine.firstCommitSessionID.Load(), sessionID)
}

// checkUnnamedCommits fails with DataMissing if a recovery before sessionID may have lost an own commit to the file id, whose
// generation the client does not know. commits is nil if the file has no record.
func (e *Engine) checkUnnamedCommits(id format.FileID, commits *ownCommits, sessionID uint64) error {
	if commits == nil {
		return e.checkEvictedCommits(sessionID)
	}
	commits.mutex.Lock()
	defer commits.mutex.Unlock()
	if hasRecoveryBetween(commits.unnamedSessionID, sessionID) {
		return newLostCommitError(id)
	}
	return nil
}

func (e *Engine) checkEvictedCommits(sessionID uint64) error {
	if hasRecoveryBetween(e.firstEvictedSessionID.Load(), sessionID) {
		return errcode.New(errcode.DataMissing, "force-rejoin may have lost writes of this client, which has written too many files to check them; restart it, and repeat its jobs")
	}
	return nil
}

func newLostCommitError(id format.FileID) error {
	return errcode.New(errcode.DataMissing, "force-rejoin may have lost a commit to file %v, which this client wrote; truncate or remove the file and write it again, or restart the client", id)
}

// checkOwnCommits precedes an attempt.
func (t *transaction) checkOwnCommits() error {
	sessionID := t.operation.ID.Session
	if t.isCreation || !t.file.store.MayHaveLostCommits(sessionID) || t.startsWithSupersedingTruncate() {
		return nil
	}
	return t.file.engine.checkUnnamedCommits(t.file.ID, t.file.findOwnCommits(), sessionID)
}

// VerifyOwnCommits fails with DataMissing unless each commit of the client to an existing file of the volume has survived
// the recoveries before sessionID. It looks up each file whose last commit or check precedes one of them.
func (s *Store) VerifyOwnCommits(ctx context.Context, sessionID uint64) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentChecks)
	for _, entry := range s.engine.ownCommits.listEntries() {
		if ctx.Err() != nil {
			break
		}
		if entry.key.volume == s.volume.ID && hasRecoveryBetween(entry.value.getSessionID(), sessionID) {
			checks.Go(func() error { return s.verifyFileCommits(ctx, entry.key.file, &entry.value, sessionID) })
		}
	}
	checks.Go(ctx.Err) // The loop may have skipped files.
	if err := checks.Wait(); err != nil {
		return err
	}
	return s.engine.checkEvictedCommits(sessionID)
}

func (s *Store) verifyFileCommits(ctx context.Context, id format.FileID, commits *ownCommits, sessionID uint64) error {
	generations := commits.appendGenerations(nil)
	current, err := s.getFile(id).lookUp(ctx, &wire.LookupRequest{})
	if errors.Is(err, errcode.FileDeleted) {
		return nil
	}
	isLost := errors.Is(err, errcode.DataMissing) || s.engine.checkUnnamedCommits(id, commits, sessionID) != nil
	if err != nil && !isLost {
		return err
	}
	for _, generation := range generations {
		isLost = isLost || current.state.mayLackGeneration(generation)
	}
	if isLost {
		return newLostCommitError(id)
	}
	commits.mutex.Lock()
	defer commits.mutex.Unlock()
	commits.sessionID = max(commits.sessionID, sessionID)
	return nil
}

// mayLackGeneration is true for a file that has had a commit since a recovery after generation, because its state does not
// tell which generations were skipped.
func (s *fileState) mayLackGeneration(generation uint64) bool {
	return s.Generation < generation || format.IsRecoveryBetweenGenerations(generation, s.Generation)
}
