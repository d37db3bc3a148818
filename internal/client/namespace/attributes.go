package namespace

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// permissionBits are the bits of a mode that SetAttributes changes.
const permissionBits = fs.ModePerm | fs.ModeSetuid | fs.ModeSetgid | fs.ModeSticky

// Info describes an inode.
type Info struct {
	ID format.FileID
	// StoredName is set by ResolveFrom if the entry's spelling differs from the requested one.
	StoredName string
	// Parent is the parent of a directory. The root is its own parent.
	Parent format.FileID
	// Mode includes the type bits.
	Mode     fs.FileMode
	UID, GID uint32
	// LinkCount is 0 once the inode is unlinked. For a directory it is 2 plus its subdirectories.
	LinkCount uint32
	// Size is the length of a regular file or of a symbolic link's target, and 0 otherwise.
	Size int64
	// Generation increases with every change to a file's contents or a directory's entries.
	Generation uint64
	// PlaintextGeneration is the last generation that did more than reseal the contents.
	PlaintextGeneration uint64
	BlockCount          uint64
	StoredBlockCount    uint64
	// ChangeIndex increases with every change to the inode, apart from a file's contents. For a directory,
	// that includes its entries and the attributes that are set on its subdirectories.
	ChangeIndex uint64
	// AttributeVersion increases with every change to the mode, owner or times, even within one ChangeIndex.
	AttributeVersion uint64
	// AccessTime is the creation time unless it was set. Reads do not change it.
	AccessTime time.Time
	ModifyTime time.Time
	ChangeTime time.Time
	// ExplicitModifyTime is the last ModifyTime that was set, even if the contents have changed since. It can be zero.
	ExplicitModifyTime time.Time
	// BirthTime is the creation time unless it was set.
	BirthTime time.Time
	// These are for package winfs. DOSChangeTime is zero unless it was set since the last change of contents or attributes.
	DOSAttributes uint32
	DOSChangeTime time.Time
	// Target is the target of a symbolic link.
	Target string
	// Device is the number of a device file.
	Device uint64
	// areContentsLost marks a regular file of which only the inode exists, as after a forced rejoin.
	areContentsLost bool
}

// CheckContents fails with DataMissing for a file whose contents are lost. Its size and generations are then meaningless.
func (info Info) CheckContents() error {
	if info.areContentsLost {
		return newLostContentsError(info.ID)
	}
	return nil
}

func newLostContentsError(id format.FileID) error {
	return errcode.New(errcode.DataMissing, "the contents of inode %s are lost or incomplete; save what remains with 'blindfs cat --incomplete', and remove or replace the file", id)
}

// AttributeChange lists attributes to set. A nil field is left unchanged.
type AttributeChange struct {
	// Mode's type bits are ignored.
	Mode       *fs.FileMode
	UID, GID   *uint32
	AccessTime *time.Time
	// ModifyTime holds until the contents change.
	ModifyTime    *time.Time
	BirthTime     *time.Time
	DOSAttributes *uint32
	DOSChangeTime *time.Time
	// The remaining fields change some bits of what the inode has when the change applies. IsReadOnly is as in ApplyReadOnly.
	IsReadOnly           *bool
	ClearedDOSAttributes uint32
	clearsSetID          bool
}

// isRelative reports whether the result of change depends on the attributes that it replaces.
func (change AttributeChange) isRelative() bool {
	return change.IsReadOnly != nil || change.ClearedDOSAttributes != 0 || change.clearsSetID
}

// ApplyReadOnly returns mode with the read-only attribute of Windows, which is the lack of the owner's write permission.
func ApplyReadOnly(mode fs.FileMode, isReadOnly bool) fs.FileMode {
	switch {
	case !isReadOnly:
		return mode | 0o200
	case mode&0o200 != 0:
		return mode &^ 0o222
	}
	return mode
}

func getInodeType(mode fs.FileMode) wire.Inode_Type {
	switch {
	case mode.IsRegular():
		return wire.Inode_FILE
	case mode.IsDir():
		return wire.Inode_DIRECTORY
	default:
		return wire.Inode_SPECIAL
	}
}

func encodeTime(t time.Time) *wire.InodeAttributes_Time {
	return &wire.InodeAttributes_Time{UnixSeconds: t.Unix(), Nanoseconds: uint32(t.Nanosecond())}
}

func decodeTime(t *wire.InodeAttributes_Time) time.Time {
	return time.Unix(t.UnixSeconds, int64(t.Nanoseconds))
}

// openedInode is an InodeView whose attributes have been authenticated.
type openedInode struct {
	id         format.FileID
	view       *wire.InodeView
	attributes *wire.InodeAttributes
}

