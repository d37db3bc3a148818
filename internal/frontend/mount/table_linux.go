package mount

import (
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// node is an inode that the kernel knows.
type node struct {
	id     format.FileID
	nodeID uint64
	// inodeNumber is st_ino.
	inodeNumber uint64
	// target is the target of a symbolic link, which never changes.
	target string
	// owner is Options.Owner.
	owner *Owner
	// isAlias marks a second node of a file: see rename_linux.go.
	isAlias bool
	// parentNodeID is the parent in the newest dentry. isMoveUnconfirmed is set while the kernel may have a directory in another.
	parentNodeID      atomic.Uint64
	isMoveUnconfirmed atomic.Bool
	followedMove      atomic.Pointer[followedMove]
	// anonymousEntry is the name of an alias that an anonymous thread has looked up.
	anonymousEntry atomic.Pointer[dentry]
	names          nameHistory
	// reportedGeneration is the plaintext generation of the last entry or reply to GETATTR.
	reportedGeneration atomic.Uint64
	// hasLostCapability is set from the kernel's removal of capabilityAttribute until the SETATTR of the same call.
	hasLostCapability atomic.Bool
	// dentries, lookupCount and wasProbed are guarded by nodeTable.mutex.
	dentries          []*dentry
	lookupCount       uint64
	wasProbed         bool
	lastSeen          atomic.Pointer[nodeAttributes]
	changes           changeRecord
	kernel            kernelInode
	newestPermissions atomic.Pointer[permissionRecord]
	// permissionMutex guards probedChangeCount, the permissionRecord.changeCount of the last probe.
	permissionMutex   sync.Mutex
	probedChangeCount uint64
	// newHandles maps a thread to the *openHandle that its next SETATTR may truncate.
	newHandles sync.Map
	// creatingThreads has the threads whose CREATE has had an effect, and whose open has yet to check the permissions.
	creatingThreads sync.Map
	lockUses        lockUses
	writes          writeOrder
	// pageReadTime is the logical time at which the last READ into the page cache ended.
	pageReadTime atomic.Uint64
	pages        pageGate
	lowerings    loweringProbes
	// releaseTruncateHold is set from prepareTruncate until that truncate arrives.
	releaseTruncateHold atomic.Pointer[func()]
	// sizeGeneration is a plaintext generation whose size the kernel has reached.
	sizeGeneration atomic.Uint64
	// zeroingGeneration is sizeGeneration at the start of the last SETATTR or FALLOCATE.
	zeroingGeneration atomic.Uint64
	isCorrectingSize  atomic.Bool
	seenChanges       changeHistory
	// isSharedMemory is set once the node has had a name with sharedMemorySuffix.
	isSharedMemory atomic.Bool
}

// nodeAttributes are those that the kernel was last given, usually within the current system call.
// They decide only what a new inode inherits, whether to clear the setuid bit, the entry "..", the
// reply to a truncate, and whether a fetched entry is outdated.
type nodeAttributes struct {
	mode    fs.FileMode
	gid     uint32
	parent  format.FileID
	encoded fuse.Attr
	// generation is the plaintext generation of encoded.Size.
	generation uint64
}

// recordAttributes fills out from info, which describes n.
func (n *node) recordAttributes(info namespace.Info, out *fuse.Attr) {
	*out = encodeAttributes(n.owner.applyTo(info))
	out.Ino = n.inodeNumber
	n.lastSeen.Store(&nodeAttributes{mode: info.Mode, gid: info.GID, parent: info.Parent, encoded: *out, generation: info.PlaintextGeneration})
	n.seenChanges.recordSize(out.Size)
	n.recordPermissions(getPermissions(out), info.ChangeIndex, info.AttributeVersion)
	n.changes.raiseIndex(info.ChangeIndex)
}

// nodeTable maps the kernel's node IDs to file IDs. The kernel's inode cache bounds its size.
type nodeTable struct {
	owner *Owner
	rootLocation
	// root stays in the table when the kernel forgets it.
	root *node

	mutex      sync.RWMutex
	byNodeID   map[uint64]*node
	byFileID   map[format.FileID]*node
	dentries   map[entryKey]*dentry
	lastNodeID uint64
}

// rootLocation is where a mount has the root of a volume.
type rootLocation struct {
	// rootNodeID is the volume's first node ID.
	rootNodeID, rootInodeNumber uint64
	// rootPath is relative to the mountpoint. It is empty or starts with a slash.
	rootPath string
}

// newNodeTable is for a volume at the mountpoint.
func newNodeTable(root namespace.Info, owner *Owner) *nodeTable {
	t := newNodeTableAt(rootLocation{rootNodeID: fuse.FUSE_ROOT_ID, rootInodeNumber: getInodeNumber(format.RootID)}, root, owner)
	t.byNodeID[secondRootID] = t.root
	return t
}

// newNodeTableAt returns a table with one reference to its root.
func newNodeTableAt(location rootLocation, root namespace.Info, owner *Owner) *nodeTable {
	t := &nodeTable{
		owner: owner, rootLocation: location, lastNodeID: location.rootNodeID - 1,
		byNodeID: map[uint64]*node{}, byFileID: map[format.FileID]*node{}, dentries: map[entryKey]*dentry{},
	}
	t.root = t.add(root, false, new(fuse.EntryOut))
	return t
}

// getInodeNumber differs from the function only for the root, whose file ID is the same in all volumes.
func (l *rootLocation) getInodeNumber(id format.FileID) uint64 {
	if id == format.RootID {
		return l.rootInodeNumber
	}
	return getInodeNumber(id)
}

// isEmpty reports whether the kernel has forgotten every node.
func (t *nodeTable) isEmpty() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.byNodeID) == 1 && t.root.lookupCount == 0
}

