// Package fileaudit records which device has accessed which file, at least once per hour, device, file and action.
//
// Changes of the namespace add their records to the volume's shard in their own command (table.go). All other accesses
// reach any metadata or storage server, whose Recorder sends them there in the background.
package fileaudit

import (
	"context"
	"hash/maphash"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	fingerprintCount = 1 << 17
	// A request that would exceed one of these limits is refused, so that no flood hides an access. An access takes about 200 bytes.
	maxPendingCount       = 1 << 19
	maxDevicePendingCount = 1 << 15
	sendTimeout           = 10 * time.Second
	drainTimeout          = time.Second
)

// Config configures a Recorder.
type Config struct {
	// Gate decides first.
	Gate rpc.Authorizer
	// GetShardCount returns the number of initial shards, or 0 below feature level 3. It must not block.
	GetShardCount func() uint32
	// HasFeatureLevel4 must not block. It is called only for a request with is_prefetch or is_mirror.
	HasFeatureLevel4 func() bool
	Send             func(ctx context.Context, shard uint32, request *wire.RecordFileAuditRequest) error
	// WallClock is time.Now by default.
	WallClock func() time.Time
	Logger    *slog.Logger
}

type deviceKey struct {
	principal string
	volume    uint64
}

type access struct {
	deviceKey
	file     format.FileID
	action   wire.FileAuditRecord_Action
	snapshot uint64
	hour     int64
}

// Recorder is the rpc.Authorizer of a server. It records the accesses that its gate admits.
type Recorder struct {
	config Config
	seed   maphash.Seed
	// fingerprints is a direct-mapped cache of the accesses that are pending or stored. A miss only repeats a record.
	fingerprints [fingerprintCount]atomic.Uint64

	// stopping ends at Drain, and lifetime drainTimeout later or at Close.
	stopping, lifetime context.Context
	stop, cancel       context.CancelFunc
	senders            sync.WaitGroup

	mutex sync.Mutex
	// pending has the time of each access, by shard. A shard has an entry exactly while its sender runs.
	pending           map[uint32]map[access]int64
	pendingCount      int
	countsByPrincipal map[string]int
}

// NewRecorder returns a Recorder, which the caller must Close.
func NewRecorder(config Config) *Recorder {
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	r := &Recorder{config: config, seed: maphash.MakeSeed(), pending: map[uint32]map[access]int64{}, countsByPrincipal: map[string]int{}}
	r.lifetime, r.cancel = context.WithCancel(context.Background())
	r.stopping, r.stop = context.WithCancel(r.lifetime)
	return r
}

// Drain refuses further accesses that need a record, and tries for drainTimeout to send the pending ones.
func (r *Recorder) Drain() {
	r.mutex.Lock()
	r.stop()
	r.mutex.Unlock()
	defer time.AfterFunc(drainTimeout, r.cancel).Stop()
	r.senders.Wait()
}

// Close discards the pending accesses.
func (r *Recorder) Close() {
	r.cancel()
	r.Drain()
}

// CheckRequest implements rpc.Authorizer.
func (r *Recorder) CheckRequest(caller rpc.Peer, methodName string, request rpc.Message) (func(context.Context) error, error) {
	switch decide, err := r.config.Gate.CheckRequest(caller, methodName, request); {
	case err != nil:
		return nil, err
	case decide != nil:
		return r.deferRecording(decide, caller.Name, request), nil
	}
	return nil, r.recordRequest(caller.Name, request)
}

func (r *Recorder) deferRecording(decide func(context.Context) error, principal string, request rpc.Message) func(context.Context) error {
	return func(ctx context.Context) error {
		if err := decide(ctx); err != nil {
			return err
		}
		return r.recordRequest(principal, request)
	}
}

// recordRequest must cover every request that returns or changes the blocks of a file.
func (r *Recorder) recordRequest(principal string, request rpc.Message) (err error) {
	record := func(volume uint64, file []byte, action wire.FileAuditRecord_Action, snapshot uint64) {
		if err == nil && len(file) == format.IDSize { // The handler refuses any other.
			err = r.recordAccess(access{deviceKey: deviceKey{principal, volume}, file: format.FileID(file), action: action, snapshot: snapshot})
		}
	}
	switch request := request.(type) {
	case *wire.GetRequest:
		for _, blocks := range request.Ranges {
			record(blocks.GetVolume(), blocks.GetFile(), r.classifyRead(request.IsPrefetch, request.IsMirror), 0)
		}
	case *wire.LookupRequest:
		action, snapshot := r.classifyRead(request.IsPrefetch, request.IsMirror), request.Snapshot
		if action == wire.FileAuditRecord_MIRROR && format.IsHiddenSnapshot(snapshot) {
			snapshot = 0 // Each round has another one, which stands for the live file.
		}
		record(request.Volume, request.File, action, snapshot)
	case *wire.AcquireReadLeasesRequest:
		for _, lease := range request.Requested {
			if lease.GetIsContents() {
				record(request.Holder.GetVolume(), lease.File, wire.FileAuditRecord_LEASE, 0)
			}
		}
	case *wire.SubmitRequest:
		if record(request.Volume, request.File, wire.FileAuditRecord_CHANGE, 0); request.Relay == wire.RelayMode_RELAY_BLOCKS {
			record(request.Volume, request.File, wire.FileAuditRecord_READ, 0)
		}
	case *wire.CommitRequest:
		switch {
		case request.Create: // Its contents belong to no inode yet, whose creation is recorded.
		case len(request.Combined) > 0:
			record(request.Volume, request.File, wire.FileAuditRecord_COMBINE, 0)
		case request.Reseal:
			record(request.Volume, request.File, wire.FileAuditRecord_RESEAL, 0)
		default:
			record(request.Volume, request.File, wire.FileAuditRecord_CHANGE, 0)
		}
	}
	return err
}

