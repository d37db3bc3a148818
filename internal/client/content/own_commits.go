package content

// A program can close a file before a recovery by force-rejoin loses its writes, and rename it afterwards. No surviving
// server knows of those writes, so the client names its own commits in each link and rename.

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxOwnGenerations is the limit for one file. An exchange names two.
const maxOwnGenerations = format.MaxRequiredGenerations / 2

type ownCommitKey struct {
	volume format.VolumeID
	file   format.FileID
}

// ownCommits records the acknowledged commits to the files that a client has written most recently.
type ownCommits struct {
	// mutex makes an update atomic. A stored slice never changes.
	mutex sync.Mutex
	// generations has the highest generation between each two recoveries. A file that includes it includes the lower ones.
	generations *lru.Cache[ownCommitKey, []uint64]
}

// recordOwnCommit follows a COMMITTED reply. A truncate into the first block supersedes the earlier commits; to
// distinguish length 0 would reveal it. A file whose creation is lost has no contents to publish.
func (f *file) recordOwnCommit(request *wire.CommitRequest, generation uint64) {
	if request.Create {
		return
	}
	commits, key := &f.engine.ownCommits, ownCommitKey{f.Volume.ID, f.ID}
	commits.mutex.Lock()
	defer commits.mutex.Unlock()
	recorded, _ := commits.generations.Peek(key)
	kept := slices.DeleteFunc(slices.Clone(recorded), func(other uint64) bool {
		return other <= generation && (request.Edge.GetTruncatedBlockCount() == 1 || !format.IsRecoveryBetweenGenerations(other, generation))
	})
	// Replies to concurrent commits arrive in any order.
	if !slices.ContainsFunc(kept, func(other uint64) bool { return !format.IsRecoveryBetweenGenerations(other, generation) }) {
		kept = append(kept, generation)
	}
	commits.generations.Add(key, kept[max(0, len(kept)-maxOwnGenerations):])
}

// RequireOwnCommits makes a link or rename fail with DataMissing if a recovery has lost a recorded commit to one of ids.
func (s *Store) RequireOwnCommits(request *wire.ChangeNamespaceRequest, ids ...format.FileID) {
	for _, id := range ids {
		generations, _ := s.engine.ownCommits.generations.Get(ownCommitKey{s.volume.ID, id})
		for _, generation := range generations {
			request.RequiredGenerations = append(request.RequiredGenerations, &wire.RequiredGeneration{File: id[:], Generation: generation})
		}
	}
}