// openInode authenticates the attributes of view, and with them its type, as those of inode id.
func (t *Tree) openInode(ctx context.Context, id format.FileID, view *wire.InodeView) (openedInode, error) {
	opened := openedInode{id, view, &wire.InodeAttributes{}}
	if sealed := view.GetInode().GetAttributes(); sealed == nil && id == format.RootID {
		// The IDs are -1 on Windows.
		opened.attributes = &wire.InodeAttributes{Mode: uint32(fs.ModeDir | 0o755), Uid: uint32(max(os.Getuid(), 0)), Gid: uint32(max(os.Getgid(), 0))}
	} else if err := t.openVersioned(ctx, id, seal.PurposeAttributes, sealed, opened.attributes); err != nil {
		return openedInode{}, err
	}
	if expected := getInodeType(fs.FileMode(opened.attributes.Mode)); view.GetInode().GetType() != expected {
		return openedInode{}, errcode.New(errcode.Corrupt, "inode %s has type %s, but its attributes are of type %s", id, view.GetInode().GetType(), expected)
	}
	return opened, nil
}

// openContents returns what stands for the contents of an inode of any type.
func (t *Tree) openContents(ctx context.Context, opened openedInode) (content.Info, error) {
	switch {
	case opened.view.Inode.Type != wire.Inode_FILE:
		return opened.describeAsContents(), nil
	case opened.view.State == nil:
		return content.Info{}, newLostContentsError(opened.id)
	}
	return t.contents.OpenState(ctx, opened.id, opened.view.State)
}

// describeAsContents is openContents for an inode that is not a regular file.
func (o openedInode) describeAsContents() content.Info {
	return content.Info{Size: int64(len(o.attributes.Target)), Generation: o.view.Inode.Generation, CommitTime: time.Unix(0, o.view.Inode.ModifyTimeNs)}
}

// openInfo authenticates a view that a read has returned, and asks for read leases on it.
func (t *Tree) openInfo(ctx context.Context, id format.FileID, view *wire.InodeView) (Info, error) {
	opened, err := t.openInode(ctx, id, view)
	if err != nil {
		return Info{}, err
	}
	contents, err := t.openContents(ctx, opened)
	if err != nil {
		return Info{}, err
	}
	t.leaseInode(opened)
	return opened.buildInfo(contents), nil
}

// openChildInfo is openInfo for the child of an entry. It accepts a file whose contents are lost, so that its directory
// can be listed and its name removed. The size is then 1, so that no reader takes the file for empty without a request.
func (t *Tree) openChildInfo(ctx context.Context, id format.FileID, view *wire.InodeView) (Info, error) {
	if view.GetInode().GetType() != wire.Inode_FILE || view.GetState() != nil {
		return t.openInfo(ctx, id, view)
	}
	opened, err := t.openInode(ctx, id, view)
	if err != nil {
		return Info{}, err
	}
	info := opened.buildInfo(content.Info{Size: 1, CommitTime: time.Unix(0, view.Inode.CreateTimeNs)})
	info.areContentsLost = true
	return info, nil
}

// openChangedInfo authenticates the reply to a mutation that has applied. If the reply was delayed
// until the file was reclaimed, the Info describes no contents.
func (t *Tree) openChangedInfo(ctx context.Context, id format.FileID, view *wire.InodeView) (Info, error) {
	opened, err := t.openInode(ctx, id, view)
	var contents content.Info
	if err == nil && (view.Inode.Type != wire.Inode_FILE || view.State != nil) {
		contents, err = t.openContents(ctx, opened)
	} else if err == nil { // An outcome that the shard has recorded has no state either.
		contents, err = t.contents.StatContent(ctx, id)
		if errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.NotFound) || errcode.IsDamage(err) {
			err = nil
		} else if err != nil {
			err = errcode.NewOutcomeUnknown(err) // Any other code would say that the mutation has not applied.
		}
	}
	if err != nil {
		return Info{}, err
	}
	return opened.buildInfo(contents), nil
}

func (o openedInode) buildInfo(contents content.Info) Info {
	inode, attributes := o.view.Inode, o.attributes
	info := Info{
		ID:                  o.id,
		Mode:                fs.FileMode(attributes.Mode),
		UID:                 attributes.Uid,
		GID:                 attributes.Gid,
		LinkCount:           inode.LinkCount,
		Size:                contents.Size,
		Generation:          contents.Generation,
		PlaintextGeneration: contents.GetPlaintextGeneration(),
		BlockCount:          contents.BlockCount,
		StoredBlockCount:    contents.StoredBlockCount,
		ChangeIndex:         inode.ChangeIndex,
		AttributeVersion:    inode.Attributes.GetVersion(),
		AccessTime:          time.Unix(0, inode.CreateTimeNs),
		ModifyTime:          contents.CommitTime,
		ChangeTime:          time.Unix(0, inode.ChangeTimeNs),
		BirthTime:           time.Unix(0, inode.CreateTimeNs),
		DOSAttributes:       attributes.DosAttributes,
		Target:              string(attributes.Target),
		Device:              attributes.Device,
	}
	if inode.Type == wire.Inode_DIRECTORY && inode.LinkCount > 0 {
		copy(info.Parent[:], inode.Parent)
		info.LinkCount = 2 + inode.SubdirectoryCount
	}
	if inode.Type == wire.Inode_FILE && contents.GetPlaintextGeneration() == 1 {
		info.ModifyTime = time.Unix(0, inode.CreateTimeNs) // The contents may be those of a spare file.
	}
	if contents.CommitTime.After(info.ChangeTime) {
		info.ChangeTime = contents.CommitTime
	}
	if attributes.BirthTime != nil {
		info.BirthTime = decodeTime(attributes.BirthTime)
	}
	if attributes.DosChangeTime != nil && contents.Generation-attributes.DosChangeGeneration <= contents.ResealCount {
		info.DOSChangeTime = decodeTime(attributes.DosChangeTime)
	}
	if attributes.AccessTime != nil {
		info.AccessTime = decodeTime(attributes.AccessTime)
	}
	if attributes.ModifyTime != nil {
		info.ExplicitModifyTime = decodeTime(attributes.ModifyTime)
		if contents.Generation-attributes.ModifyGeneration <= contents.ResealCount {
			info.ModifyTime = info.ExplicitModifyTime
		}
	}
	return info
}

