package mount

// A lock on one file often guards others, so a lost lock fences every process that can be acting under it: its holder
// and the holder's descendants, as in `flock FILE COMMAND`. The kernel forgets the ancestry of an orphan. So a process
// that may be one is fenced too.

import (
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// requireLocks returns the handle for a mutation that depends on the locks of newLockScope.
func (f *fileSystem) requireLocks(target *node, threadID uint32) *vfs.Inodes {
	return f.volume.Require(vfs.Checks{LockScope: newLockScope(target, threadID)})
}

// newLockScope returns the locks on which a request depends: those on its file, and those under which its caller
// can be acting. Only lost locks are ever tested.
func newLockScope(target *node, threadID uint32) lock.Scope {
	return func(file format.FileID, held lock.Lock) bool {
		return file == target.id || !isUnrelated(listAncestry(uint32(caller.ReadStatusField(threadID, "Tgid", 10))), listHolderAncestry(held))
	}
}

// processIdentity differs between two processes that have had the same ID.
type processIdentity struct {
	id uint32
	// startTime is in clock ticks since boot.
	startTime uint64
}

// readProcess returns zeros for a process that is not visible.
func readProcess(id uint32) (process processIdentity, parentID uint32) {
	const parentIndex, startTimeIndex = 1, 19
	fields := caller.ReadStatFields(id)
	if len(fields) <= startTimeIndex {
		return processIdentity{}, 0
	}
	numbers := fmt.Sprintf("%s %s", fields[parentIndex], fields[startTimeIndex])
	if _, err := fmt.Sscan(numbers, &parentID, &process.startTime); err != nil {
		return processIdentity{}, 0
	}
	process.id = id
	return process, parentID
}

// listAncestry returns a process and then its ancestors, as far as they are visible.
func listAncestry(processID uint32) (ancestry []processIdentity) {
	for process, parentID := readProcess(processID); process.id != 0; process, parentID = readProcess(parentID) {
		ancestry = append(ancestry, process)
	}
	return ancestry
}

// listHolderAncestry returns nil if the holder of a lock has exited or is not visible.
func listHolderAncestry(held lock.Lock) []processIdentity {
	if ancestry := listAncestry(held.ProcessID); len(ancestry) > 0 && ancestry[0].startTime == held.ProcessStartTime {
		return ancestry
	}
	return nil
}

// isUnrelated reports whether the caller is neither the holder of a lock nor its descendant. Both are ancestries. An orphan
// is adopted by an ancestor of the holder, and cannot be older than the holder. No file shows which ancestors adopt orphans.
func isUnrelated(caller, holder []processIdentity) bool {
	for callerIndex, ancestor := range caller {
		holderIndex := slices.Index(holder, ancestor)
		if holderIndex < 0 {
			continue
		}
		if holderIndex == 0 || callerIndex == 0 {
			return holderIndex > 0
		}
		return caller[callerIndex-1].startTime < holder[0].startTime
	}
	return false
}
