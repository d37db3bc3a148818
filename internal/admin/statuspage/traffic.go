package statuspage

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// sample is the state of the cluster at one time. All but time is nil if the cluster did not answer.
type sample struct {
	time          time.Time
	status        *wire.ClusterStatus
	meta, storage traffic
}

// traffic holds the rates of each method, summed over the servers of one role.
type traffic map[string]*rates

// rates are per second. The getters of a nil *rates return NaN, which a plot shows as a gap.
type rates struct {
	latencyCounts [rpc.LatencyBucketCount]float64
	byteCount     float64
}

// reading holds a server's counters at one time.
type reading struct {
	time    time.Time
	methods map[string]*wire.RequestStats_Method
}

// measureTraffic reads the counters of the nodes that are up, and returns the rates since the last call.
func (p *Page) measureTraffic(ctx context.Context, nodes []*wire.NodeStatus) (meta, storage traffic) {
	ctx, cancel := context.WithTimeout(ctx, statsTimeout)
	defer cancel()
	meta, storage = traffic{}, traffic{}
	readings := map[string]reading{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		method, total := wire.GetStorageStats, storage
		if node.Role == "meta" {
			method, total = wire.GetMetaStats, meta
		}
		if !node.Up {
			continue
		}
		calls.Go(func() {
			stats, err := method.Call(ctx, p.pool, node.Address, &wire.Empty{})
			if err != nil {
				return
			}
			current := reading{time.Now(), map[string]*wire.RequestStats_Method{}}
			for _, counters := range stats.Methods {
				current.methods[counters.Name] = counters
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.addDifference(p.readings[node.Address], current)
			readings[node.Address] = current
		})
	}
	calls.Wait()
	p.readings = readings
	return meta, storage
}

// addDifference adds the rates between two readings of a server. A counter that a restart has reset adds nothing.
func (t traffic) addDifference(previous, current reading) {
	getRate := func(before, after uint64) float64 {
		return float64(after-min(before, after)) / current.time.Sub(previous.time).Seconds()
	}
	for name, after := range current.methods {
		before := previous.methods[name]
		if len(before.GetLatencyCounts()) != rpc.LatencyBucketCount || len(after.LatencyCounts) != rpc.LatencyBucketCount {
			continue
		}
		if t[name] == nil {
			t[name] = &rates{}
		}
		t[name].byteCount += getRate(before.RequestBytes+before.ResponseBytes, after.RequestBytes+after.ResponseBytes)
		for bucket, count := range after.LatencyCounts {
			t[name].latencyCounts[bucket] += getRate(before.LatencyCounts[bucket], count)
		}
	}
}

func (r *rates) getByteRate() float64 {
	if r == nil {
		return math.NaN()
	}
	return r.byteCount
}

func (r *rates) getRequestRate() (total float64) {
	if r == nil {
		return math.NaN()
	}
	for _, count := range r.latencyCounts {
		total += count
	}
	return total
}

// getLatency returns a quantile in seconds, interpolated within its bucket, or NaN without requests.
func (r *rates) getLatency(quantile float64) float64 {
	rank := quantile * r.getRequestRate()
	if math.IsNaN(rank) || rank == 0 {
		return math.NaN()
	}
	lower := 0.0
	for bucket, count := range r.latencyCounts[:rpc.LatencyBucketCount-1] {
		upper := rpc.GetLatencyBound(bucket).Seconds()
		if rank <= count {
			return lower + (upper-lower)*rank/count
		}
		rank, lower = rank-count, upper
	}
	return lower
}
