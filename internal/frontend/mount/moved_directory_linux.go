package mount

// The kernel has one dentry for each directory. To move it to another parent it only tries two locks, which other calls
// hold for a whole commit. If that fails it repeats the call once, and that lookup must get a new node.

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// moveTable has the moveAttempt of each thread.
type moveTable = lru.Cache[uint32, moveAttempt]

// moveAttempt is a reply to LOOKUP that has named a directory under another parent.
type moveAttempt struct {
	// unconfirmed is the directory, until a request for it shows that the thread's walk has reached it.
	unconfirmed *node
	// isRetried is set if the thread's call may have used its only retry.
	isRetried bool
	// keepsNodes is set for the thread of walkToDirectory, whose purpose is to move the existing node.
	keepsNodes bool
}

// prepareDirectoryMove precedes the reply to a LOOKUP that has found the directory id in parent.
func (f *fileSystem) prepareDirectoryMove(threadID uint32, parent *node, id format.FileID) {
	directory := f.nodes.find(id)
	if directory == nil || threadID == 0 { // nameHistory covers anonymous threads.
		return
	}
	if directory.parentNodeID.Load() != parent.nodeID {
		directory.isMoveUnconfirmed.Store(true)
	}
	attempt, _ := f.moves.Peek(threadID)
	if !directory.isMoveUnconfirmed.Load() || attempt.keepsNodes {
		return
	}
	if attempt.isRetried || attempt.unconfirmed != nil && attempt.unconfirmed.id == id {
		f.nodes.detach(directory)
		f.moves.Add(threadID, moveAttempt{isRetried: true})
	} else {
		f.moves.Add(threadID, moveAttempt{unconfirmed: directory})
	}
}

// confirmDirectoryMove precedes each request.
func (f *fileSystem) confirmDirectoryMove(threadID, opcode uint32, target *node) {
	attempt, _ := f.moves.Peek(threadID)
	if attempt.unconfirmed == target {
		target.isMoveUnconfirmed.Store(false)
		f.moves.Remove(threadID)
	} else if attempt.isRetried && opcode != opcodeLookup && opcode != opcodeGetAttr { // A walk sends only those.
		f.moves.Remove(threadID)
	}
}
