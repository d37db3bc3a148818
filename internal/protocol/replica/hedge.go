package replica

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/hedge"
	"github.com/blindfs/blindfs/internal/protocol/peer"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// readTarget is the state of one replica in a read.
type readTarget struct {
	server   *server
	rank     int
	penalty  time.Duration
	sendTime time.Time
	// priorBytes is the server's ReceivedBytes at the start of a large read.
	priorBytes int64
	// err is nil while the request is unsent or in flight.
	err error
	// rejected is set if the replica returned data and err is the reason that it was not accepted.
	rejected bool
}

// hedgedRead is the hedge.Policy that asks each replica at most once: the next one when the last has failed or is late.
type hedgedRead struct {
	hedge.Call
	reader
	request        *wire.GetRequest
	blockCount     int
	isLatencyBound bool
	verify         func([]byte) error
	// targets is in the order of the attempts.
	targets      []readTarget
	nextSendTime time.Time
	missingCount int
	isIncomplete bool
	// usualTargets backs targets unless the group is moving.
	usualTargets [replicaCount]readTarget
}

var hedgedReadPool = sync.Pool{New: func() any { return new(hedgedRead) }}

func (r *reader) newHedgedRead(request *wire.GetRequest) *hedgedRead {
	h := hedgedReadPool.Get().(*hedgedRead)
	h.reader, h.request, h.blockCount = *r, request, countBlocks(request.Ranges)
	h.isLatencyBound = r.client.isLatencyBound(h.blockCount)
	if h.targets = r.location.rankReplicas(h.usualTargets[:0], r.rotation, h.isLatencyBound); h.isLarge() {
		for index, target := range h.targets {
			h.targets[index].priorBytes = target.server.endpoint.GetStatus().ReceivedBytes
		}
	}
	return h
}

// readHedged reports after a failure whether some replica answered that it lacks a block.
func (r *reader) readHedged(ctx context.Context, request *wire.GetRequest, verify func([]byte) error) (isIncomplete bool, err error) {
	if len(r.location.current) == 0 {
		return false, newUnplacedError()
	}
	h := r.started
	if r.started = nil; h == nil {
		h = r.newHedgedRead(request)
	}
	h.verify = verify
	err = h.Run(ctx, r.client.pool, h)
	r.restartDelay, h.verify = h.restartDelay, nil // An attempt in flight must not keep the caller's buffers.
	if isIncomplete = h.isIncomplete; h.IsReusable() {
		*h = hedgedRead{}
		hedgedReadPool.Put(h)
	}
	return isIncomplete, err
}

func (h *hedgedRead) isLarge() bool { return h.blockCount >= largeTransferBlocks }

func (h *hedgedRead) getLatency() *peer.Latency {
	return &h.client.readLatencies[min(bits.Len(uint(h.blockCount)), sizeClassCount)-1]
}

func (h *hedgedRead) Advance(ctx context.Context) {
	if h.AttemptCount == len(h.targets) {
		if h.abandonAttempts() {
			h.Finish(h.HandleTimeout(ctx))
		}
		return
	}
	if !h.IsDue(h.nextSendTime) || h.AttemptCount > 0 && h.isLarge() && h.isCopyRedundant() {
		return
	}
	next := h.targets[h.AttemptCount].server
	hedge.Send(ctx, &h.Call, hedge.Target{Address: next.Address, Endpoint: next.endpoint, IsBorrowing: h.isBorrowing}, wire.Get, h.request)
	if h.AttemptCount == 1 && h.isLatencyBound {
		h.openOtherReplicas()
	}
	initialDelay := timing.Tick
	if h.isLarge() { // The first bytes follow a handshake, and a needless copy is expensive.
		initialDelay += 4 * h.client.pool.GetShortestRoundTrip()
	}
	h.targets[h.AttemptCount-1].sendTime, h.nextSendTime = h.Now, h.Now.Add(h.getLatency().GetHedgeDelay(initialDelay))
	h.WakeAt(h.nextSendTime)
}

// openOtherReplicas copies the request to the current replicas that have had no call, and discards their answers. The put or get that
// follows then finds the handshake done, and the client's access rights in the server's cache. A client that reads rarely opens none.
func (h *hedgedRead) openOtherReplicas() {
	if now := h.Now.UnixNano(); now-h.client.lastReadTime.Swap(now) > int64(maxBusyReadInterval) {
		return
	}
	for _, target := range h.targets[1:] {
		if s := target.server; target.penalty > peer.MaxSlowPenalty && target.rank == rankHealthy && !s.endpoint.GetHealth().HasRequest && slices.Contains(h.location.current, s) {
			wire.Get.Start(h.client.pool, s.Address, h.request, timing.CallTimeout, func(*wire.GetResponse, error) {})
		}
	}
}

func (h *hedgedRead) HandleResult(_ context.Context, attempt *hedge.Attempt) {
	index := attempt.Number - 1
	target := &h.targets[index]
	h.nextSendTime = h.Now
	h.HandleLateResult(attempt)
	if target.err = attempt.Err; target.err == nil {
		target.err = checkBlocks(attempt.Response.(*wire.GetResponse).SealedBlocks, h.blockCount, h.verify)
		target.rejected = target.err != nil
	}
	if target.err == nil {
		h.recordSuccess(index, attempt.EndTime)
		h.client.reportDamage(h.targets, h.request)
		h.Finish(nil)
	} else if errcode.GetCode(target.err) == errcode.DataMissing {
		if h.missingCount++; h.isPrediction && h.missingCount == quorumSize {
			h.Finish(target.err)
		}
	}
}

