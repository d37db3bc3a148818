package bench

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// reservedDescriptorCount covers the files of the process and of the Go runtime.
	reservedDescriptorCount = 32
	// maxLogCombinerCount is how many clients of "shared-log" are expected to connect to storage servers.
	maxLogCombinerCount = 64
	statsTimeout        = time.Second
)

func (v *sdkVolume) GetTraffic() rpc.Traffic { return v.connection.Pool().GetTraffic() }

func (v *sdkVolume) GetCluster(ctx context.Context) (*wire.ClusterInfo, error) {
	return v.connection.Meta().GetCluster(ctx)
}

func (v *sdkVolume) ReadServerLoad(ctx context.Context) (map[string]MethodLoad, error) {
	ctx, cancel := context.WithTimeout(ctx, statsTimeout)
	defer cancel()
	cluster, err := v.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	totals, storage := map[string]MethodLoad{}, cluster.Placement.GetServers()
	return totals, runParallel(ctx, len(storage)+len(cluster.MetaAddresses), func(ctx context.Context, index int) (err error) {
		var stats *wire.RequestStats
		if index >= len(storage) {
			stats, err = wire.GetMetaStats.Call(ctx, v.connection.Pool(), cluster.MetaAddresses[index-len(storage)], &wire.Empty{})
		} else if !storage[index].Down {
			stats, err = wire.GetStorageStats.Call(ctx, v.connection.Pool(), storage[index].Address, &wire.Empty{})
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, method := range stats.GetMethods() {
			total := totals[method.Name]
			total.Bytes += float64(method.RequestBytes + method.ResponseBytes)
			for _, count := range method.LatencyCounts {
				total.Requests += float64(count)
			}
			totals[method.Name] = total
		}
		return err
	})
}

// checkDescriptorLimit refuses a run whose connections the process could not open. Its clients would reach
// only some of the servers, and time out.
func (config *Config) checkDescriptorLimit(cluster *wire.ClusterInfo) error {
	clientCount := config.ClientCount + 1 // One creates and deletes the directory.
	storageClientCount := clientCount
	if config.Workload == "shared-log" {
		storageClientCount = min(clientCount, maxLogCombinerCount)
	}
	required := clientCount*len(cluster.GetMetaAddresses()) + storageClientCount*len(cluster.GetPlacement().GetServers()) + reservedDescriptorCount
	if limit := cmp.Or(config.DescriptorLimit, rpc.GetDescriptorLimit()); uint64(required) > limit {
		return errcode.New(errcode.TooLarge, "%d clients need %d file descriptors, and the process may open %d: raise `ulimit -n`, or divide the clients among several processes",
			config.ClientCount, required, limit)
	}
	return nil
}

// MethodLoad is what the servers received and answered through one RPC method, from clients and each other.
type MethodLoad struct {
	Requests float64 `json:"requests"`
	Bytes    float64 `json:"bytes"`
}

// measureServerLoad returns the increase of the servers' counters while run runs. The result is nil if a server
// did not give them or has restarted. Only an administrator of the cluster may read them.
func measureServerLoad(ctx context.Context, control Volume, run func()) map[string]MethodLoad {
	before, err := control.ReadServerLoad(ctx)
	if run(); err != nil {
		return nil
	}
	after, err := control.ReadServerLoad(ctx)
	if err != nil {
		return nil
	}
	increase := map[string]MethodLoad{}
	for name, total := range after {
		if requests := total.Requests - before[name].Requests; requests > 0 {
			increase[name] = MethodLoad{requests, total.Bytes - before[name].Bytes}
		} else if requests < 0 {
			return nil
		}
	}
	return increase
}
