package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	replicaCount = 3
	quorumSize   = 2
	// refreshInterval is how often a put without a quorum checks whether its group has moved. It is
	// also the timeout of that check, which must not hold up a put that completes meanwhile.
	refreshInterval = time.Second
)

// Put stores a fragment on two of its three servers, and returns the epoch of the placement map that it
// used. The third request stays in a connection's bounded send queue; if it fails, repair supplies
// that copy. Put sets request.PlacementEpoch, and does not use request after it returns.
//
// It retries until ctx ends, unless two servers refuse for a lasting reason, such as NoSpace, or one reports
// StaleKeyEpoch while another is absent.
func (c *Client) Put(ctx context.Context, request *wire.PutRequest) (placementEpoch uint64, err error) {
	if err := validateRange(request.GetRange()); err != nil {
		return 0, err
	}
	backoff := newBackoff()
	cluster, err := c.meta.GetCluster(ctx)
	for err == nil {
		p := &quorumPut{client: c, request: request, location: locateRange(cluster, request.Range), changed: make(chan struct{}, 1)}
		p.canForward = c.shouldForward(cluster, request.Range.BlockCount)
		if len(p.location.current) != replicaCount {
			err = newUnplacedError()
		} else if err = p.run(ctx); err == nil {
			return p.location.epoch, nil
		}
		switch cause := err; errcode.GetCode(cause) {
		case errcode.StalePlacement: // run has refreshed the cache.
			cluster, err = c.meta.GetCluster(ctx)
		case errcode.Unavailable:
			if backoff.Wait(ctx) {
				cluster, err = c.meta.RefreshCluster(ctx)
			}
			if ctx.Err() != nil {
				return 0, retry.NewTimeoutError(ctx, "put a fragment on 2 of 3 storage servers", cause)
			}
		}
	}
	return 0, err
}

// quorumPut is a put under one placement map.
type quorumPut struct {
	client     *Client
	request    *wire.PutRequest
	location   location
	canForward bool
	// isRepeated is set for the servers that have been sent a second request while they held the first.
	isRepeated [replicaCount]bool
	// changed is signalled by a failure or a quorum, so that the first confirmation wakes nobody.
	changed chan struct{}

	mutex          sync.Mutex
	targets        [replicaCount]putTarget
	confirmedCount int
}

type putTarget struct {
	confirmed bool
	// err is the failure of the last request, or nil while that is in flight. lastErr outlives a resend.
	err, lastErr error
	sendTime     time.Time
}

// run returns StalePlacement if the put must start again under a newer map, and Unavailable if ctx ends.
func (p *quorumPut) run(ctx context.Context) error {
	p.request.PlacementEpoch = p.location.epoch
	if p.canForward && p.putThroughReplicas(ctx) {
		return nil
	}
	p.sendToRemaining(ctx, nil)
	backoff := newBackoff()
	timer := time.NewTimer(pollInterval)
	defer timer.Stop()
	refreshTime, isRetryScheduled := time.Now(), false
	for {
		select {
		case <-p.changed:
			if !isRetryScheduled {
				isRetryScheduled = true
				timer.Reset(backoff.NextDelay())
			}
		case <-timer.C:
			isRetryScheduled = false
			timer.Reset(pollInterval)
		case <-ctx.Done():
		}
		targets, confirmedCount := p.getProgress()
		if confirmedCount >= quorumSize {
			return nil
		}
		if err := p.findLastingFailure(targets); err != nil {
			return err
		}
		if ctx.Err() != nil {
			p.recordTimeout(targets)
			return p.describeProgress(targets)
		}
		if isRetryScheduled {
			continue
		}
		if isStale := hasStaleError(targets); isStale || time.Since(refreshTime) >= refreshInterval+p.client.GetSlowThreshold() {
			if p.isSuperseded(ctx, isStale) {
				return errcode.StalePlacement
			}
			refreshTime = time.Now()
		}
		p.resend(ctx)
	}
}

// findOnlyDownServer returns the index of the server that the map marks as down, or -1 unless there is
// exactly one. It is asked only if the others are late, so that a server with a stalled disk can drain its queue.
func (p *quorumPut) findOnlyDownServer() int {
	isDown := func(server *wire.StorageServer) bool { return server.Down }
	index := slices.IndexFunc(p.location.current, isDown)
	if slices.ContainsFunc(p.location.current[index+1:], isDown) {
		return -1
	}
	return index
}

// sendToRemaining sends the fragment to the servers that have not been sent it, except skippedIndices.
func (p *quorumPut) sendToRemaining(ctx context.Context, skippedIndices []int) {
	deferredIndex := p.findOnlyDownServer()
	targets, _ := p.getProgress()
	for index, target := range targets {
		if !target.confirmed && target.sendTime.IsZero() && index != deferredIndex && !slices.Contains(skippedIndices, index) {
			p.send(ctx, index)
		}
	}
}

func (p *quorumPut) send(ctx context.Context, index int) {
	sendTime := p.recordSend(index)
	wire.Put.StartTimed(p.client.pool, p.location.current[index].Address, p.request, retry.GetAttemptTimeout(ctx), func(response *wire.PutResponse, err error) {
		p.recordResult(index, sendTime, response.GetIncarnation(), err)
	})
}

func (p *quorumPut) recordSend(index int) (sendTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.targets[index].err, p.targets[index].sendTime = nil, time.Now()
	return p.targets[index].sendTime
}

