package metaclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/hedge"
	"github.com/blindfs/blindfs/internal/protocol/peer"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	// minProbeDelay is how long a responsive server may hold a request before another server is asked
	// too. A deposed leader with a hung disk still answers pings. The delay grows with the
	// method's recent latency.
	minProbeDelay = 3 * timing.Tick
	// Probes are at least the age of the call divided by ageDelayDivisor apart, so that thousands of queued
	// operations cause little traffic.
	ageDelayDivisor = 8
	// immediateRetryCount is the number of failures that are followed by no backoff.
	immediateRetryCount = 3
	// largeRequestSize is the size from which the time of a request can follow its bytes.
	largeRequestSize = 32 << 10
	// maxLinkDelay is how much longer than the link to the nearest server another link may take for a request of less
	// than peer.MinBulkSize bytes, which carries no block. It lets a silent server become unresponsive first, and is
	// below timing.QueryTimeout.
	maxLinkDelay = peer.UnresponsiveDelay
)

// Call sends request to the leader of group and returns its response. It follows redirects, and tries
// other servers after transient errors and while a server is silent or slow. A server that still follows
// a silent leader forwards the request to it. No copy of the request is abandoned, so a handler may block
// for long. When ctx ends, the error is Unavailable. A mutation that may have taken effect fails with
// OutcomeUnknown instead, whatever the cause. At most one of its copies applies, unless it is idempotent.
func Call[Request, Response any](ctx context.Context, c *Client, group uint32, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	if method.IsMutation() {
		id, err := c.beginMutation(ctx)
		if err != nil {
			return nil, err
		}
		method = method.WithMutationID(id)
	}
	leader := c.findLeader(group)
	isKnown := leader != nil
	if !isKnown {
		leader = c.newEndpoint(c.getLeader(group))
	}
	response, address, err := route(ctx, c, group, leader, addDeviceKey(c, method, request), request)
	if address != "" && (!isKnown && c.findLeader(group) == nil || address != leader.GetAddress()) {
		c.setLeader(group, address)
	}
	return response, err
}

func (c *Client) newEndpoint(address string) *rpc.Endpoint {
	return c.pool.NewEndpoint(address, rpc.RoleMeta)
}

// route is Call with a choice of the first server. It also returns the server that answered, if any.
func route[Request, Response any](ctx context.Context, c *Client, group uint32, first *rpc.Endpoint, method *rpc.Method[Request, Response], request *Request) (*Response, string, error) {
	if first.GetAddress() == "" {
		return nil, "", errcode.New(errcode.InvalidArgument, "no metadata server address is configured")
	}
	r := routerPool.Get().(*router)
	defer r.release()
	r.client, r.group, r.methodName, r.request, r.latency = c, group, method.Name(), any(request).(rpc.Message), c.getLatency(method.Name())
	r.first, r.startTime, r.isRetryDue, r.backoff = first, time.Now(), true, retry.Backoff{Initial: timing.Tick / 10, Max: 2 * timing.Tick}
	r.sender, r.inFlight = methodSender[Request, Response]{method}, r.firstInFlight[:0]
	if !first.GetHealth().Unresponsive {
		r.preferred = first.GetAddress()
	}
	err := r.Run(ctx, c.pool, r)
	if method.IsIdempotentMutation() {
		r.copies.countUnresolvedRefusals(err)
	}
	if method.IsMutation() || method.IsIdempotentMutation() {
		if err = r.copies.classifyMutationError(err); err == nil && !endsWithSession(request) {
			c.hasMutated.Store(true)
		}
	}
	response, _ := r.response.(*Response)
	return response, r.responder, err
}

// methodSender is the part of a router that depends on the types of the messages.
type methodSender[Request, Response any] struct {
	method *rpc.Method[Request, Response]
}

func (s methodSender[Request, Response]) startAttempt(ctx context.Context, r *router, target hedge.Target) *hedge.Attempt {
	return hedge.Send(ctx, &r.Call, target, s.method, any(r.request).(*Request))
}

var routerPool = sync.Pool{New: func() any { return new(router) }}

func (r *router) release() {
	if !r.IsReusable() {
		r.request, r.response = nil, nil // A copy in flight must not keep the messages.
		return
	}
	*r = router{}
	routerPool.Put(r)
}

