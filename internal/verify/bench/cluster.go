package bench

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/cputime"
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

func (v *sdkVolume) SetTracer(tracer rpc.Tracer) { v.connection.Pool().SetTracer(tracer) }

func (v *sdkVolume) GetCluster(ctx context.Context) (*wire.ClusterInfo, error) {
	return v.connection.Meta().GetCluster(ctx)
}

func (v *sdkVolume) ReadServerLoad(ctx context.Context) (*Load, error) {
	ctx, cancel := context.WithTimeout(ctx, statsTimeout)
	defer cancel()
	cluster, err := v.connection.Meta().RefreshCluster(ctx) // The cached map may precede the registration of a storage server.
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	totals, storage := newLoad(), cluster.Placement.GetServers()
	return totals, runParallel(ctx, len(storage)+len(cluster.MetaAddresses), func(ctx context.Context, index int) (err error) {
		var stats *wire.RequestStats
		role := rpc.RoleStorage
		if index >= len(storage) {
			role = rpc.RoleMeta
			stats, err = wire.GetMetaStats.Call(ctx, v.connection.Pool(), cluster.MetaAddresses[index-len(storage)], &wire.Empty{})
		} else if !storage[index].Down {
			stats, err = wire.GetStorageStats.Call(ctx, v.connection.Pool(), storage[index].Address, &wire.Empty{})
		}
		mutex.Lock()
		defer mutex.Unlock()
		totals.CPUTimes[role.String()] += time.Duration(stats.GetCpuTimeUs()) * time.Microsecond
		for _, method := range stats.GetMethods() {
			total := totals.Methods[method.Name]
			total.Bytes += float64(method.RequestBytes + method.ResponseBytes)
			for _, count := range method.LatencyCounts {
				total.Requests += float64(count)
			}
			totals.Methods[method.Name] = total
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

// Load holds the totals of a cluster and its clients.
type Load struct {
	Methods map[string]MethodLoad
	// CPUTimes has the sum over the processes of each role.
	CPUTimes map[string]time.Duration
}

func newLoad() *Load { return &Load{map[string]MethodLoad{}, map[string]time.Duration{}} }

// measureLoad returns the increase of the counters while run runs. It leaves out those of the servers if one did not give them or
// has restarted. Only an administrator of the cluster may read them.
func measureLoad(ctx context.Context, control Volume, run func()) *Load {
	before, err := control.ReadServerLoad(ctx)
	startCPUTime := cputime.GetTotal()
	run()
	increase, clientCPUTime := newLoad(), cputime.GetTotal()-startCPUTime
	if err == nil {
		if after, err := control.ReadServerLoad(ctx); err == nil {
			increase = after.subtract(before)
		}
	}
	if clientCPUTime > 0 {
		increase.CPUTimes[rpc.RoleClient.String()] = clientCPUTime
	}
	return increase
}

// subtract returns an empty Load if a counter has fallen.
func (l *Load) subtract(before *Load) *Load {
	increase := newLoad()
	for name, total := range l.Methods {
		if requests := total.Requests - before.Methods[name].Requests; requests > 0 {
			increase.Methods[name] = MethodLoad{requests, total.Bytes - before.Methods[name].Bytes}
		} else if requests < 0 {
			return newLoad()
		}
	}
	for role, total := range l.CPUTimes {
		if cpuTime := total - before.CPUTimes[role]; cpuTime > 0 {
			increase.CPUTimes[role] = cpuTime
		} else if cpuTime < 0 {
			return newLoad()
		}
	}
	return increase
}
