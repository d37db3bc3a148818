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
	// maxOwnCommitFiles bounds the records of a client, at about 250 bytes each.
	maxOwnCommitFiles = 1 << 17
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
	return len(t.mutations) == 1 && t.mutations[0].kind == kindTruncate && t.mutations[0].offset < format.BlockSize
}

// selectRequiredGeneration returns the generation that makes a commit fail with DataMissing if a recovery has lost the earliest
// recorded one. It keeps required, which may be 0, if that is from before an earlier recovery, because the recorded one does not imply it.
func (f *file) selectRequiredGeneration(required uint64, isSuperseding bool) uint64 {
	recorded := f.engine.ownCommits.getValue(ownCommitKey{f.Volume.ID, f.ID}, &f.ownCommitsHint, nil).appendGenerations(make([]uint64, 0, 2))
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
	if t.committedGeneration = generation; !t.isCreation {
		t.file.recordOwnCommit(generation, 0, t.isSupersedingTruncate())
	}
}

// recordOwnCommit adds a commit that has required requiredGeneration. It is not for a creation, without which a file has no contents to publish.
func (f *file) recordOwnCommit(generation, requiredGeneration uint64, isSuperseding bool) {
	commits := f.engine.ownCommits.getValue(ownCommitKey{f.Volume.ID, f.ID}, &f.ownCommitsHint, func(*ownCommits) {})
	commits.mutex.Lock()
	defer commits.mutex.Unlock()
	kept := slices.DeleteFunc(commits.generations, func(other uint64) bool {
		return other <= generation && (isSuperseding || other == requiredGeneration || !format.IsRecoveryBetweenGenerations(other, generation))
	})
	// Replies to concurrent commits arrive in any order.
	if !slices.ContainsFunc(kept, func(other uint64) bool { return !format.IsRecoveryBetweenGenerations(other, generation) }) {
		kept = append(kept, generation)
	}
	commits.generations = kept[max(0, len(kept)-maxOwnGenerations):]
}

// RequireOwnCommits makes a link or rename fail with DataMissing if a recovery has lost a recorded commit to one of ids.
func (s *Store) RequireOwnCommits(request *wire.ChangeNamespaceRequest, ids ...format.FileID) {
	for _, id := range ids {
		for _, generation := range s.engine.ownCommits.getValue(ownCommitKey{s.volume.ID, id}, nil, nil).appendGenerations(nil) {
			request.RequiredGenerations = append(request.RequiredGenerations, &wire.RequiredGeneration{File: id[:], Generation: generation})
		}
	}
}
