package content

// A program can close a file before a recovery by force-rejoin loses its writes, and rename or extend it afterwards. No
// surviving server knows of those writes, so the client names its own commits in each commit, link and rename.

import (
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// maxOwnGenerations is the limit for one file. An exchange names two.
	maxOwnGenerations = format.MaxRequiredGenerations / 2
	// defaultCommitRecordCount bounds the records of a client, at about 250 bytes each.
	defaultCommitRecordCount = 1 << 17
)

type ownCommitKey struct {
	volume format.VolumeID
	file   format.FileID
}

// ownCommits records the acknowledged commits to one file.
type ownCommits struct {
	mutex sync.Mutex
	// generations has the highest generation between each two recoveries. A file that includes it includes the lower ones.
	generations []uint64
	// sessionID is the oldest session with a commit that no later commit has found in the file, or 0.
	sessionID uint64
	// unnamedSessionID is the oldest session with a commit that none of generations is known to include, or 0.
	unnamedSessionID uint64
}

func (c *ownCommits) getSessionID() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sessionID
}

// recordEviction runs under the mutex of the cache.
func (e *Engine) recordEviction(evicted *ownCommits) {
	e.firstEvictedSessionID.Store(selectEarliestSession(e.firstEvictedSessionID.Load(), evicted.getSessionID()))
}

// findOwnCommits returns nil if the file has no record.
func (f *file) findOwnCommits() *ownCommits {
	return f.engine.ownCommits.getValue(ownCommitKey{f.Volume.ID, f.ID}, &f.ownCommitsHint, nil)
}

// appendGenerations appends nothing for a nil record.
func (c *ownCommits) appendGenerations(generations []uint64) []uint64 {
	if c == nil {
		return generations
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return append(generations, c.generations...)
}

// supersedesEarlierCommits reports whether request truncates into the first block. To distinguish length 0 would reveal it.
func supersedesEarlierCommits(request *wire.CommitRequest) bool {
	return request.Edge.GetTruncatedBlockCount() == 1
}

// isSupersedingTruncate is supersedesEarlierCommits for a commit that this client may not have built.
func (t *transaction) isSupersedingTruncate() bool {
	return len(t.mutations) == 1 && t.startsWithSupersedingTruncate()
}

func (t *transaction) startsWithSupersedingTruncate() bool {
	return len(t.mutations) > 0 && t.mutations[0].kind == kindTruncate && t.mutations[0].offset < format.BlockSize
}

// selectRequiredGeneration returns the generation that makes a commit fail with DataMissing if a recovery has lost the earliest
// recorded one. It keeps required, which may be 0, if that is from before an earlier recovery, because the recorded one does not imply it.
func (f *file) selectRequiredGeneration(required uint64, isSuperseding bool) uint64 {
	recorded := f.findOwnCommits().appendGenerations(make([]uint64, 0, 2))
	if len(recorded) == 0 || isSuperseding {
		return required
	}
	if own := slices.Min(recorded); required == 0 || !format.IsRecoveryBetweenGenerations(required, own) {
		return max(required, own)
	}
	return required
}

// recordAppliedGeneration follows a reply for a duplicate or a combined operation. generation may be that of a later commit, or 0.
func (t *transaction) recordAppliedGeneration(generation uint64) {
	if generation == 0 || len(t.mutations) == 0 || !t.file.Volume.Client.HasCachedMetaFeatureLevel(format.FeatureLevel3) {
		return // Below that level, no shard has checked the required generation of a combined operation.
	}
	t.committedGeneration = generation
	t.recordOwnCommit(0, t.isSupersedingTruncate())
}

// recordOwnCommit adds the applied operation, which has required requiredGeneration. It ignores a creation, without which a
// file has no contents to publish.
func (t *transaction) recordOwnCommit(requiredGeneration uint64, isSuperseding bool) {
	if t.isCreation {
		return
	}
	f, sessionID := t.file, t.operation.ID.Session
	commits := f.engine.ownCommits.getValue(ownCommitKey{f.Volume.ID, f.ID}, &f.ownCommitsHint, func(*ownCommits) {})
	commits.mutex.Lock()
	defer commits.mutex.Unlock()
	if isSuperseding && hasRecoveryBetween(commits.unnamedSessionID, sessionID) {
		commits.unnamedSessionID = 0
	}
	if t.committedGeneration == 0 {
		commits.unnamedSessionID = selectEarliestSession(commits.unnamedSessionID, sessionID)
	} else {
		commits.addGeneration(t.committedGeneration, requiredGeneration, isSuperseding)
	}
	if len(commits.generations) == 1 && commits.generations[0] == t.committedGeneration {
		commits.sessionID = commits.unnamedSessionID
	}
	commits.sessionID = selectEarliestSession(commits.sessionID, sessionID)
}

// addGeneration needs the mutex.
func (c *ownCommits) addGeneration(generation, requiredGeneration uint64, isSuperseding bool) {
	kept := slices.DeleteFunc(c.generations, func(other uint64) bool {
		return other <= generation && (isSuperseding || other == requiredGeneration || !format.IsRecoveryBetweenGenerations(other, generation))
	})
	// Replies to concurrent commits arrive in any order.
	if !slices.ContainsFunc(kept, func(other uint64) bool { return !format.IsRecoveryBetweenGenerations(other, generation) }) {
		kept = append(kept, generation)
	}
	c.generations = kept[max(0, len(kept)-maxOwnGenerations):]
}

// RequireOwnCommits makes a link or rename fail with DataMissing if a recovery may have lost an own commit to one of ids.
func (s *Store) RequireOwnCommits(request *wire.ChangeNamespaceRequest, ids ...format.FileID) error {
	for _, id := range ids {
		commits := s.engine.ownCommits.getValue(ownCommitKey{s.volume.ID, id}, nil, nil)
		if err := s.engine.checkUnnamedCommits(id, commits, request.Operation.Session); err != nil {
			return err
		}
		for _, generation := range commits.appendGenerations(nil) {
			request.RequiredGenerations = append(request.RequiredGenerations, &wire.RequiredGeneration{File: id[:], Generation: generation})
		}
	}
	return nil
}
