package content

// A request cannot name every own commit that it depends on: a reply may name no generation, and records are evicted. The
// client checks those itself, once its session follows a recovery. A recovered shard refuses the earlier sessions.

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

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

// checkUnnamedCommits fails with DataMissing if a recovery before sessionID may have lost an own commit to the file id, whose
// generation the client does not know. commits is nil if the file has no record.
func (e *Engine) checkUnnamedCommits(id format.FileID, commits *ownCommits, sessionID uint64) error {
	if commits == nil {
		if hasRecoveryBetween(e.firstEvictedSessionID.Load(), sessionID) {
			return errcode.New(errcode.DataMissing, "force-rejoin may have lost writes of this client, which has written too many files to check them; restart it, and repeat its jobs")
		}
		return nil
	}
	commits.mutex.Lock()
	defer commits.mutex.Unlock()
	if hasRecoveryBetween(commits.unnamedSessionID, sessionID) {
		return errcode.New(errcode.DataMissing, "force-rejoin may have lost a commit to file %v, which this client wrote; truncate or remove the file and write it again, or restart the client", id)
	}
	return nil
}

// checkOwnCommits precedes an attempt.
func (t *transaction) checkOwnCommits() error {
	sessionID := t.operation.ID.Session
	if t.isCreation || !t.file.Volume.Client.MayHaveLostOperations(sessionID) || t.startsWithSupersedingTruncate() {
		return nil
	}
	return t.file.engine.checkUnnamedCommits(t.file.ID, t.file.findOwnCommits(), sessionID)
}

// mayLackGeneration is true for a file that has had a commit since a recovery after generation, because its state does not
// tell which generations were skipped.
func (s *fileState) mayLackGeneration(generation uint64) bool {
	return s.Generation < generation || format.IsRecoveryBetweenGenerations(generation, s.Generation)
}
