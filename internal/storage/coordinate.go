package storage

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/periodic"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/wire"
)

func (s *Server) fetchForwardingKey() {
	for range periodic.ImmediateTicks(s.ctx, 200*time.Millisecond) {
		if reply, err := callMeta(s.ctx, s, format.ClusterGroup, wire.GetForwardingKey, &wire.Empty{}); err == nil {
			s.forwardingKey.Store(reply)
			return
		}
	}
}

// handleReplicate stores puts, and replies with a receipt for exactly what it stored.
func (s *Server) handleReplicate(caller rpc.Peer, request *wire.ReplicateRequest, reply func(*wire.Receipt, error)) {
	key := s.forwardingKey.Load()
	if key == nil || len(request.Puts) == 0 {
		reply(nil, errcode.New(errcode.Unavailable, "no forwarding key, or no puts"))
		return
	}
	receipt := &wire.Receipt{ServerName: key.Name, Mac: wire.ComputeMAC(key.Key, "receipt", wire.GetFragmentDigests(request.Puts))}
	var pendingCount atomic.Int64
	var hasFailed atomic.Bool
	pendingCount.Store(int64(len(request.Puts)))
	for _, put := range request.Puts {
		s.handlePut(caller, put, func(_ *wire.Empty, err error) {
			if err != nil && !hasFailed.Swap(true) {
				reply(nil, err)
			} else if err == nil && pendingCount.Add(-1) == 0 {
				reply(receipt, nil)
			}
		})
	}
}

// handleCoordinate replicates a commit's blocks, and forwards the commit with the first two receipts.
func (s *Server) handleCoordinate(caller rpc.Peer, request *wire.CoordinateRequest, reply func(*wire.SignedVerdict, error)) {
	commit, current := new(wire.CommitRequest), s.assignment.Load()
	if commit.UnmarshalVTUnsafe(request.Signed.Commit) != nil || current == nil || len(commit.File) != format.IDSize || len(commit.Extents) == 0 {
		reply(nil, errcode.New(errcode.InvalidArgument, "commit is malformed, or the server has no placement map"))
		return
	}
	file := format.FileID(commit.File)
	pending := &pendingCommit{forwarded: &wire.ForwardedCommit{Signed: request.Signed}, reply: reply,
		shard: format.GetFileShard(file, current.shardCount), interval: time.Duration(request.BatchIntervalUs) * time.Microsecond}
	var mutex sync.Mutex
	failureCount := 0
	collectReceipt := func(receipt *wire.Receipt, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			if failureCount++; failureCount == 2 {
				reply(nil, err)
			}
		} else if forwarded := pending.forwarded; len(forwarded.Receipts) < 2 {
			if forwarded.Receipts = append(forwarded.Receipts, receipt); len(forwarded.Receipts) == 2 {
				s.queueCommit(pending)
			}
		}
	}
	replication := &wire.ReplicateRequest{Puts: wire.SplitFragments(commit, request.SealedBlocks)}
	for _, index := range current.Groups[format.GetPlacementGroup(file, commit.Extents[0].FirstBlock, uint32(len(current.Groups)))].Servers {
		if index != current.self {
			wire.Replicate.Start(s.pool, current.Servers[index].Address, replication, s.config.CallTimeout, collectReceipt)
		}
	}
	s.handleReplicate(caller, replication, collectReceipt)
}

type pendingCommit struct {
	forwarded     *wire.ForwardedCommit
	reply         func(*wire.SignedVerdict, error)
	shard         uint32
	interval      time.Duration
	redirectCount int
}

// forwarder batches the commits for one metadata server.
type forwarder struct {
	mutex    sync.Mutex
	queue    []*pendingCommit
	sendTime time.Time
}

// queueCommit sends a batch as soon as the interval since the last one has passed.
func (s *Server) queueCommit(pending *pendingCommit) {
	address := s.meta.GetLeader(pending.shard)
	value, ok := s.forwarders.Load(address)
	if !ok {
		value, _ = s.forwarders.LoadOrStore(address, new(forwarder))
	}
	f := value.(*forwarder)
	f.mutex.Lock()
	f.queue = append(f.queue, pending)
	isFirst, delay := len(f.queue) == 1, time.Until(f.sendTime.Add(pending.interval))
	f.mutex.Unlock()
	if isFirst && delay <= 0 {
		s.forwardBatch(f, address)
	} else if isFirst {
		time.AfterFunc(delay, func() { s.forwardBatch(f, address) })
	}
}

func (s *Server) forwardBatch(f *forwarder, address string) {
	f.mutex.Lock()
	batch := f.queue
	f.queue, f.sendTime = nil, time.Now()
	f.mutex.Unlock()
	request := &wire.ForwardRequest{Commits: make([]*wire.ForwardedCommit, len(batch))}
	for index, pending := range batch {
		request.Commits[index] = pending.forwarded
	}
	wire.Forward.Start(s.pool, address, request, s.config.CallTimeout, func(response *wire.ForwardResponse, err error) {
		for index, pending := range batch {
			if err != nil {
				pending.reply(nil, err)
			} else if verdict := response.Verdicts[index]; verdict.Redirect != "" && pending.redirectCount < 3 {
				pending.redirectCount++
				s.meta.SetLeader(pending.shard, verdict.Redirect)
				s.queueCommit(pending)
			} else {
				pending.reply(verdict, nil)
			}
		}
	})
}
