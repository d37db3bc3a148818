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

// requireOwnCommit makes request fail with DataMissing if a recovery has lost the earliest recorded commit. It keeps a
// required generation from before an earlier recovery, which the recorded one does not imply.
func (f *file) requireOwnCommit(request *wire.CommitRequest) {
	recorded := f.engine.ownCommits.getValue(ownCommitKey{f.Volume.ID, f.ID}, &f.ownCommitsHint, nil).appendGenerations(make([]uint64, 0, 2))
	if len(recorded) == 0 || supersedesEarlierCommits(request) {
		return
	}
	if own, required := slices.Min(recorded), request.RequiredGeneration; required == 0 || !format.IsRecoveryBetweenGenerations(required, own) {
		request.RequiredGeneration = max(required, own)
	}
}

// recordOwnCommit follows a COMMITTED reply. A file whose creation is lost has no contents to publish.
func (f *file) recordOwnCommit(request *wire.CommitRequest, generation uint64) {
	if request.Create {
		return
	}
	commits := f.engine.ownCommits.getValue(ownCommitKey{f.Volume.ID, f.ID}, &f.ownCommitsHint, func(*ownCommits) {})
	commits.mutex.Lock()
	defer commits.mutex.Unlock()
	kept := slices.DeleteFunc(commits.generations, func(other uint64) bool {
		return other <= generation && (supersedesEarlierCommits(request) || other == request.RequiredGeneration || !format.IsRecoveryBetweenGenerations(other, generation))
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
