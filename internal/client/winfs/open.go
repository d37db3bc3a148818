package winfs

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// OpenRequest has the parameters of an open ([MS-FSA] 2.1.5.1).
type OpenRequest struct {
	// Path is relative to the share, with Separator between its names.
	Path        string
	Access      Access
	ShareMode   ShareMode
	Disposition Disposition
	Options     Options
	// Attributes are given to a file that the open creates or overwrites.
	Attributes Attributes
	// SnapshotTime, unless zero, selects a snapshot.
	SnapshotTime time.Time
}

// OpenResult describes a successful open.
type OpenResult struct {
	Handle *Handle
	Action Action
	Info   Info
	// MaximalAccess is what MaximumAllowed stands for.
	MaximalAccess Access
}

// errNameChanged restarts an open whose entry another call has changed since the lookup.
var errNameChanged = errors.New("the entry changed during the open")

func (r OpenRequest) validate() error {
	isDirectory := r.Options&DirectoryFile != 0
	switch {
	case r.Disposition > OverwriteIf, r.ShareMode > ShareAll, r.Options&reservedOptions != 0, r.Attributes&invalidAttributes != 0:
		return ntstatus.InvalidParameter
	case r.Options&unsupportedOptions != 0:
		return ntstatus.NotSupported
	case isDirectory && (r.Options&NonDirectoryFile != 0 || r.Disposition.truncates() || r.Attributes&Temporary != 0):
		return ntstatus.InvalidParameter
	case r.Access == 0, r.Access&reservedAccess != 0, r.Options&DeleteOnClose != 0 && r.Access.expand(AllAccess)&Delete == 0:
		return ntstatus.AccessDenied
	case r.Access&SystemSecurity != 0:
		return ntstatus.PrivilegeNotHeld
	}
	return nil
}

// opening is one attempt of an open.
type opening struct {
	OpenRequest
	volume     *volume
	streamName string
	target     location
	OpenResult
}

func (v *volume) open(ctx context.Context, share *Share, path parsedPath, request OpenRequest) (OpenResult, error) {
	maximalAccess, err := v.getMaximalAccess(ctx)
	if err != nil {
		return OpenResult{}, err
	}
	for {
		o := &opening{OpenRequest: request, volume: v, streamName: path.streamName}
		o.Handle, o.Action, o.MaximalAccess = &Handle{share: share, streamName: path.streamName, options: request.Options}, Opened, maximalAccess
		if err = o.openPath(ctx, path.names); err == nil {
			return o.OpenResult, nil
		}
		if !errors.Is(err, errNameChanged) {
			return OpenResult{}, err
		}
	}
}

func (o *opening) openPath(ctx context.Context, names []string) (err error) {
	lockCount := o.volume.ancestorLockCount.Load()
	if o.target, err = o.volume.resolve(ctx, names); err == nil && (o.target.exists || o.Disposition.allowsCreation()) {
		o.target, o.Handle.ancestors, err = o.volume.lockAncestors(ctx, names, o.target, lockCount)
	}
	switch {
	case err != nil:
	case o.target.exists:
		err = o.openExisting(ctx)
	default:
		err = o.createEntry(ctx)
	}
	if err != nil {
		_ = o.volume.releaseAncestors(ctx, o.Handle.ancestors) // The open has failed already.
	}
	return err
}

// checkWritable fails if the volume is a snapshot, or the member a reader.
func (o *opening) checkWritable() error {
	switch {
	case o.volume.isSnapshot():
		return ntstatus.MediaWriteProtected
	case o.MaximalAccess&WriteAttributes == 0:
		return ntstatus.AccessDenied
	}
	return nil
}

// grantAccess sets the rights and claims of a handle on a file that existed with attributes.
func (o *opening) grantAccess(attributes Attributes) error {
	isReadOnlyFile := attributes&(ReadOnly|Directory) == ReadOnly
	if isReadOnlyFile {
		o.MaximalAccess &^= writeAccess
	}
	o.Handle.access = o.Access.expand(o.MaximalAccess)
	needed := o.Handle.access
	if o.Disposition.truncates() {
		needed |= WriteData
	}
	if needed&^o.MaximalAccess != 0 {
		return cmp.Or(o.checkWritable(), error(ntstatus.AccessDenied))
	}
	if o.Options&DeleteOnClose != 0 && (attributes&ReadOnly != 0 || o.Handle.access&Delete == 0) {
		return ntstatus.CannotDelete
	}
	o.Handle.claims = newClaims(needed, o.ShareMode)
	return nil
}

