package mount

// A volume with snapshots shows them in the directory .snapshots of its root. That name never leads to a stored entry.
// The root does not list it, so that a copy of the volume does not copy every snapshot.
//
// A snapshot never changes, so its nodes need none of the coherence of fileSystem, and have a table of their own.

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// snapshotNodeBit and the root's node ID make that of .snapshots. The nodes below it have the following IDs.
	snapshotNodeBit = 1 << 62
	// snapshotCacheTimeout is how long the kernel reuses the entries and attributes within a snapshot.
	snapshotCacheTimeout = time.Minute
)

func isSnapshotNode(nodeID uint64) bool { return nodeID/snapshotNodeBit == 1 }

// snapshotHandler adds .snapshots to a file system. It must answer every request that can name such a node, except those of snapshotStatuses.
type snapshotHandler struct {
	probeHandler
	// directoryNodeID is the node of .snapshots, and also its inode number.
	directoryNodeID uint64

	mutex                sync.Mutex
	directoryLookupCount uint64
	byNodeID             map[uint64]*snapshotNode
	byKey                map[snapshotNodeKey]*snapshotNode
	nodeCount            uint64
}

type snapshotNodeKey struct {
	snapshotID uint64
	file       format.FileID
}

type snapshotNode struct {
	view                *vfs.Inodes
	info                namespace.Info
	nodeID, lookupCount uint64
}

func (n *snapshotNode) getKey() snapshotNodeKey {
	return snapshotNodeKey{n.view.GetSnapshotID(), n.info.ID}
}

// getInodeNumber differs between snapshots, or diff and cp would take two versions for the same file.
func (h *snapshotHandler) getInodeNumber(k snapshotNodeKey) uint64 {
	return (h.nodes.getInodeNumber(k.file) + k.snapshotID*0x9e3779b97f4a7c15) &^ (1 << 63)
}

func newSnapshotHandler(live probeHandler) *snapshotHandler {
	return &snapshotHandler{
		probeHandler: live, directoryNodeID: snapshotNodeBit + live.nodes.rootNodeID,
		byNodeID: map[uint64]*snapshotNode{}, byKey: map[snapshotNodeKey]*snapshotNode{},
	}
}

// getNode returns nil for .snapshots itself.
func (h *snapshotHandler) getNode(nodeID uint64) *snapshotNode {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.byNodeID[nodeID]
}

func (h *snapshotHandler) addNode(found *snapshotNode, out *fuse.EntryOut) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	n := h.byKey[found.getKey()]
	if n == nil {
		h.nodeCount++
		n, found.nodeID = found, h.directoryNodeID+h.nodeCount
		h.byKey[n.getKey()], h.byNodeID[n.nodeID] = n, n
	}
	n.lookupCount++
	out.NodeId, out.Attr = n.nodeID, h.describeNode(n)
	if n.info.CheckContents() == nil { // Otherwise stat must reach GetAttr, which fails.
		out.SetAttrTimeout(snapshotCacheTimeout)
	}
}

func (h *snapshotHandler) Forget(nodeID, lookupCount uint64) {
	if !isSnapshotNode(nodeID) {
		h.probeHandler.Forget(nodeID, lookupCount)
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if n := h.byNodeID[nodeID]; n != nil {
		if n.lookupCount -= lookupCount; n.lookupCount == 0 {
			delete(h.byNodeID, nodeID)
			delete(h.byKey, n.getKey())
		}
	} else {
		h.directoryLookupCount -= lookupCount
	}
}

// isForgotten reports whether the kernel has no node of the volume or its snapshots.
func (h *snapshotHandler) isForgotten() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.directoryLookupCount == 0 && len(h.byNodeID) == 0 && h.nodes.isEmpty()
}

func (h *snapshotHandler) describeNode(n *snapshotNode) fuse.Attr {
	if n == nil {
		return fuse.Attr{Ino: h.directoryNodeID, Mode: syscall.S_IFDIR | 0o555, Nlink: 1}
	}
	attributes := encodeAttributes(h.options.Owner.applyTo(n.info))
	attributes.Ino = h.getInodeNumber(n.getKey())
	return attributes
}

func (h *snapshotHandler) redirectToRoot(header *fuse.InHeader) *fuse.InHeader {
	redirected := *header
	redirected.NodeId = h.nodes.rootNodeID
	return &redirected
}

