package winfs

import (
	"cmp"
	"context"
	"io/fs"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Attributes are FILE_ATTRIBUTE bits ([MS-FSCC] 2.6).
type Attributes uint32

// The attributes. ReadOnly of a regular file is the absence of its owner's write permission, so it also binds mounts.
const (
	ReadOnly          Attributes = 0x0001
	Hidden            Attributes = 0x0002
	System            Attributes = 0x0004
	Directory         Attributes = 0x0010
	Archive           Attributes = 0x0020
	Normal            Attributes = 0x0080
	Temporary         Attributes = 0x0100
	Offline           Attributes = 0x1000
	NotContentIndexed Attributes = 0x2000

	settableAttributes = ReadOnly | Hidden | System | Archive | Temporary | Offline | NotContentIndexed
	// invalidAttributes are those of a volume label and a device.
	invalidAttributes Attributes = 0x0048
)

// Times are the times of a file.
type Times struct{ Creation, Access, Write, Change time.Time }

// Info describes a file, a directory or a named stream.
type Info struct {
	// ID is the same on every client, for as long as the file exists.
	ID uint64
	Times
	Size, AllocationSize int64
	Attributes           Attributes
	LinkCount            uint32
	IsDeletePending      bool
}

// getDefaultAttributes returns the attributes of an inode whose DOSAttributes are 0.
func getDefaultAttributes(mode fs.FileMode) Attributes {
	if mode.IsDir() {
		return Directory
	}
	return Archive
}

func getAttributes(info namespace.Info) Attributes {
	attributes := getDefaultAttributes(info.Mode) ^ Attributes(info.DOSAttributes)&settableAttributes
	if info.Mode.IsRegular() && info.Mode&0o200 == 0 {
		attributes |= ReadOnly
	}
	return cmp.Or(attributes, Normal)
}

// newAttributeChange returns the change that gives attributes to an inode with mode.
func newAttributeChange(mode fs.FileMode, attributes Attributes) (change namespace.AttributeChange) {
	if mode.IsRegular() {
		if isReadOnly := attributes&ReadOnly != 0; namespace.ApplyReadOnly(mode, isReadOnly) != mode {
			change.IsReadOnly = &isReadOnly
		}
		attributes &^= ReadOnly
	}
	change.DOSAttributes = new(uint32((attributes ^ getDefaultAttributes(mode)) & settableAttributes))
	return change
}

func getAllocationSize(size int64) int64 {
	return (size + format.BlockSize - 1) / format.BlockSize * format.BlockSize
}

// hashFileID includes the volume, because all roots have the same ID.
func hashFileID(volumeName string, id format.FileID) uint64 {
	return xxhash.Sum64(append(id[:], volumeName...))
}

func (v *volume) newInfo(inode namespace.Info) Info {
	info := Info{ID: hashFileID(v.name, inode.ID), Attributes: getAttributes(inode), LinkCount: inode.LinkCount}
	info.Times = Times{inode.BirthTime, inode.AccessTime, inode.ModifyTime, cmp.Or(inode.DOSChangeTime, inode.ChangeTime)}
	if inode.Mode.IsRegular() {
		info.Size, info.AllocationSize = inode.Size, getAllocationSize(inode.Size)
	} else if inode.Mode.IsDir() {
		info.LinkCount = min(inode.LinkCount, 1)
	}
	return info
}

// describe returns the Info of a handle whose file has inode.
func (h *Handle) describe(ctx context.Context, inode namespace.Info) (info Info, err error) {
	if stream, isStream := h.contents.(streamContents); isStream {
		info, err = stream.describeStream(ctx, inode)
	} else {
		info = h.node.volume.newInfo(inode)
	}
	if fixed := h.fixedWriteTime.Load(); fixed != nil && fixed.Equal(inode.ExplicitModifyTime) && h.hasWrittenSinceFixedTime.Load() {
		info.Write = *fixed
	}
	if info.IsDeletePending = h.node.isDeletePending() || info.LinkCount == 0; info.IsDeletePending && h.streamName == "" {
		info.LinkCount = max(info.LinkCount, 1) - 1
	}
	return info, err
}

func (h *Handle) fetchInfo(ctx context.Context, n *node) (Info, error) {
	if h.isVolumeList() {
		return h.share.describeRoot(""), nil
	}
	inode, err := n.inodes.Stat(ctx, n.id)
	if err != nil {
		return Info{}, err
	}
	return h.describe(ctx, inode)
}

// Stat describes the handle's file or stream as it is now.
func (h *Handle) Stat(ctx context.Context) (info Info, err error) {
	err = h.use(ctx, sharedGate, 0, func(n *node) (err error) {
		info, err = h.fetchInfo(ctx, n)
		return err
	})
	return info, err
}

// GetPath returns the path of the handle within its share, as it is stored. It follows other clients' renames as of the last UpdatePath.
func (h *Handle) GetPath() string {
	names := h.getLink().names
	if h.share.hasVolumeList() && !h.isVolumeList() {
		names = append([]string{h.node.volume.directoryName}, names...)
	}
	if h.streamName != "" {
		return formatPath(names) + ":" + h.streamName
	}
	return formatPath(names)
}

// SetBasicInfo atomically sets the times and attributes that are not zero. The change time of POSIX is not affected.
func (h *Handle) SetBasicInfo(ctx context.Context, times Times, attributes Attributes) error {
	return h.use(ctx, sharedGate, WriteAttributes, func(n *node) error {
		var change namespace.AttributeChange
		var filter ChangeFilter
		if attributes != 0 {
			inode, err := n.inodes.Stat(ctx, n.id)
			if err != nil {
				return err
			}
			if attributes&Directory != 0 && !inode.Mode.IsDir() || attributes&Temporary != 0 && inode.Mode.IsDir() {
				return ntstatus.InvalidParameter
			}
			if h.lacksArchive.Store(false); (attributes^getAttributes(inode))&settableAttributes != 0 {
				change, filter = newAttributeChange(inode.Mode, attributes), ChangeAttributes
			}
		}
		if !times.Creation.IsZero() {
			change.BirthTime, filter = &times.Creation, filter|ChangeCreation
		}
		if !times.Access.IsZero() {
			change.AccessTime, filter = &times.Access, filter|ChangeLastAccess
		}
		if !times.Write.IsZero() {
			change.ModifyTime, filter = &times.Write, filter|ChangeLastWrite
		}
		if !times.Change.IsZero() {
			change.DOSChangeTime = &times.Change
		}
		if change == (namespace.AttributeChange{}) {
			return nil
		}
		if _, err := n.inodes.SetAttributes(ctx, n.id, change); err != nil {
			return err
		}
		if change.ModifyTime != nil {
			h.fixedWriteTime.Store(change.ModifyTime)
			h.hasWrittenSinceFixedTime.Store(false)
		}
		n.volume.reportChange(h.getLink(), Modified, filter)
		return nil
	})
}

// setArchive precedes each change of the contents.
func (h *Handle) setArchive(ctx context.Context, n *node) error {
	if !h.lacksArchive.Load() {
		return nil
	}
	// The stored attributes are the differences from getDefaultAttributes.
	_, err := n.inodes.SetAttributes(ctx, n.id, namespace.AttributeChange{ClearedDOSAttributes: uint32(Archive)})
	if err == nil {
		h.lacksArchive.Store(false)
	}
	return err
}

// restoreWriteTime sets the handle's fixed write time again if its writes have followed it, and no other time has been set.
func (h *Handle) restoreWriteTime(ctx context.Context, n *node) error {
	fixed := h.fixedWriteTime.Load()
	if fixed == nil || !h.hasWrittenSinceFixedTime.Load() {
		return nil
	}
	inode, err := n.inodes.Stat(ctx, n.id)
	if err == nil && fixed.Equal(inode.ExplicitModifyTime) {
		_, err = n.inodes.SetAttributes(ctx, n.id, namespace.AttributeChange{ModifyTime: fixed})
	}
	return err
}

// GetCapacity returns the space of the handle's volume, in blocks of format.BlockSize.
func (h *Handle) GetCapacity(ctx context.Context) (vfs.BlockCapacity, error) {
	if h.isVolumeList() {
		return h.share.set.GetCapacity(ctx)
	}
	return h.node.inodes.GetCapacity(ctx)
}