func (o *opening) checkExistingType() error {
	info := o.target.info
	attributes, isDirectory := getAttributes(info), info.Mode.IsDir() && o.streamName == ""
	switch {
	case o.streamName == "" && o.Disposition == Create:
		return ntstatus.ObjectNameCollision
	case isDirectory && o.Options&NonDirectoryFile != 0:
		return ntstatus.FileIsADirectory
	case !isDirectory && o.Options&DirectoryFile != 0:
		return ntstatus.NotADirectory
	case isDirectory && o.Disposition.truncates():
		return ntstatus.InvalidParameter
	case isDirectory && o.target.isRoot() && o.Options&DeleteOnClose != 0:
		return ntstatus.CannotDelete
	case o.streamName == "" && o.Disposition.truncates() && o.Disposition != Supersede && attributes&^o.Attributes&(Hidden|System) != 0:
		return ntstatus.AccessDenied
	case !info.Mode.IsDir() && !info.Mode.IsRegular():
		// A symbolic link or special file can only be described, renamed and deleted.
		if o.MaximalAccess &^= readAccess | writeAccess; o.streamName != "" {
			return ntstatus.NotSupported
		}
	}
	return nil
}

func (o *opening) openExisting(ctx context.Context) error {
	if err := cmp.Or(o.checkExistingType(), o.grantAccess(getAttributes(o.target.info))); err != nil {
		return err
	}
	return o.admitHandle(ctx, func(n *node) error {
		// The file may have changed, or lost its name, until the claims excluded that.
		if o.Handle.claims != (claims{}) && n.isPublished && !o.target.isRoot() {
			info, err := n.lookUpOwnEntry(ctx, o.target.link)
			if errors.Is(err, ntstatus.FileRenamed) {
				return errNameChanged
			} else if err != nil {
				return err
			}
			o.target.info = info
		}
		if o.streamName != "" {
			return o.openStream(ctx, n)
		}
		if err := o.openContents(ctx, n); err != nil || !o.Disposition.truncates() {
			return err
		}
		return o.overwriteFile(ctx, n)
	})
}

// admitHandle acquires the claims of the handle, and adds it to its node unless prepare fails.
func (o *opening) admitHandle(ctx context.Context, prepare func(*node) error) error {
	if o.streamName != "" {
		base := opening{volume: o.volume, target: o.target}
		base.Handle = &Handle{share: o.Handle.share, claims: claims{used: openStreamBit, denied: o.Handle.claims.denied & ShareDelete}}
		if err := base.admitHandle(ctx, func(*node) error { return nil }); err != nil {
			return err
		}
		o.Handle.baseHandle = base.Handle
	}
	h, n := o.Handle, o.volume.acquireNode(o.target.info, o.streamName)
	h.node, h.link, h.hold = n, o.target.link, n.inodes.Open(n.id)
	if h.isDirectory = o.target.info.Mode.IsDir() && o.streamName == ""; h.isDirectory {
		h.listing = newListing()
	}
	h.foundLink, h.lookupChangeIndex = o.target.link, o.target.info.ChangeIndex
	err := n.passGate(ctx, exclusiveGate, func() (err error) {
		if err = n.acquireClaims(ctx, h.claims); err == nil {
			err = prepare(n)
		}
		if err == nil {
			o.Info, err = h.describe(ctx, o.target.info)
		}
		if err != nil {
			return cmp.Or(n.publishClaims(ctx), err)
		}
		h.lacksArchive.Store(o.Info.Attributes&(Archive|Directory) == 0)
		n.addHandle(h)
		return nil
	})
	if err != nil {
		_ = h.releaseResources(ctx) // The open has failed already.
	}
	return err
}

// openContents opens a regular file's contents, if the handle has access to them.
func (o *opening) openContents(ctx context.Context, n *node) error {
	used, flag := o.Handle.claims.used, os.O_RDONLY
	if !o.target.info.Mode.IsRegular() || used&(ShareRead|ShareWrite) == 0 {
		return nil
	}
	if used&ShareWrite != 0 {
		flag = os.O_RDWR
	}
	file, err := n.inodes.OpenInode(ctx, o.target.info, formatPath(o.target.names), flag)
	if err == nil {
		o.Handle.contents = fileContents{file}
	}
	return err
}