// handleNode is fileSystem.handle for a node of this table.
func (h *snapshotHandler) handleNode(interrupt <-chan struct{}, header *fuse.InHeader, handler func(context.Context, *snapshotNode) error) fuse.Status {
	return h.handle(interrupt, h.redirectToRoot(header), func(ctx context.Context, _ *node) error { return handler(ctx, h.getNode(header.NodeId)) })
}

func (h *snapshotHandler) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if !isSnapshotNode(header.NodeId) {
		if header.NodeId == h.nodes.rootNodeID && name == vfs.SnapshotsDirectoryName {
			return h.lookUpSnapshotsDirectory(interrupt, header, out)
		}
		return h.probeHandler.Lookup(interrupt, header, name, out)
	}
	return h.handleNode(interrupt, header, func(ctx context.Context, parent *snapshotNode) (err error) {
		child := &snapshotNode{}
		if parent != nil {
			child.view = parent.view
			child.info, err = parent.view.Lookup(ctx, parent.info.ID, name)
			out.SetEntryTimeout(snapshotCacheTimeout)
		} else if child.view, err = h.volume.OpenSnapshot(ctx, name); err == nil {
			child.info, err = child.view.Stat(ctx, format.RootID)
		}
		if err == nil {
			h.addNode(child, out)
		}
		return err
	})
}

func (h *snapshotHandler) lookUpSnapshotsDirectory(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.EntryOut) fuse.Status {
	return h.handleNode(interrupt, header, func(ctx context.Context, _ *snapshotNode) error {
		infos, err := h.volume.ListSnapshots(ctx)
		if err != nil || len(infos) == 0 {
			return cmp.Or(err, error(errcode.NotFound))
		}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.directoryLookupCount++
		*out = fuse.EntryOut{NodeId: h.directoryNodeID, Attr: h.describeNode(nil)}
		return nil
	})
}

func (h *snapshotHandler) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if !isSnapshotNode(in.NodeId) {
		return h.probeHandler.GetAttr(interrupt, in, out)
	}
	n := h.getNode(in.NodeId)
	if n != nil && n.info.CheckContents() != nil {
		return fuse.EIO
	}
	out.Attr = h.describeNode(n)
	out.SetTimeout(snapshotCacheTimeout)
	return fuse.OK
}

func (h *snapshotHandler) Readlink(interrupt <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	if !isSnapshotNode(header.NodeId) {
		return h.probeHandler.Readlink(interrupt, header)
	}
	return []byte(h.getNode(header.NodeId).info.Target), fuse.OK
}

// Open uses direct I/O because the page cache would stop at the length, and so show servers an empty edge block.
func (h *snapshotHandler) Open(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	switch {
	case !isSnapshotNode(in.NodeId):
		return h.probeHandler.Open(interrupt, in, out)
	case isOpenForWriting(in.Flags):
		return fuse.EROFS
	case h.getNode(in.NodeId).info.CheckContents() != nil:
		return fuse.EIO
	}
	n := h.getNode(in.NodeId)
	opened := &openHandle{fileID: n.info.ID, inodeNumber: h.getInodeNumber(n.getKey())}
	out.Fh, out.OpenFlags = h.handles.add(opened), fuse.FOPEN_DIRECT_IO
	return fuse.OK
}

func (h *snapshotHandler) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if !isSnapshotNode(in.NodeId) {
		return h.probeHandler.Read(interrupt, in, buffer)
	}
	var byteCount int
	status := h.handleNode(interrupt, &in.InHeader, func(ctx context.Context, n *snapshotNode) (err error) {
		if byteCount, err = n.view.ReadAt(ctx, n.info.ID, buffer[:in.Size], int64(in.Offset)); err != nil {
			return err
		}
		if in.ReadFlags&fuse.READ_LOCKOWNER == 0 {
			return nil
		}
		opened := h.handles.get(in.Fh)
		if byteCount > 0 {
			err = opened.checkRead(ctx, describeRead(opened, in), &h.ringOffsets, false)
		}
		if err != nil {
			return err
		}
		return h.cache.storeIntoMappings(ctx, opened, in, buffer[:byteCount])
	})
	if opened := h.handles.get(in.Fh); in.ReadFlags&fuse.READ_LOCKOWNER != 0 && (status != fuse.OK || byteCount < int(in.Size)) {
		opened.offsets.recordShortCall(h.lifetime, &h.ringOffsets, describeRead(opened, in))
	}
	if status != fuse.OK {
		return nil, status
	}
	return fuse.ReadResultData(buffer[:byteCount]), status
}

