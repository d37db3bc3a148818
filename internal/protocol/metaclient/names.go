package metaclient

import (
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ExpectStorageNames makes pool verify each storage server's certificate name against a placement map.
func ExpectStorageNames(pool *rpc.Pool, placement *wire.PlacementMap) {
	names := map[string]string{}
	for _, server := range placement.GetServers() {
		names[server.Address] = server.Name
	}
	pool.ExpectServerNames(rpc.RoleStorage, placement.GetEpoch(), names)
}

// expectMetaNames uses the lowest version, so a metadata server's own list of members takes precedence.
func expectMetaNames(pool *rpc.Pool, info *wire.ClusterInfo) {
	names := map[string]string{}
	for index := range min(len(info.MetaAddresses), len(info.MetaNames)) {
		names[info.MetaAddresses[index]] = info.MetaNames[index]
	}
	pool.ExpectServerNames(rpc.RoleMeta, 0, names)
}
