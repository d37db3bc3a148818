package wire

import (
	"github.com/blindfs/blindfs/internal/base/cputime"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// Methods that read the counters of one server.
var (
	GetMetaStats    = rpc.NewMethod[Empty, RequestStats](180, "GetMetaStats", rpc.RoleMeta, rpc.RoleClient)
	GetStorageStats = rpc.NewMethod[Empty, RequestStats](181, "GetStorageStats", rpc.RoleStorage, rpc.RoleClient)
)

// NewRequestStats returns the current totals of server.
func NewRequestStats(server *rpc.Server) *RequestStats {
	stats := &RequestStats{CpuTimeUs: uint64(cputime.GetTotal().Microseconds())}
	for _, method := range server.GetStats() {
		stats.Methods = append(stats.Methods, &RequestStats_Method{
			Name: method.Name, LatencyCounts: method.LatencyCounts[:], RequestBytes: method.RequestBytes, ResponseBytes: method.ResponseBytes,
		})
	}
	return stats
}