func (h *snapshotHandler) Lseek(interrupt <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if !isSnapshotNode(in.NodeId) {
		return h.probeHandler.Lseek(interrupt, in, out)
	}
	return h.handleNode(interrupt, &in.InHeader, func(ctx context.Context, n *snapshotNode) error { return seekFile(ctx, n.view, n.info.ID, in, out) })
}

func (h *snapshotHandler) GetXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (size uint32, status fuse.Status) {
	switch {
	case !isSnapshotNode(header.NodeId):
		return h.probeHandler.GetXAttr(interrupt, header, name, destination)
	case header.NodeId == h.directoryNodeID || !strings.HasPrefix(name, userNamespace):
		return 0, fuse.ENOTSUP
	}
	status = h.handleNode(interrupt, header, func(ctx context.Context, n *snapshotNode) (err error) {
		size, err = copyXAttr(ctx, n.view, n.info.ID, name, destination)
		return err
	})
	return size, status
}

func (h *snapshotHandler) ListXAttr(interrupt <-chan struct{}, header *fuse.InHeader, destination []byte) (size uint32, status fuse.Status) {
	if !isSnapshotNode(header.NodeId) {
		return h.probeHandler.ListXAttr(interrupt, header, destination)
	}
	status = h.handleNode(interrupt, header, func(ctx context.Context, n *snapshotNode) (err error) {
		if n != nil {
			size, err = copyXAttrNames(ctx, n.view, n.info.ID, destination)
		}
		return err
	})
	return size, status
}

// ReadDir keeps no state between requests. The position of a snapshot is its ID.
func (h *snapshotHandler) ReadDir(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if !isSnapshotNode(in.NodeId) {
		return h.probeHandler.ReadDir(interrupt, in, out)
	}
	return h.handleNode(interrupt, &in.InHeader, func(ctx context.Context, n *snapshotNode) (err error) {
		var entries []fuse.DirEntry
		if n == nil {
			entries, err = h.listSnapshots(ctx)
		} else {
			entries, err = h.listPage(ctx, n, in.Offset)
		}
		for _, entry := range entries {
			if entry.Off > in.Offset && !out.AddDirEntry(entry) {
				break
			}
		}
		return err
	})
}

func listDotEntries(inodeNumber, parentNumber uint64) []fuse.DirEntry {
	return []fuse.DirEntry{{Name: ".", Ino: inodeNumber, Mode: syscall.S_IFDIR, Off: 1}, {Name: "..", Ino: parentNumber, Mode: syscall.S_IFDIR, Off: dotCount}}
}

func (h *snapshotHandler) listSnapshots(ctx context.Context) ([]fuse.DirEntry, error) {
	infos, err := h.volume.ListSnapshots(ctx)
	entries := listDotEntries(h.directoryNodeID, h.nodes.rootInodeNumber)
	for _, info := range infos {
		entries = append(entries, fuse.DirEntry{Name: info.Name, Ino: h.getInodeNumber(snapshotNodeKey{info.Id, format.RootID}), Mode: syscall.S_IFDIR, Off: dotCount + info.Id})
	}
	return entries, err
}

// listPage returns the dot entries, and the first page from offset on that is not empty.
func (h *snapshotHandler) listPage(ctx context.Context, n *snapshotNode, offset uint64) ([]fuse.DirEntry, error) {
	id, parentNumber := n.view.GetSnapshotID(), h.directoryNodeID
	if n.info.ID != format.RootID {
		parentNumber = h.getInodeNumber(snapshotNodeKey{id, n.info.Parent})
	}
	entries := listDotEntries(h.getInodeNumber(n.getKey()), parentNumber)
	for cursor := namespace.NewDirectoryCursor(max(offset, dotCount) - dotCount); cursor != nil && len(entries) == dotCount; {
		page, next, err := n.view.ReadDirectoryWithPositions(ctx, n.info.ID, cursor)
		if err != nil {
			return nil, err
		}
		for _, entry := range page {
			entries = append(entries, fuse.DirEntry{
				Name: entry.Name, Ino: h.getInodeNumber(snapshotNodeKey{id, entry.Info.ID}), Mode: encodeMode(entry.Info.Mode), Off: dotCount + entry.Position + 1,
			})
		}
		cursor = next
	}
	return entries, nil
}