// router is the hedge.Policy that decides where and when one Call sends copies of its request.
type router struct {
	hedge.Call
	client     *Client
	group      uint32
	methodName string
	request    rpc.Message
	latency    *peer.Latency
	startTime  time.Time
	first      *rpc.Endpoint
	sender     interface {
		startAttempt(context.Context, *router, hedge.Target) *hedge.Attempt
	}
	copies deliveries
	// response is the final answer, from responder.
	response  any
	responder string
	forwarding
	// inFlight has the latest unanswered copy per server.
	inFlight      []*hedge.Attempt
	firstInFlight [1]*hedge.Attempt
	// preferred is the server that the last reply pointed to, if any.
	preferred string
	// last is the position in the rotation over the servers.
	last          string
	rotationCount int
	// confirmed is the server that the last reply redirected to, if it has a copy in flight.
	confirmed string
	// lastSendTime is when a copy was last sent directly. The next one is not sent before nextSendTime.
	lastSendTime, nextSendTime time.Time
	// isRetryDue is set if a copy is to be sent whatever is in flight.
	isRetryDue       bool
	failureCount     int
	followedRedirect bool
	backoff          retry.Backoff
	// hasRepeated is set once a server has been sent a second copy while it held the first.
	hasRepeated bool
	// refusers have refused the connection.
	refusers  []string
	lastCause error
}

func (r *router) Advance(ctx context.Context) {
	if !r.IsDue(r.nextSendTime) {
		return
	}
	address := r.selectServer()
	if address == "" {
		return
	}
	r.lastSendTime, r.nextSendTime = r.Now, r.Now.Add(timing.Tick)
	if r.AttemptCount > 0 || r.preferred == "" { // After a first copy to a responsive server, only an event makes another one due.
		r.WakeAt(r.nextSendTime)
	}
	r.removeAttempt(address)
	r.preferred, r.isRetryDue = "", false
	r.inFlight = append(r.inFlight, r.sendCopy(ctx, hedge.Target{Address: address}))
}

func (r *router) HandleResult(ctx context.Context, attempt *hedge.Attempt) {
	r.copies.recordResult(attempt.Err)
	if !r.isFinal(attempt.Address, attempt.Err) {
		r.nextSendTime = r.Now.Add(r.recordFailure(ctx, attempt))
		return
	}
	r.latency.Record(r.Now, r.Now.Sub(attempt.SendTime))
	r.response, r.responder = attempt.Response, attempt.Address
	r.Finish(attempt.Err)
}

func (r *router) HandleTimeout(ctx context.Context) error {
	return retry.NewTimeoutError(ctx, fmt.Sprintf("%s in metadata group %d", r.methodName, r.group), r.lastCause)
}

func (r *router) sendCopy(ctx context.Context, target hedge.Target) *hedge.Attempt {
	r.copies.recordSend()
	if r.failureCount > 0 && r.failureCount <= immediateRetryCount && r.isLarge() {
		progress.GetTimer(ctx).Restart() // The upload to a follower would otherwise count as held by the leader.
	}
	if target.Address == r.first.GetAddress() {
		target.Endpoint = r.first
	}
	return r.sender.startAttempt(ctx, r, target)
}

// isFinal reports whether err is the call's result. A refused connection is final only if a majority of
// the servers refuse, because one address may have passed to another program.
func (r *router) isFinal(address string, err error) bool {
	if !errors.Is(err, rpc.ErrRefused) {
		return !retry.IsTransient(err)
	}
	if !slices.Contains(r.refusers, address) {
		r.refusers = append(r.refusers, address)
	}
	return len(r.refusers) > len(r.client.GetAddresses())/2
}

// recordFailure returns the delay before the next selectServer.
func (r *router) recordFailure(ctx context.Context, failed *hedge.Attempt) time.Duration {
	if failed.Proxy != "" {
		return r.recordForwardFailure(failed)
	}
	address, err := failed.Address, failed.Err
	r.removeAttempt(address)
	r.lastCause = fmt.Errorf("%s: %w", address, err)
	r.failureCount++
	// While another copy is in flight, only a redirect justifies a new one before the probe delay.
	r.preferred, r.isRetryDue = "", len(r.inFlight) == 0
	if remote, ok := errors.AsType[*errcode.Error](err); ok {
		if remote.Code == errcode.Overloaded && !r.client.getStatus(address).Unresponsive {
			r.preferred = address
			return r.backoff.NextDelay()
		}
		if remote.Redirect != address {
			r.preferred = remote.Redirect
		}
	}
	if r.confirmed = ""; r.findAttempt(r.preferred) >= 0 {
		r.confirmed = r.preferred
	}
	isLeaderSilent := r.preferred != "" && (r.client.getStatus(r.preferred).Unresponsive || r.isLinkCongested(r.preferred))
	if isLeaderSilent && r.tryForward(ctx, address, r.preferred) {
		r.preferred = ""
		return max(timing.Tick, r.Now.Sub(r.startTime)/ageDelayDivisor)
	}
	// Every second redirect waits, because during an election servers can point at each other.
	r.followedRedirect = !r.followedRedirect && r.preferred != "" && !isLeaderSilent
	if r.failureCount <= immediateRetryCount || r.followedRedirect {
		return 0
	}
	return r.backoff.NextDelay()
}

