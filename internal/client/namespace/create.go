package namespace

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxTargetSize is Linux's limit on the target of a symbolic link.
const maxTargetSize = 4095

// NewInode describes an inode to create.
type NewInode struct {
	// Mode includes the type bits.
	Mode     fs.FileMode
	UID, GID uint32
	// Target is the target of a symbolic link.
	Target string
	// Device is the number of a device file.
	Device uint64
	// Data is the initial contents of a regular file.
	Data []byte
	// Upload is nil, or the result of StartPredictedUpload for Data.
	Upload *Upload
	// ModifyTime, unless zero, is that of a regular file until its contents change.
	ModifyTime time.Time
	// DOSAttributes are for package winfs.
	DOSAttributes uint32
	// IsHeld saves the round trip of an OpenHeld that follows Create.
	IsHeld bool
}

// InheritFrom returns n as a new child of a directory with parentMode and parentGID. A setgid directory
// passes its group to every child, and the setgid bit to subdirectories. Servers cannot apply this rule,
// because modes and groups are sealed, so every front end must.
func (n NewInode) InheritFrom(parentMode fs.FileMode, parentGID uint32) NewInode {
	if parentMode&fs.ModeSetgid != 0 {
		n.GID = parentGID
		if n.Mode.IsDir() {
			n.Mode |= fs.ModeSetgid
		}
	}
	return n
}

func (n NewInode) validate() error {
	switch n.Mode.Type() {
	case 0, fs.ModeDir, fs.ModeSymlink, fs.ModeNamedPipe, fs.ModeSocket, fs.ModeDevice, fs.ModeDevice | fs.ModeCharDevice:
	default:
		return errcode.New(errcode.InvalidArgument, "mode %s has no supported type", n.Mode)
	}
	switch {
	case len(n.Target) > maxTargetSize:
		return errcode.New(errcode.NameTooLong, "target has %d bytes, expected at most %d", len(n.Target), maxTargetSize)
	case (n.Target != "") != (n.Mode.Type() == fs.ModeSymlink) || strings.Contains(n.Target, "\x00"):
		return errcode.New(errcode.InvalidArgument, "target %q is not valid for mode %s", n.Target, n.Mode)
	case len(n.Data) > 0 && !n.Mode.IsRegular():
		return errcode.New(errcode.InvalidArgument, "an inode of mode %s cannot have data", n.Mode)
	}
	return nil
}

// Create makes an inode under a new name. A regular file appears with all of its Data.
func (t *Tree) Create(ctx context.Context, parent format.FileID, name string, inode NewInode) (Info, error) {
	if err := t.validateNewName(parent, name); err != nil {
		return Info{}, err
	}
	c := &creation{inode: inode, name: &entryName{parent, name}}
	info, err := t.createInode(ctx, c)
	t.recordHint(*c.name, info)
	return info, err
}

// CreateUnlinked makes an inode without a name. It is deleted unless Link names it before the handle
// is closed or the session ends.
func (t *Tree) CreateUnlinked(ctx context.Context, inode NewInode) (Info, *Handle, error) {
	if inode.Mode.IsDir() {
		return Info{}, nil, errcode.New(errcode.InvalidArgument, "a directory cannot be created without a name")
	}
	c := &creation{inode: inode, holdToken: rand.Uint64()}
	info, err := t.createInode(ctx, c)
	if err != nil {
		if errors.Is(err, errcode.OutcomeUnknown) {
			t.openHandle(c.id, c.holdToken, c.sessionID).Close()
		}
		return Info{}, nil, err
	}
	handle := t.openHandle(c.id, c.holdToken, c.sessionID)
	t.handles.confirmCreatedHold(handle.file, c.sessionID)
	return info, handle, nil
}

// creation is a Create or CreateUnlinked in progress.
type creation struct {
	inode     NewInode
	name      *entryName // nil for CreateUnlinked
	holdToken uint64
	// spare is set for the creation that deletes it.
	spare *spareFile

	// The file ID and the session of the current attempt.
	id        format.FileID
	sessionID uint64
	// keyEpoch is at most that of the attempt's contents.
	keyEpoch uint32
	// isFromSpare is set if the attempt has taken a spare file.
	isFromSpare bool
	// retiredSessionID is the session of the previous attempt if that has failed with errContentsKeyRetired, or else 0.
	retiredSessionID uint64
}

// errCreatorReplaced means that the session that committed the contents of a new file has ended, so
// its shard may delete them. It is not a SessionExpired error, which would discard the new session.
var errCreatorReplaced = errors.New("the session was replaced during the creation")

// errContentsKeyRetired means that a key epoch may have started since the contents of a new file were sealed. Until they
// have an inode, Rekey does not find them.
var errContentsKeyRetired = errors.New("a key epoch started during the creation")

func (t *Tree) createInode(ctx context.Context, c *creation) (Info, error) {
	if err := c.inode.validate(); err != nil {
		return Info{}, err
	}
	for {
		info, err := t.attemptCreation(ctx, c)
		if c.retiredSessionID = 0; errors.Is(err, errContentsKeyRetired) {
			c.retiredSessionID = c.sessionID
		} else if !errors.Is(err, errCreatorReplaced) && !errors.Is(err, content.ErrContentsReclaimed) {
			return info, err
		}
	}
}

