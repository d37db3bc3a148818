package namespace

// A link or rename usually publishes contents that have just been written. The inode records their version, so that a
// recovery that loses those commits leaves a damaged file, and not an intermediate state under the final name.

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// readNamedContents returns wire.NamespaceCommand.NamedContents for a validated request.
func (s *service) readNamedContents(ctx context.Context, request *wire.ChangeNamespaceRequest) (files []*wire.NamedContents, err error) {
	if !s.features.HasLevel(format.FeatureLevel2) {
		return nil, nil
	}
	volume, shard := format.VolumeID(request.Volume), s.getVolumeShard(request.Volume)
	for _, value := range []*wire.EntryValue{request.GetLink().GetValue(), request.GetRename().GetDestinationValue(), request.GetRename().GetSourceValue()} {
		if value == nil {
			continue
		}
		file := format.FileID(value.Child)
		if request.GetRename() != nil && format.GetFileShard(file, s.ShardCount) == shard {
			continue // A log that has the rename has the earlier commits.
		}
		inodeType, err := s.readInodeType(ctx, volume, file)
		if err != nil {
			return nil, err
		}
		if inodeType == wire.Inode_FILE {
			files = append(files, &wire.NamedContents{File: value.Child})
		}
	}
	return files, s.ReadHistories(ctx, volume, files)
}

// readInodeType returns 0 if the inode does not exist. A type never changes, so the leader's replica mostly suffices.
func (s *service) readInodeType(ctx context.Context, volume format.VolumeID, file format.FileID) (inodeType wire.Inode_Type, err error) {
	group := s.node.Group(s.getVolumeShard(uint64(volume)))
	if err := group.AwaitLeader(ctx); err != nil {
		return 0, err
	}
	read := func(reader kv.Reader) error {
		inodeType = FindInode(reader, volume, file).GetType()
		return nil
	}
	if err = group.ReadLocal(read); err != nil || inodeType == 0 {
		err = group.Read(ctx, read)
	}
	return inodeType, err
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