// selectServer returns the server that gets a copy now, or "".
func (r *router) selectServer() string {
	if stuck := r.findStuckServer(); stuck != "" {
		r.hasRepeated = true
		return stuck
	}
	if r.preferred != "" && r.canSend(r.preferred) {
		return r.preferred
	}
	if !r.isRetryDue && !r.isProbeDue() {
		return ""
	}
	r.WakeAt(r.Now.Add(minProbeDelay)) // If every server has a copy, the client may still learn of another.
	return r.rotate()
}

// findStuckServer returns the server that is due a second copy, or "".
func (r *router) findStuckServer() string {
	for _, a := range r.inFlight {
		if !r.hasRepeated && r.client.getStatus(a.Address).IsStuck(a.SendTime) {
			return a.Address
		}
	}
	return ""
}

func (r *router) isLarge() bool { return r.request.SizeVT() >= largeRequestSize }

// isLinkCongested reports whether a small copy for address, or its response, is late behind bytes other than this client's
// blocks. The server does not count as unresponsive, because those bytes keep arriving.
func (r *router) isLinkCongested(address string) bool {
	index := r.findAttempt(address)
	if index < 0 || r.request.SizeVT() >= peer.MinBulkSize {
		return false
	}
	status, sendTime := r.client.getStatus(address), r.inFlight[index].SendTime
	if status.GetHoldDuration(sendTime) >= minProbeDelay {
		return false
	}
	maxDelay := maxLinkDelay + 4*r.client.GetRoundTrip()
	if r.client.ownAddress != "" { // The bulk bytes between metadata servers are Raft's, and a detour avoids them.
		return r.HasElapsed(sendTime, maxDelay)
	}
	return status.HasPaused(&r.Schedule, sendTime, maxDelay)
}

// isProbeDue reports whether every server with a copy in flight is silent or slow.
func (r *router) isProbeDue() bool {
	delay := r.lastSendTime.Sub(r.startTime) / (ageDelayDivisor - 1) // The delay is part of the age.
	for index, a := range r.inFlight {
		switch status := r.client.getStatus(a.Address); {
		case status.IsUploading(&r.Schedule, a.SendTime) && r.isLarge():
			return false // Further copies would only share the link.
		case status.Unresponsive:
			// A leader that the other servers still follow is more likely congested than gone.
			if a.Address == r.confirmed && !r.HasElapsed(r.lastSendTime, delay) {
				return false
			}
		case index == 0 && status.GetHoldDuration(a.SendTime) < minProbeDelay && !r.isLinkCongested(a.Address):
			return false // The request may still be on a slow link.
		case !r.HasElapsed(r.lastSendTime, max(minProbeDelay, delay, r.latency.GetSlowThreshold(r.Now))):
			return false
		}
	}
	return true
}

// canSend reports whether address has no copy in flight. A second one would only add to a slow server's
// work, because a connection delivers a request and its response, or fails the call.
func (r *router) canSend(address string) bool { return r.findAttempt(address) < 0 }

// rotate returns the next server that can get a copy, a responsive one if possible, or "".
// The group may have left all the servers that the client knows of, so after a round of those any server has a turn.
func (r *router) rotate() string {
	addresses := r.client.getGroupAddresses(r.group)
	isSubset := len(addresses) < len(r.client.GetAddresses())
	if r.rotationCount++; isSubset && len(r.refusers) == 0 && r.rotationCount%(len(addresses)+1) != 0 {
		if selected := r.rotateAmong(addresses); selected != "" {
			return selected
		}
	}
	return r.rotateAmong(r.client.GetAddresses())
}

func (r *router) rotateAmong(addresses []string) string {
	if len(addresses) == 0 {
		return ""
	}
	start := slices.Index(addresses, r.last) + 1
	if start == 0 {
		start = rand.N(len(addresses)) // The clients of a failed server must not all turn to its neighbour.
	}
	selected := ""
	for offset := range addresses {
		address := addresses[(start+offset)%len(addresses)]
		if !r.canSend(address) {
			continue
		}
		// After one refusal, the unresponsive servers must be asked too: they may complete the majority.
		if len(r.refusers) > 0 || !r.client.getStatus(address).Unresponsive {
			selected = address
			break
		}
		if selected == "" {
			selected = address
		}
	}
	if selected != "" {
		r.last = selected
	}
	return selected
}

func (r *router) findAttempt(address string) int {
	return slices.IndexFunc(r.inFlight, func(a *hedge.Attempt) bool { return a.Address == address })
}

func (r *router) removeAttempt(address string) {
	if index := r.findAttempt(address); index >= 0 {
		r.inFlight = slices.Delete(r.inFlight, index, index+1)
	}
}