// HandleLateResult learns how slow a server is that another has overtaken.
func (h *hedgedRead) HandleLateResult(attempt *hedge.Attempt) {
	if h.isLatencyBound {
		h.targets[attempt.Number-1].server.recordLatency(attempt, h.getLatency())
	}
}

func (h *hedgedRead) HandleTimeout(context.Context) (err error) {
	h.isIncomplete, err = summarizeFailures(h.targets)
	return err
}

// recordSuccess updates the estimates after targets[index] has answered first.
func (h *hedgedRead) recordSuccess(index int, endTime time.Time) {
	latency := endTime.Sub(h.targets[index].sendTime)
	h.client.latency.Record(h.Now, latency)
	h.getLatency().Record(h.Now, latency)
	for _, overtaken := range h.targets[:index] {
		if overtaken.err == nil {
			overtaken.server.recordLateness()
		}
	}
	if h.isLarge() && index+1 < h.AttemptCount && h.targets[index+1].err == nil {
		h.client.pool.GetLink().RecordRedundantCopy(h.Now, latency)
	}
}

func (h *hedgedRead) isCopyRedundant() bool {
	sources := make([]peer.Source, len(h.targets))
	for index, target := range h.targets {
		sources[index] = peer.Source{Status: target.server.endpoint.GetStatus(), PriorBytes: target.priorBytes}
		if target.err == nil {
			sources[index].SendTime = target.sendTime
		}
	}
	return h.client.pool.GetLink().IsDownloadCopyRedundant(&h.Schedule, sources)
}

func checkBlocks(sealedBlocks []byte, blockCount int, verify func([]byte) error) error {
	if expected := blockCount * format.SealedBlockSize; len(sealedBlocks) != expected {
		return errcode.New(errcode.Corrupt, "response has %d bytes, expected %d", len(sealedBlocks), expected)
	}
	return verify(sealedBlocks)
}

// abandonAttempts reports whether every request in flight is to a silent or stalled server. The read
// then starts again, since the map may have changed, or another replica may have been repaired. It marks
// the requests to silent servers as failed.
func (h *hedgedRead) abandonAttempts() bool {
	var silent []*readTarget
	hasStalledRequest := false
	for index := range h.targets {
		target := &h.targets[index]
		if target.err != nil {
			continue
		}
		switch status := target.server.endpoint.GetStatus(); {
		case status.Unresponsive && h.HasElapsed(target.sendTime, timing.Tick):
			silent = append(silent, target)
		case status.GetHoldDuration(target.sendTime) >= max(h.restartDelay, h.client.GetSlowThreshold()):
			hasStalledRequest = true
		default:
			return false
		}
	}
	for _, target := range silent {
		target.err = errcode.New(errcode.Unavailable, "server is silent")
	}
	if hasStalledRequest {
		h.restartDelay *= 2
	}
	return true
}

// summarizeFailures returns a transient error if a replica that has not answered may have the blocks.
func summarizeFailures(targets []readTarget) (isIncomplete bool, err error) {
	var missingCount, unreachableCount, undecidedCount int
	var verifyErr, refusal error
	states := make([]string, len(targets))
	for index, target := range targets {
		states[index] = fmt.Sprintf("%s: %v", target.server.Name, target.err)
		switch code := errcode.GetCode(target.err); {
		case target.rejected && code != errcode.Corrupt:
			verifyErr = target.err
		case target.rejected:
			refusal = errcode.Corrupt
		case code == errcode.Closed:
			return false, target.err
		case code == errcode.Corrupt:
			isIncomplete, refusal = true, errcode.Corrupt
		case code == errcode.DataMissing:
			isIncomplete = true
			missingCount++
		case isUnreachable(target.err):
			unreachableCount++
		case target.err == nil:
			states[index] = target.server.Name + ": no answer"
			if target.server.Down { // With a hung disk, it still answers pings.
				unreachableCount++
			} else {
				undecidedCount++
			}
		case retry.IsTransient(target.err) || code == errcode.StalePlacement:
			undecidedCount++
		case refusal == nil:
			refusal = code
		}
	}
	summary := strings.Join(states, "; ")
	switch {
	case verifyErr != nil: // Such as StaleKeyEpoch, which the caller can fix without the other replicas.
		return isIncomplete, verifyErr
	case missingCount == len(targets):
		return true, errcode.New(errcode.DataMissing, "%s", summary)
	case missingCount == len(targets)-1 && unreachableCount == 1:
		return true, fmt.Errorf("%w (%w)", errcode.New(errcode.DataMissing, "%s", summary), ErrReplicaUnreachable)
	case unreachableCount+undecidedCount > 0:
		return isIncomplete, errcode.New(errcode.Unavailable, "%s", summary)
	}
	return isIncomplete, errcode.New(errcode.GetCode(refusal), "%s", summary)
}

// reportDamage is best effort: the next reader of an unrepaired copy reports it again.
func (c *Client) reportDamage(targets []readTarget, request *wire.GetRequest) {
	for _, target := range targets {
		if !target.rejected {
			continue
		}
		for _, blocks := range request.Ranges {
			_ = wire.ReportDamage.Send(c.pool, target.server.Address, &wire.ReportDamageRequest{Range: blocks})
		}
	}
}
