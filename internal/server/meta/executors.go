package meta

import (
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// startExecutors also creates the RPC server. The first executor runs Raft, applies commits and has the connections of the
// metadata servers. The others, if there are any, share the remaining connections.
func (s *Server) startExecutors() {
	for range executor.GetDefaultCount() {
		s.executors = append(s.executors, s.pacer.NewExecutor())
	}
	s.pool.SetExecutor(s.executors[0])
	s.rpcServer = rpc.NewServer(s.config.Logger, s.executors...)
	var connectionCount atomic.Uint32
	s.rpcServer.SetExecutorSelector(func(caller rpc.Peer) *executor.Executor {
		others := s.executors[1:]
		if caller.Role == rpc.RoleMeta || len(others) == 0 {
			return s.executors[0]
		}
		return others[connectionCount.Add(1)%uint32(len(others))]
	})
}

func (s *Server) closeExecutors() {
	for _, e := range s.executors {
		e.Close()
	}
}