// SetAttributes atomically changes attributes of an inode.
func (t *Tree) SetAttributes(ctx context.Context, id format.FileID, change AttributeChange) (Info, error) {
	var reply *wire.InodeView
	var start *inodeVersion // of the first read
	err := t.retryInodeChange(ctx, id, func(ctx context.Context) error {
		view, isCurrent, err := t.predictInode(ctx, id, change.ModifyTime != nil || change.DOSChangeTime != nil || start != nil)
		if err != nil {
			return err
		}
		opened, err := t.openInode(ctx, id, view)
		if err != nil {
			return err
		}
		if start != nil && !change.isRelative() && change.isOverwrittenIn(opened, *start) {
			reply = view
			return nil
		}
		if start == nil && isCurrent {
			start = new(opened.getVersion())
		}
		previousMode := opened.attributes.Mode
		change.applyTo(opened)
		reply, err = t.replaceVersioned(ctx, id, seal.PurposeAttributes, view.Inode.Attributes, opened.attributes, replacementOptions{keepsMode: opened.attributes.Mode == previousMode})
		return err
	})
	if err != nil {
		return Info{}, err
	}
	t.recentInodes.Add(id, reply.Inode)
	return t.openChangedInfo(ctx, id, reply)
}

// predictInode returns an inode as it is, or as it was last seen. The compare-and-swap does not check
// the state of the contents, so the inode is current if needsState is set.
func (t *Tree) predictInode(ctx context.Context, id format.FileID, needsState bool) (view *wire.InodeView, isCurrent bool, err error) {
	if inode, ok := t.recentInodes.Peek(id); ok && !needsState {
		t.recentInodes.Remove(id)
		return &wire.InodeView{File: id[:], Inode: inode}, false, nil
	}
	view, err = t.fetchInode(ctx, &wire.GetInodeRequest{File: id[:], OmitState: !needsState})
	return view, true, err
}

func (change AttributeChange) applyTo(opened openedInode) {
	attributes, version := opened.attributes, opened.getVersion()
	attributes.ChangeVersion, attributes.ChangedFields = version.attributeVersion+1, change.getFieldMask()
	if change.Mode != nil {
		attributes.Mode = uint32(fs.FileMode(attributes.Mode).Type() | *change.Mode&permissionBits)
	}
	if change.IsReadOnly != nil {
		attributes.Mode = uint32(ApplyReadOnly(fs.FileMode(attributes.Mode), *change.IsReadOnly))
	}
	if change.clearsSetID {
		attributes.Mode = uint32(RemoveSetID(fs.FileMode(attributes.Mode)))
	}
	if change.UID != nil {
		attributes.Uid = *change.UID
	}
	if change.GID != nil {
		attributes.Gid = *change.GID
	}
	if change.BirthTime != nil {
		attributes.BirthTime = encodeTime(*change.BirthTime)
	}
	if change.DOSAttributes != nil {
		attributes.DosAttributes = *change.DOSAttributes
	}
	attributes.DosAttributes &^= change.ClearedDOSAttributes
	if attributes.DosChangeTime, attributes.DosChangeGeneration = nil, 0; change.DOSChangeTime != nil {
		attributes.DosChangeTime, attributes.DosChangeGeneration = encodeTime(*change.DOSChangeTime), version.generation
	}
	if change.AccessTime != nil {
		attributes.AccessTime = encodeTime(*change.AccessTime)
	}
	if change.ModifyTime != nil {
		// A write that commits after this generation was read is ordered after the change.
		attributes.ModifyTime, attributes.ModifyGeneration = encodeTime(*change.ModifyTime), version.generation
	}
}

// retryOnConflict repeats a read followed by a compare-and-swap. Each conflict means that another
// client has made progress. Within ChangeIf, a conflict is final, because a failed condition fails again.
// Within ChangeWithin, it is final only once the ancestry has changed.
func (t *Tree) retryOnConflict(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := t.volume.Client.WithTimeout(ctx)
	defer cancel()
	set := t.conditions
	mayRetry := len(set.conditions) == 0 || set.isAncestry && len(set.ancestors) == 0
	for {
		if err := attempt(ctx); !errors.Is(err, errcode.Conflict) || !mayRetry {
			return err
		}
		if err := t.checkAncestry(ctx, set.conditions); err != nil {
			return err
		}
	}
}
