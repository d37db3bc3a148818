package namespace

import (
	"cmp"
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// reserveInode lets a client that keeps losing the compare-and-swap of an inode's attributes win one.
func (s *service) reserveInode(ctx context.Context, _ rpc.Peer, request *wire.ReserveInodeRequest) (*wire.Empty, error) {
	if err := cmp.Or(validateVolume(request.Volume), validateID(request.File)); err != nil {
		return nil, err
	}
	if err := s.node.Group(s.getVolumeShard(request.Volume)).CheckLeader(); err != nil {
		return nil, err
	}
	if inode := (address{format.VolumeID(request.Volume), format.FileID(request.File)}); request.Release {
		s.reservations.Release(inode, request.Session)
	} else if s.reservations.AwaitRelease(ctx, inode, request.Session); ctx.Err() == nil {
		s.reservations.TryReserve(inode, request.Session, request.RoundTripUs)
	}
	return &wire.Empty{}, nil
}
