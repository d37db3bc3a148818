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

// ListDrives returns the state of each of Config.Directories.
func (s *Server) ListDrives() (drives []*wire.DriveStatus) {
	for _, d := range s.store.ListDrives() {
		status := &wire.DriveStatus{Directory: d.Directory, GroupCount: uint32(d.GroupCount), CapacityBytes: uint64(d.CapacityBytes), DiskBytes: uint64(d.DiskBytes)}
		if d.Err != nil {
			status.Problem = d.Err.Error()
		}
		drives = append(drives, status)
	}
	return drives
}

func (s *Server) handleGetStats(context.Context, rpc.Peer, *wire.Empty) (*wire.RequestStats, error) {
	return wire.NewRequestStats(s.rpcServer), nil
}
