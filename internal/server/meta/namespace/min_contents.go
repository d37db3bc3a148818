package namespace

// A link or rename usually publishes contents that have just been written. The inode records their version, so that a
// recovery that loses those commits leaves a damaged file, and not an intermediate state under the final name.

import (
	"bytes"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// readNamedContents returns wire.NamespaceCommand.NamedContents for a validated request.
func (s *service) readNamedContents(ctx context.Context, request *wire.ChangeNamespaceRequest) (files []*wire.NamedContents, err error) {
	volume, shard := format.VolumeID(request.Volume), s.getVolumeShard(request.Volume)
	var inodes []*wire.Inode
	for _, value := range []*wire.EntryValue{request.GetLink().GetValue(), request.GetRename().GetDestinationValue(), request.GetRename().GetSourceValue()} {
		if value == nil {
			continue
		}
		file := format.FileID(value.Child)
		inode, err := s.readRecentInode(ctx, volume, file)
		if err != nil {
			return nil, err
		}
		if request.GetRename() != nil && format.GetFileShard(file, s.ShardCount) == shard && !inode.GetIsFromSpare() {
			continue // A log that has the rename has the earlier commits.
		}
		if inode.GetType() == wire.Inode_FILE {
			files, inodes = append(files, &wire.NamedContents{File: value.Child}), append(inodes, inode)
		}
	}
	if err := s.ReadHistories(ctx, volume, files); err != nil {
		return nil, err
	}
	// The state machine cannot compare them, because a concurrent link or rename can raise the inode's version above the history.
	for index, named := range files {
		named.IsDamaged = named.History.GetCurrent() == nil || !content.IncludesVersion(named.History, inodes[index].MinContents) ||
			mayHaveLostAllWrites(inodes[index], named.History)
	}
	return files, nil
}

// mayHaveLostAllWrites reports whether a recovery has left only the contents that were committed before the creation
// of inode. No server can distinguish that from a file that was never written.
func mayHaveLostAllWrites(inode *wire.Inode, history *wire.ContentsHistory) bool {
	return inode.IsFromSpare && history.GetSpansRecovery() && history.GetCurrent().GetGeneration() == 1
}

// readRecentInode returns nil if the inode does not exist. A type never changes and MinContents never decreases, so the
// leader's replica mostly suffices.
func (s *service) readRecentInode(ctx context.Context, volume format.VolumeID, file format.FileID) (inode *wire.Inode, err error) {
	group := s.node.Group(s.getVolumeShard(uint64(volume)))
	if err := group.AwaitLeader(ctx); err != nil {
		return nil, err
	}
	read := func(reader kv.Reader) error {
		inode = FindInode(reader, volume, file)
		return nil
	}
	if err = group.ReadLocal(read); err != nil || inode == nil {
		err = group.Read(ctx, read)
	}
	return inode, err
}

// checkFirstLinks refuses to name a file that was written without a name while its shard may have lost commits.
func (t treeReader) checkFirstLinks(files []*wire.NamedContents) error {
	for _, named := range files {
		if err := validateID(named.File); err != nil {
			return err
		}
		if history := named.History; (history.GetSpansRecovery() || history.GetCurrent() == nil) && t.findInode(format.FileID(named.File)).GetLinkable() {
			return errcode.New(errcode.DataMissing, "force-rejoin may have lost commits of file %x, which has no name yet; write it again", named.File)
		}
	}
	return nil
}

// checkReplacement refuses a link or rename that would give a damaged file the name of another inode.
// An exchange does that to both of its files.
func (t treeReader) checkReplacement(request *wire.ChangeNamespaceRequest, files []*wire.NamedContents) error {
	link, rename := request.GetLink(), request.GetRename()
	key, source, mayReplace := link.GetKey(), link.GetValue().GetChild(), link.GetReplace()
	if rename != nil {
		key, source, mayReplace = rename.Destination, rename.DestinationValue.Child, !rename.NoReplace
	}
	damagedIndex := slices.IndexFunc(files, (*wire.NamedContents).GetIsDamaged)
	if damagedIndex < 0 || !mayReplace || rename != nil && !t.hasPredictedChildren(rename) {
		return nil
	}
	// executeChange reports the errors of the lookup.
	if target, _ := t.findEntry(key); target == nil || bytes.Equal(target.File, source) {
		return nil
	}
	return errcode.New(errcode.DataMissing, "force-rejoin may have lost contents of file %x, so it cannot replace another file; remove it, or move it to an unused name", files[damagedIndex].File)
}

// raiseMinContents follows a successful change. It keeps a version that is newer than the history, or lost.
func (t treeWriter) raiseMinContents(files []*wire.NamedContents) {
	for _, named := range files {
		file := format.FileID(named.File)
		if inode := t.findInode(file); inode != nil && content.IncludesVersion(named.History, inode.MinContents) {
			inode.MinContents = named.History.GetCurrent()
			storeInode(t.tx, address{t.volume, file}, inode)
		}
	}
}
