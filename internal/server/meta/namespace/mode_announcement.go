package namespace

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// announceMode sends the wire.ModeAnnouncement of a validated request, if it needs one. The announcement precedes the
// proposal, so that no crash can leave a visible mode unannounced.
func (s *service) announceMode(ctx context.Context, request *wire.ChangeNamespaceRequest) error {
	set := request.GetSetAttributes()
	if set == nil || set.Extended && !set.KeepsMode {
		return nil
	}
	// Writers rely on announcements as soon as they see the level, which the local replica may not have applied yet.
	switch err := s.features.RequireLevel(ctx, format.FeatureLevel3); {
	case errors.Is(err, errcode.UnsupportedVersion) && !set.KeepsMode:
		return nil
	case err != nil || set.KeepsMode:
		return err
	}
	group, id := s.node.Group(s.getVolumeShard(request.Volume)), format.FileID(set.File)
	if err := group.AwaitLeader(ctx); err != nil {
		return err
	}
	var inode *wire.Inode
	readInode := func(reader kv.Reader) error {
		inode = FindInode(reader, format.VolumeID(request.Volume), id)
		return nil
	}
	isAhead := func() bool { return set.Value.Version > inode.GetAttributes().GetVersion()+1 }
	err := group.ReadLocal(readInode)
	if err == nil && isAhead() { // The local state of a new leader can lag.
		err = group.Read(ctx, readInode)
	}
	switch {
	case err != nil || inode == nil || inode.Type != wire.Inode_FILE:
		return err
	case isAhead():
		// Writers would have to raise the attributes to the announced version.
		return errcode.New(errcode.Conflict, "version is %d, expected %d", set.Value.Version, inode.Attributes.GetVersion()+1)
	}
	announcement := &wire.ModeAnnouncement{Volume: request.Volume, File: set.File, AttributeVersion: set.Value.Version}
	if _, err := routing.Call(ctx, s.Router, format.GetFileShard(id, s.ShardCount), wire.AnnounceMode, announcement); err != nil {
		// A redirect would send the client to the servers of the wrong shard.
		return errcode.New(errcode.Unavailable, "announce the mode of inode %v: %v", id, err)
	}
	return nil
}
