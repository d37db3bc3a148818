package mount

import (
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Threads outside the mount's PID namespace are anonymous: they all have the ID 0. Any two of their lookups can be
// those of one rename, until the lock of the target's directory shows that it has ended (journal/stale-names.md).

// nameHistory has the names under which anonymous threads have found a node.
type nameHistory struct {
	mutex sync.Mutex
	// uses has the last two distinct names, the latest first.
	uses [2]nameUse
	// lossTime is the last use of a name that the inode may have lost since.
	lossTime logicalTime
	// lockTimes has a time for each directory, such that every rename into it that began earlier has ended.
	lockTimes map[format.FileID]logicalTime
}

type nameUse struct {
	key         entryKey
	changeIndex uint64
	time        logicalTime
}

// recordUse precedes a reply that gives the node for key. It reports false, and the reply must give
// another node, if a rename to key can be in progress with a former name of the node as its source.
func (h *nameHistory) recordUse(key entryKey, info namespace.Info, holdsParentLock bool) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, use := range h.uses {
		if use.key != key && use.time > h.lossTime && mayHaveLostName(info, use.changeIndex) {
			h.lossTime = use.time
		}
	}
	if holdsParentLock && h.lossTime != 0 {
		h.setLockTime(key.parent, advanceClock())
	}
	if h.lossTime > h.lockTimes[key.parent] {
		return false
	}
	if h.uses[0].key != key {
		h.uses[1] = h.uses[0]
	}
	h.uses[0] = nameUse{key, info.ChangeIndex, advanceClock()}
	return true
}

// recordLock notes that the lock of directory was taken after since.
func (h *nameHistory) recordLock(directory format.FileID, since logicalTime) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.uses[0].time != 0 {
		h.setLockTime(directory, since)
	}
}

// setLockTime also drops the times that precede lossTime. The caller holds h.mutex.
func (h *nameHistory) setLockTime(directory format.FileID, since logicalTime) {
	lockTimes := map[format.FileID]logicalTime{directory: since}
	for id, lockTime := range h.lockTimes {
		if lockTime > max(h.lossTime, lockTimes[id]) {
			lockTimes[id] = lockTime
		}
	}
	h.lockTimes = lockTimes
}

// waitForRenames lets the next anonymous lookup of an alias's name get the real node. The kernel takes the
// directory's lock to invalidate an entry, but only if it finds the entry.
func (f *fileSystem) waitForRenames(alias *dentry) {
	n, since := f.nodes.find(alias.child.id), advanceClock()
	for attempt := time.Duration(0); n != nil && attempt < maxProbeAttempts; attempt++ {
		if f.kernel.EntryNotify(alias.parent.nodeID, alias.name).Ok() {
			n.names.recordLock(alias.parent.id, since)
			return
		}
		if !n.names.mayBeInRename(alias.parent.id) {
			return
		}
		time.Sleep(probePollInterval)
	}
}

func (h *nameHistory) mayBeInRename(directory format.FileID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.lossTime > h.lockTimes[directory]
}