// prepareContents sets the file ID of an attempt. For a regular file, it has committed contents.
func (t *Tree) prepareContents(ctx context.Context, c *creation) (content.Info, error) {
	if c.retiredSessionID == c.sessionID {
		return t.resealContents(ctx, c)
	}
	c.id, c.keyEpoch, c.isFromSpare = t.volume.Client.NewFileID(), t.volume.Keys().Epoch(), false
	if !c.inode.Mode.IsRegular() {
		return content.Info{}, nil
	}
	if c.spare != nil {
		if c.id = c.spare.id; c.spare.sessionID != c.sessionID {
			return content.Info{}, errCreatorReplaced
		}
		return c.spare.contents, nil
	}
	if len(c.inode.Data) == 0 {
		if spare, ok := t.takeSpareFile(c.sessionID, c.keyEpoch); ok {
			c.id, c.isFromSpare = spare.id, true
			t.resumeContentsLease(c.id)
			return spare.contents, nil
		}
	}
	contents, isUploaded, err := c.inode.Upload.finish(c)
	if !isUploaded {
		contents, err = t.createContents(ctx, c.id, c.inode.Data, nil)
	}
	return contents, err
}

// resealContents brings the contents of the previous attempt under the current key. A second copy would be charged to the quota.
func (t *Tree) resealContents(ctx context.Context, c *creation) (contents content.Info, err error) {
	c.keyEpoch = t.volume.Keys().Epoch()
	if err = t.contents.RekeyContent(ctx, c.id, c.keyEpoch, false, new(atomic.Int64)); err == nil {
		contents, err = t.contents.StatContent(ctx, c.id)
	}
	if errors.Is(err, errcode.FileDeleted) {
		return contents, content.ErrContentsReclaimed
	} else if err != nil {
		t.discardContents(c.id, c.sessionID)
	}
	return contents, err
}

func (t *Tree) attemptCreation(ctx context.Context, c *creation) (Info, error) {
	mode := c.inode.Mode & (fs.ModeType | permissionBits)
	var err error
	if c.sessionID, err = t.volume.Client.GetSessionID(ctx); err != nil {
		return Info{}, err
	}
	contents, err := t.prepareContents(ctx, c)
	if errors.Is(err, errcode.OutcomeUnknown) {
		// Whatever became of the contents, no inode refers to them.
		err = errcode.New(errcode.Unavailable, "the file was not created: %v", err)
	}
	if err != nil {
		return Info{}, err
	}
	attributes := &wire.InodeAttributes{Mode: uint32(mode), Uid: c.inode.UID, Gid: c.inode.GID, Device: c.inode.Device, Target: []byte(c.inode.Target), DosAttributes: c.inode.DOSAttributes}
	if mode.IsRegular() && !c.inode.ModifyTime.IsZero() {
		attributes.ModifyTime, attributes.ModifyGeneration = encodeTime(c.inode.ModifyTime), contents.Generation
	}
	padded, err := padAttributes(attributes)
	if err != nil {
		return Info{}, err
	}

	var entries []entryName
	if c.name != nil {
		entries = append(entries, *c.name)
	}
	var held *openFile
	if c.name != nil && c.inode.IsHeld && t.volume.Client.HasCachedMetaFeatureLevel(format.FeatureLevel3) {
		handle := t.Open(c.id) // A concurrent open of the new name must use the same token.
		defer handle.Close()
		held, c.holdToken = handle.file, handle.file.token
		t.handles.requestHold(held, c.sessionID)
	}
	view, err := t.changeNamespace(ctx, func(ctx context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) (err error) {
		if request.Operation.Session != c.sessionID {
			return errCreatorReplaced
		}
		if mode.IsRegular() && c.spare == nil && keys.Epoch() > c.keyEpoch {
			return errContentsKeyRetired
		}
		create := &wire.ChangeNamespaceRequest_Create{
			File:             c.id[:],
			Type:             getInodeType(mode),
			SealedAttributes: sealVersioned(keys.File(c.id), seal.PurposeAttributes, 1, padded).Sealed,
			HoldToken:        c.holdToken,
			IsFromSpare:      c.isFromSpare,
			IsHeld:           held != nil,
		}
		if c.name != nil {
			create.SealedName = c.name.buildValue(keys, c.id).SealedName
			create.Key, err = t.buildChangeKey(ctx, keys, *c.name)
		}
		request.Change = &wire.ChangeNamespaceRequest_Create_{Create: create}
		return err
	}, entries...)
	if err != nil {
		switch {
		case !mode.IsRegular():
		case errors.Is(err, errcode.Exists), errors.Is(err, errContentsKeyRetired): // The shard deletes the contents, or the next attempt uses them.
		case errors.Is(err, errCreatorReplaced): // Their commit may have restarted under the new session.
			t.discardContents(c.id, t.volume.Client.GetLastSessionID())
		default:
			t.discardContents(c.id, c.sessionID)
		}
		return Info{}, err
	}
	if held != nil && view.GetInode().GetHoldCount() > 0 {
		t.handles.confirmCreatedHold(held, c.sessionID)
	}
	t.recentInodes.Add(c.id, view.Inode)
	opened, err := t.openInode(ctx, c.id, view)
	if err != nil {
		return Info{}, err
	}
	if !mode.IsRegular() {
		contents = opened.describeAsContents()
	}
	t.leaseNewInode(opened)
	return opened.buildInfo(contents), nil
}