// overwriteFile adds a version of the file to the trash, empties it, and replaces its attributes and streams.
func (o *opening) overwriteFile(ctx context.Context, n *node) error {
	if o.Action = Overwritten; o.Disposition == Supersede {
		o.Action = Superseded
	}
	version, err := o.volume.inodes.AddTrashVersion(ctx, o.target.getParent(), o.target.getName(), n.id)
	if err == nil {
		o.Handle.overwriteTime = time.Now()
		err = o.Handle.contents.(fileContents).file.WithContext(ctx).Require(vfs.Checks{ResolveName: o.resolveID, TrashVersion: version}).Truncate(0)
	}
	if errors.Is(err, content.ErrNameChanged) {
		return errNameChanged
	} else if err != nil {
		return err
	}
	if err := removeStreams(ctx, n.inodes, n.id); err != nil {
		return err
	}
	o.volume.reportChange(o.target.link, Modified, ChangeSize|ChangeLastWrite|ChangeAttributes)
	if attributes := o.Attributes&settableAttributes | Archive; attributes != getAttributes(o.target.info) {
		o.target.info, err = n.inodes.SetAttributes(ctx, n.id, newAttributeChange(o.target.info.Mode, attributes))
	} else {
		o.target.info, err = n.inodes.Stat(ctx, n.id)
	}
	return err
}

// resolveID is the content.NameResolver of the path.
func (o *opening) resolveID(ctx context.Context) (format.FileID, error) {
	target, err := o.volume.resolve(ctx, o.target.names)
	if errors.Is(err, ntstatus.ObjectPathNotFound) || err == nil && !target.exists {
		err = fs.ErrNotExist
	}
	return target.info.ID, err
}

func (o *opening) createEntry(ctx context.Context) error {
	if !o.Disposition.allowsCreation() {
		return ntstatus.ObjectNameNotFound
	}
	if err := cmp.Or(o.checkWritable(), o.grantAccess(0), o.volume.checkNewEntry(ctx, o.target.link)); err != nil {
		return err
	}
	if o.Options&DeleteOnClose != 0 && o.Attributes&ReadOnly != 0 {
		return ntstatus.CannotDelete
	}
	parent, err := o.volume.inodes.Stat(ctx, o.target.getParent())
	if err != nil {
		return err
	}
	if o.Action = Created; o.Options&DirectoryFile != 0 {
		err = o.createDirectory(ctx, parent)
	} else {
		err = o.createFile(ctx, parent)
	}
	if ntstatus.FromError(err) == ntstatus.ObjectNameCollision || errors.Is(err, errcode.NotFound) {
		return errNameChanged
	}
	if err == nil {
		o.volume.reportChange(o.target.link, Added, getNameFilter(o.target.info.Mode.IsDir()))
	}
	return err
}

// checkNewEntry fails for a name that cannot be added to its directory.
func (v *volume) checkNewEntry(ctx context.Context, entry link) error {
	if entry.getParent() == format.RootID && entry.getName() == vfs.SnapshotsDirectoryName {
		return ntstatus.ObjectNameInvalid
	}
	return v.useDirectoryNode(ctx, entry.getParent(), func(parent *node) error {
		if parent.isDeletePending() {
			return ntstatus.DeletePending
		}
		return nil
	})
}

// useDirectoryNode calls read with the node of a directory.
func (v *volume) useDirectoryNode(ctx context.Context, id format.FileID, read func(*node) error) error {
	n := v.acquireNode(namespace.Info{ID: id, Mode: fs.ModeDir}, "")
	defer n.release()
	return n.passGate(ctx, sharedGate, func() error { return read(n) })
}

func newInode(mode fs.FileMode, attributes Attributes) namespace.NewInode {
	change := newAttributeChange(mode, attributes)
	if change.IsReadOnly != nil {
		mode = namespace.ApplyReadOnly(mode, *change.IsReadOnly)
	}
	inode := vfs.NewOwnedInode(mode.Type(), mode)
	inode.DOSAttributes = *change.DOSAttributes
	return inode
}

func (o *opening) createDirectory(ctx context.Context, parent namespace.Info) error {
	err := o.volume.changeEntries(ctx, link{}, o.target, func() (err error) {
		o.target.info, err = o.volume.inodes.Create(ctx, parent, o.target.getName(), newInode(fs.ModeDir|0o755, o.Attributes))
		return err
	})
	if err != nil {
		return err
	}
	return o.admitHandle(ctx, func(*node) error { return nil })
}

// createFile names the file only once it has its claims, so that no other open comes first.
func (o *opening) createFile(ctx context.Context, parent namespace.Info) error {
	info, hold, err := o.volume.inodes.CreateUnlinked(ctx, parent, newInode(0o644, o.Attributes|Archive))
	if err != nil {
		return err
	}
	defer hold.Close()
	o.target.info = info
	return o.admitHandle(ctx, func(n *node) (err error) {
		if o.streamName != "" {
			err = o.openStream(ctx, n)
		} else {
			err = o.openContents(ctx, n)
		}
		if err != nil {
			return err
		}
		return o.volume.changeEntries(ctx, link{}, o.target, func() (err error) {
			o.target.info, err = n.inodes.Link(ctx, n.id, parent.ID, o.target.getName(), false)
			o.Handle.lookupChangeIndex = o.target.info.ChangeIndex
			return err
		})
	})
}