func (r *Recorder) classifyRead(isPrefetch, isMirror bool) wire.FileAuditRecord_Action {
	switch {
	case !isPrefetch && !isMirror || !r.config.HasFeatureLevel4():
		return wire.FileAuditRecord_READ
	case isMirror:
		return wire.FileAuditRecord_MIRROR
	}
	return wire.FileAuditRecord_PREFETCH
}

// recordAccess sets a.hour.
func (r *Recorder) recordAccess(a access) error {
	timeNs := r.config.WallClock().UnixNano()
	a.hour = timeNs / int64(time.Hour)
	fingerprint := maphash.Comparable(r.seed, a)
	slot := &r.fingerprints[fingerprint%fingerprintCount]
	if slot.Load() == fingerprint {
		return nil
	}
	shardCount := r.config.GetShardCount()
	if shardCount == 0 {
		return nil
	}
	err := r.addPending(format.GetVolumeShard(format.VolumeID(a.volume), shardCount), a, timeNs)
	if err == nil {
		slot.Store(fingerprint)
	}
	return err
}

func (r *Recorder) addPending(shard uint32, a access, timeNs int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch _, isPending := r.pending[shard][a]; {
	case isPending:
		return nil
	case r.stopping.Err() != nil:
		return errcode.New(errcode.Unavailable, "the server is stopping")
	case r.pendingCount >= maxPendingCount || r.countsByPrincipal[a.principal] >= maxDevicePendingCount:
		return errcode.New(errcode.Overloaded, "%d accesses of this device, and %d in all, wait for the file audit", r.countsByPrincipal[a.principal], r.pendingCount)
	case r.pending[shard] == nil:
		r.pending[shard] = map[access]int64{}
		r.senders.Go(func() { r.runSender(shard) })
	}
	r.pending[shard][a] = timeNs
	r.pendingCount++
	r.countsByPrincipal[a.principal]++
	return nil
}

// runSender returns once shard has no pending access. It repeats a failed request until Drain.
func (r *Recorder) runSender(shard uint32) {
	for isDue := false; ; {
		if !isDue {
			select {
			case <-time.After(wire.FileAuditDelay):
			case <-r.stopping.Done():
			}
		}
		accesses, request := r.buildRequest(shard)
		ctx, cancel := context.WithTimeout(r.lifetime, sendTimeout)
		err := r.config.Send(ctx, shard, request)
		switch cancel(); {
		case err != nil && r.stopping.Err() != nil:
			r.config.Logger.Warn("the file audit omits the last accesses", "shard", shard, "error", err)
			return
		case err != nil:
			r.config.Logger.Debug("sending the file audit failed", "shard", shard, "error", err)
		case !r.removePending(shard, accesses):
			return
		}
		isDue = err == nil && len(accesses) == wire.MaxFileAuditRecords
	}
}

func (r *Recorder) buildRequest(shard uint32) (accesses []access, request *wire.RecordFileAuditRequest) {
	var times []int64
	r.mutex.Lock()
	for a, timeNs := range r.pending[shard] {
		if accesses, times = append(accesses, a), append(times, timeNs); len(accesses) == wire.MaxFileAuditRecords {
			break
		}
	}
	r.mutex.Unlock()
	request, batches := &wire.RecordFileAuditRequest{}, map[deviceKey]*wire.FileAuditBatch{}
	for index, a := range accesses {
		batch := batches[a.deviceKey]
		if batch == nil {
			batch = &wire.FileAuditBatch{Volume: a.volume, Device: &wire.FileAuditDevice{Principal: a.principal}}
			batches[a.deviceKey], request.Batches = batch, append(request.Batches, batch)
		}
		batch.Records = append(batch.Records, &wire.FileAuditRecord{File: a.file[:], Action: a.action, TimeNs: times[index], Snapshot: a.snapshot})
	}
	return accesses, request
}

// removePending reports whether shard has other accesses.
func (r *Recorder) removePending(shard uint32, accesses []access) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, a := range accesses {
		delete(r.pending[shard], a)
		if r.countsByPrincipal[a.principal]--; r.countsByPrincipal[a.principal] == 0 {
			delete(r.countsByPrincipal, a.principal)
		}
	}
	if r.pendingCount -= len(accesses); len(r.pending[shard]) == 0 {
		delete(r.pending, shard)
	}
	return r.pending[shard] != nil
}
