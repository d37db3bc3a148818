package mount

// The kernel looks up both names of a rename, and reports success without a RENAME if they have the same
// node. That is right for two links of one inode, and wrong if another client moved the inode between the
// lookups. The second lookup then gets an alias: a second node for the inode, which expires on arrival.
// See journal/stale-names.md.

import (
	"cmp"
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxTrackedCallers bounds each table that has state between two requests of one system call. It far
// exceeds the number of requests in progress.
const maxTrackedCallers = 16384

var renameFlags = map[uint32]namespace.RenameFlags{
	0:                     0,
	unix.RENAME_NOREPLACE: namespace.RenameNoReplace,
	unix.RENAME_EXCHANGE:  namespace.RenameExchange,
}

func (f *fileSystem) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	flags, isSupported := renameFlags[in.Flags]
	if !isSupported {
		return fuse.EINVAL
	}
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, parent *node) error {
		newParent, isExchange := f.nodes.get(in.Newdir), flags == namespace.RenameExchange
		for _, directory := range []*node{parent, newParent} {
			if err := f.recheckPermission(directory, in.Caller, modifyDirectoryAccess); err != nil {
				return err
			}
		}
		if err := cmp.Or(f.recheckStickyBit(ctx, parent, oldName, in.Caller), f.recheckStickyBit(ctx, newParent, newName, in.Caller)); err != nil {
			return err
		}
		defer newParent.changes.recordLocalChange()
		replaced := f.nodes.findDentry(entryKey{newParent.id, newName})
		err := f.volume.PrepareRename(ctx, parent.id, oldName)
		if err == nil && isExchange {
			err = f.volume.PrepareRename(ctx, newParent.id, newName)
		}
		if err == nil {
			err = f.requireLocks(parent, in.Pid).Rename(ctx, parent.id, oldName, newParent.id, newName, flags)
		}
		if err != nil {
			return err
		}
		if !isExchange {
			f.nodes.detachRemovedDirectory(replaced)
		}
		for _, moved := range f.nodes.moveDentry(parent, oldName, newParent, newName, isExchange) {
			moved.child.names.recordLock(moved.parent.id, advanceClock())
		}
		return nil
	})
}

// lookupTable has the last lookups of each thread that has sent no other request since.
type lookupTable = lru.Cache[uint32, lookupPair]

// lookupPair has the results for the last two distinct names. The kernel looks a name up twice in a row
// if the first reply differs from its dentry.
type lookupPair struct{ previous, last lookupResult }

type lookupResult struct {
	key         entryKey
	file        format.FileID
	changeIndex uint64
}

// findOtherSpelling returns the name of the thread's previous lookup, if that is another spelling of key.
func (f *fileSystem) findOtherSpelling(pair lookupPair, key entryKey) (name string, isFound bool) {
	previous := pair.last.key
	if previous == key {
		previous = pair.previous.key
	}
	return previous.name, previous.parent == key.parent && previous.name != key.name && f.volume.GetNameFolding().AreEqual(previous.name, key.name)
}

// isNewSpelling reports whether key is the target of a traced rename that changes only the spelling. The kernel must take
// it for missing, or it would answer that rename itself. If that is uncertain, the lookup gets an alias.
func (f *fileSystem) isNewSpelling(threadID uint32, key entryKey) bool {
	if f.volume.GetNameFolding() == naming.Exact {
		return false
	}
	pair, _ := f.lookups.Peek(threadID)
	oldName, isFound := f.findOtherSpelling(pair, key)
	if !isFound {
		return false
	}
	call, isTraced := caller.ReadPathCall(threadID)
	return isTraced && call.IsRename(oldName, key.name) && !call.HasDirectory(key.name)
}

// recordLookup records that a thread has found info under key. It reports whether that may be the target
// of a rename whose source is a former name of the same inode. The kernel would answer RENAME_NOREPLACE with EEXIST
// even for an alias, so errStaleName makes it repeat that call.
func (f *fileSystem) recordLookup(ctx context.Context, threadID uint32, key entryKey, info namespace.Info) (needsAlias bool, err error) {
	pair, _ := f.lookups.Peek(threadID)
	isRepeated := pair.last.key == key
	if !isRepeated {
		pair.previous = pair.last
	}
	pair.last = lookupResult{key, info.ID, info.ChangeIndex}
	if threadID != 0 { // nameHistory covers anonymous threads.
		f.lookups.Add(threadID, pair)
	}

	_, isOtherSpelling := f.findOtherSpelling(pair, key)
	hasMoved := pair.previous.file == info.ID && (isOtherSpelling || mayHaveLostName(info, pair.previous.changeIndex))
	if !hasMoved {
		return false, nil
	}
	call, isTraced := caller.ReadPathCall(threadID)
	if isTraced && isOtherSpelling {
		return call.IsRename(pair.previous.key.name, key.name), nil
	}
	// The kernel repeats any other call too, and its retry needs no alias. No call with the number 0 has a path.
	isUnknown := call.Number == 0 || call.Number == unix.SYS_IO_URING_ENTER
	if isUnknown || isTraced && call.IsExclusiveRename(pair.previous.key.name, key.name) {
		if !isRepeated && f.nodes.mayRevalidate(key) { // A revalidation hides an error, and is followed by another LOOKUP.
			return true, nil
		}
		if attempt, _ := f.moves.Peek(threadID); attempt.isRetried { // The kernel would return a second errStaleName to the program.
			if _, err := f.volume.Lookup(ctx, pair.previous.key.parent, pair.previous.key.name); err == nil {
				return true, nil // Both names exist, as after an exchange, so EEXIST is right too.
			}
		}
		f.lookups.Remove(threadID)
		f.moves.Add(threadID, moveAttempt{isRetried: true})
		return false, errStaleName
	}
	return !isTraced || len(caller.GetPathArguments(call.Number)) != 1, nil
}

// mayHaveLostName reports whether an inode may no longer have another name, which it had at changeIndex.
func mayHaveLostName(info namespace.Info, changeIndex uint64) bool {
	return info.Mode.IsDir() || info.LinkCount <= 1 || info.ChangeIndex != changeIndex
}
