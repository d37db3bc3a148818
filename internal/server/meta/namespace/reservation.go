package namespace

import (
	"cmp"
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// listReservationKeys returns the keys of the reservations that delay a validated request.
func listReservationKeys(request *wire.ChangeNamespaceRequest) (keys []address) {
	volume, rename := format.VolumeID(request.Volume), request.GetRename()
	if set := request.GetSetAttributes(); set != nil {
		return []address{{volume, format.FileID(set.File)}}
	}
	for _, entry := range []*wire.EntryKey{request.GetCreate().GetKey(), request.GetLink().GetKey(), request.GetRemove().GetKey(), rename.GetSource(), rename.GetDestination()} {
		if entry != nil {
			keys = append(keys, address{volume, wire.DeriveEntryReservationID(entry.Parent, entry.NameHash)})
		}
	}
	return keys
}

// reserveInode lets a client that keeps losing the compare-and-swap of an inode's attributes, or of a rename, win one.
func (s *service) reserveInode(ctx context.Context, _ rpc.Peer, request *wire.ReserveInodeRequest) (*wire.Empty, error) {
	if err := cmp.Or(validateVolume(request.Volume), validateID(request.File)); err != nil {
		return nil, err
	}
	if err := s.node.Group(s.getVolumeShard(request.Volume)).CheckLeader(); err != nil {
		return nil, err
	}
	if inode := (address{format.VolumeID(request.Volume), format.FileID(request.File)}); request.Release {
		s.reservations.Release(inode, request.Session)
	} else {
		s.reservations.Reserve(ctx, inode, request.Session, request.RoundTripUs)
	}
	return &wire.Empty{}, nil
}