// get returns a node that a request names. The kernel forgets no node that a request uses.
func (t *nodeTable) get(nodeID uint64) *node {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byNodeID[nodeID]
}

// find returns the node of a file, or nil if the kernel does not know it.
func (t *nodeTable) find(id format.FileID) *node {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byFileID[id]
}

// listPrunableNodeIDs returns the newest nodes first, so children usually precede their parents. It leaves out probed
// nodes, because the kernel would prune the probes' directory with its last child.
func (t *nodeTable) listPrunableNodeIDs() (nodeIDs []uint64) {
	t.mutex.RLock()
	for nodeID, n := range t.byNodeID {
		if !n.wasProbed {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	t.mutex.RUnlock()
	slices.Sort(nodeIDs)
	slices.Reverse(nodeIDs)
	return nodeIDs
}

// add fills out with an entry, and counts the kernel's reference to its node.
func (t *nodeTable) add(info namespace.Info, isAlias bool, out *fuse.EntryOut) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := t.byFileID[info.ID]
	if n == nil || isAlias {
		t.lastNodeID++
		n = &node{id: info.ID, nodeID: t.lastNodeID, inodeNumber: t.getInodeNumber(info.ID), target: info.Target, owner: t.owner, isAlias: isAlias}
		t.byNodeID[n.nodeID] = n
		if !isAlias {
			t.byFileID[n.id] = n
		}
	}
	n.lookupCount++
	out.NodeId = n.nodeID
	n.recordAttributes(info, &out.Attr)
	return n
}

// detach makes the next entry for the file of n get a new node.
func (t *nodeTable) detach(n *node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byFileID[n.id] == n {
		delete(t.byFileID, n.id)
	}
}

// addReference is add with the last seen attributes of n. It reports false if the kernel has forgotten n.
func (t *nodeTable) addReference(n *node, out *fuse.EntryOut) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n.lookupCount == 0 {
		return false
	}
	n.lookupCount++
	n.wasProbed = true
	out.NodeId, out.Attr = n.nodeID, n.getProbeAttributes()
	return true
}

func (t *nodeTable) forget(nodeID, lookupCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := t.byNodeID[nodeID]
	if n == nil || nodeID == fuse.FUSE_ROOT_ID {
		return
	}
	if n.lookupCount -= lookupCount; n.lookupCount == 0 && n != t.root {
		delete(t.byNodeID, nodeID)
		if t.byFileID[n.id] == n {
			delete(t.byFileID, n.id)
		}
		for _, d := range n.dentries {
			delete(t.dentries, d.getKey())
		}
		n.dentries = nil
	}
}

// openHandle is an open file or directory.
type openHandle struct {
	fileID format.FileID
	// inodeNumber is st_ino, for a regular file.
	inodeNumber uint64
	// openerID is the thread that opened a file.
	openerID uint32
	openTime logicalTime
	// baseGeneration is the plaintext generation whose size the kernel had at the open, or at a later lock.
	baseGeneration atomic.Uint64
	offsets        offsetHistory
	// hasOverwrittenCall is set once a write has got errOverwritten, until the next lock.
	hasOverwrittenCall atomic.Bool
	splitWrites        splitWrites
	copyProgress       atomic.Pointer[copyProgress]
	// joinedReads maps a thread to the *joinedRead of its call in progress.
	joinedReads sync.Map
	// isReadWrite is set if mappingTable counts the handle.
	isReadWrite bool
	// isAppender is set if the file was opened for writing with O_APPEND.
	isAppender bool
	// isSynchronous is set for O_SYNC and O_DSYNC, which fcntl cannot change.
	isSynchronous bool

	closeAnnouncement closeAnnouncement

	hold *namespace.Handle
	// file is nil for a directory.
	file    *buffered.File
	listing listing
	// isMapped is set by the first READ into the page cache from a process that maps the file.
	isMapped atomic.Bool
	// mayStore is set once a READ may have been for a writable shared mapping.
	mayStore atomic.Bool
	// reportedFailure is the last mappedPages.failure that fsync has returned.
	reportedFailure atomic.Pointer[storeFailure]
}

// handleTable maps the kernel's file handles to openHandles. The zero value is empty.
type handleTable struct {
	handles sync.Map
	lastID  atomic.Uint64
}

func (t *handleTable) add(handle *openHandle) uint64 {
	id := t.lastID.Add(1)
	t.handles.Store(id, handle)
	return id
}

func (t *handleTable) get(id uint64) *openHandle {
	handle, _ := t.handles.Load(id)
	return handle.(*openHandle)
}

// hasAppender reports whether a file is open with O_APPEND, apart from ignored.
func (t *handleTable) hasAppender(id format.FileID, ignored *openHandle) bool {
	for _, value := range t.handles.Range {
		if handle := value.(*openHandle); handle.isAppender && handle.fileID == id && handle != ignored {
			return true
		}
	}
	return false
}

func (t *handleTable) release(id uint64) {
	if handle, ok := t.handles.LoadAndDelete(id); ok {
		handle.(*openHandle).hold.Close()
	}
}