// recordResult takes a server's own answer, or its verified receipt.
func (p *quorumPut) recordResult(index int, sendTime time.Time, incarnation uint64, err error) {
	if err == nil {
		p.client.dropStaleKey(p.location.current[index], incarnation)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := &p.targets[index]
	if target.confirmed {
		return
	}
	target.confirmed, target.err, target.lastErr = err == nil, err, err
	if target.confirmed {
		if p.confirmedCount++; p.confirmedCount == quorumSize {
			p.client.latency.Record(time.Since(sendTime))
		}
	}
	if err != nil || p.confirmedCount == quorumSize {
		select {
		case p.changed <- struct{}{}:
		default:
		}
	}
}

func (p *quorumPut) getProgress() (targets [replicaCount]putTarget, confirmedCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.targets, p.confirmedCount
}

// resend sends the requests that were deferred or have failed. A connection delivers a request or fails it, so
// one that is in flight is repeated only once, if its server seems stuck although another has confirmed.
func (p *quorumPut) resend(ctx context.Context) {
	targets, confirmedCount := p.getProgress()
	for index, target := range targets {
		switch {
		case target.confirmed, errcode.GetCode(target.err) == errcode.StaleKeyEpoch: // A server never accepts that epoch again.
		case target.sendTime.IsZero():
			p.send(ctx, index)
		case target.err == nil:
			if confirmedCount > 0 && !p.isRepeated[index] && retry.IsRequestStuck(p.client.getStatus(p.location.current[index].Address), target.sendTime) {
				p.isRepeated[index] = true
				p.send(ctx, index)
			}
		case !isLasting(target.err) || time.Since(target.sendTime) >= retryDelay:
			p.send(ctx, index)
		}
	}
}

// recordTimeout counts a put that ran out of time as slow, if a quorum of servers was working on it.
func (p *quorumPut) recordTimeout(targets [replicaCount]putTarget) {
	workingCount, age := 0, time.Duration(0)
	for index, target := range targets {
		if status := p.client.getStatus(p.location.current[index].Address); target.err == nil && !target.sendTime.IsZero() && status.AcknowledgedTime.After(target.sendTime) {
			workingCount, age = workingCount+1, max(age, time.Since(target.sendTime))
		} else if target.confirmed {
			workingCount++
		}
	}
	if workingCount >= quorumSize {
		p.client.latency.Record(age)
	}
}

func isLasting(err error) bool {
	return err != nil && !retry.IsTransient(err) && errcode.GetCode(err) != errcode.StalePlacement
}

func hasStaleError(targets [replicaCount]putTarget) bool {
	for _, target := range targets {
		if errcode.GetCode(target.err) == errcode.StalePlacement {
			return true
		}
	}
	return false
}

// findLastingFailure returns an error if a quorum is out of reach for reasons that waiting cannot fix.
func (p *quorumPut) findLastingFailure(targets [replicaCount]putTarget) error {
	var failures []error
	for index, target := range targets {
		if errcode.GetCode(target.err) == errcode.Closed {
			return target.err
		}
		if isLasting(target.lastErr) { // On a slow link, a refused request is resent before the next refusal arrives.
			failures = append(failures, fmt.Errorf("storage server %s: %w", p.location.current[index].Name, target.lastErr))
		}
	}
	// Servers learn of a key epoch at different times, so the second refusal may be up to the one that is absent.
	if len(failures) == 1 && errcode.GetCode(failures[0]) == errcode.StaleKeyEpoch && p.hasAbsentServer(targets) {
		return failures[0]
	}
	if len(failures) <= replicaCount-quorumSize {
		return nil
	}
	return fmt.Errorf("%w; %w", failures[0], failures[1])
}

// hasAbsentServer reports whether a server that has neither confirmed nor refused is unreachable, silent or stuck.
func (p *quorumPut) hasAbsentServer(targets [replicaCount]putTarget) bool {
	for index, target := range targets {
		if target.confirmed || isLasting(target.err) || target.sendTime.IsZero() {
			continue
		}
		if status := p.client.getStatus(p.location.current[index].Address); isUnreachable(target.err) || status.Unresponsive || retry.IsRequestStuck(status, target.sendTime) {
			return true
		}
	}
	return false
}

// describeProgress returns an Unavailable error that names the state of each server.
func (p *quorumPut) describeProgress(targets [replicaCount]putTarget) error {
	var states [replicaCount]string
	for index, target := range targets {
		state := "no answer"
		if target.confirmed {
			state = "confirmed"
		} else if target.lastErr != nil {
			state = target.lastErr.Error()
		}
		states[index] = p.location.current[index].Name + ": " + state
	}
	return errcode.New(errcode.Unavailable, "%s; %s; %s", states[0], states[1], states[2])
}

// isSuperseded refreshes the map, and reports whether the put must start again under it.
func (p *quorumPut) isSuperseded(ctx context.Context, isStale bool) bool {
	ctx, cancel := context.WithTimeout(ctx, refreshInterval+4*p.client.meta.GetRoundTrip())
	defer cancel()
	cluster, err := p.client.meta.RefreshCluster(ctx)
	if _, confirmedCount := p.getProgress(); err != nil || confirmedCount >= quorumSize {
		return false
	}
	latest := locateRange(cluster, p.request.Range)
	return isStale && latest.epoch != p.location.epoch || !latest.hasSameServers(p.location)
}
