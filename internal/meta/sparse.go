package meta

import (
	"context"

	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/kv"
	"github.com/blindfs/blindfs/internal/meta/content"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/wire"
)

// skipHole scans each placement group once at most, since consecutive stripes map to consecutive groups.
func (s *Server) skipHole(ctx context.Context, _ rpc.Peer, request *wire.SkipHoleRequest) (*wire.SkipHoleResponse, error) {
	key, err := content.NewFileKey(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	target := s.getFileShard(key.File)
	// After one linearizable read, every local read is at least as recent as the request.
	err = target.group.Read(ctx, func(kv.Reader) error { return nil })
	block, next := request.FirstBlock, uint64(format.MaxBlockCount)
	for count := uint32(0); err == nil && block < next && count < target.PlacementGroupCount; count++ {
		next, err = readLocal(target.group, func(reader kv.Reader) uint64 { return target.FindStoredBlock(reader, key, block, next) })
		block += format.StripeBlocks - block%format.StripeBlocks
	}
	return &wire.SkipHoleResponse{NextBlock: next}, err
}
