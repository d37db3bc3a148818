package storage

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// GetRPCServer returns the server whose counters describe this server's requests.
func (s *Server) GetRPCServer() *rpc.Server { return s.rpcServer }

// GetUsage returns the use of the disk. It involves no other server.
func (s *Server) GetUsage() *wire.StorageUsage { return s.getUsage(0) }

// GetStoreStats returns the counters of the fragment store.
func (s *Server) GetStoreStats() fragment.Stats { return s.store.GetStats() }

// GetListedGroupCount returns the number of times that a group was compared with the maps entry by entry.
func (s *Server) GetListedGroupCount() uint64 { return s.listedGroupCount.Load() }

func (s *Server) handleGetStats(context.Context, rpc.Peer, *wire.Empty) (*wire.RequestStats, error) {
	return wire.NewRequestStats(s.rpcServer), nil
}
