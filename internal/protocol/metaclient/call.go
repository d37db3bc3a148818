package metaclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	// pollInterval is how often a waiting call looks at the liveness of its servers.
	pollInterval = 100 * time.Millisecond
	// minProbeDelay is how long a responsive server may hold a request before another server is asked
	// too. A deposed leader with a hung disk still answers pings. The delay grows with the
	// method's recent latency.
	minProbeDelay = 300 * time.Millisecond
	// immediateRetryCount is the number of failures that are followed by no backoff.
	immediateRetryCount = 3
	// largeRequestSize is the size from which the time of a request can follow its bytes.
	largeRequestSize = 32 << 10
	// maxUploadPause is how long a server may be silent during the upload of a large request, before another gets a copy.
	maxUploadPause = 2 * time.Second
	// maxLinkDelay is how much longer than the link to the nearest server another link may take for a request of less
	// than maxBypassSize bytes, which carries no block. It is below the 1 s timeout of queries between metadata servers.
	maxLinkDelay  = 600 * time.Millisecond
	maxBypassSize = 4 << 10
)

// Call sends request to the leader of group and returns its response. It follows redirects, and tries
// other servers after transient errors and while a server is silent or slow. A server that still follows
// a silent leader forwards the request to it. No copy of the request is abandoned, so a handler may block
// for long. When ctx ends, the error is Unavailable. A mutation that may have taken effect fails with
// OutcomeUnknown instead, whatever the cause. At most one of its copies applies.
func Call[Request, Response any](ctx context.Context, c *Client, group uint32, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	if method.IsMutation() {
		id, err := c.beginMutation(ctx)
		if err != nil {
			return nil, err
		}
		method = method.WithMutationID(id)
	}
	leader := c.getLeader(group)
	response, address, err := route(ctx, c, group, leader, method, request)
	if address != "" && address != leader {
		c.setLeader(group, address)
	}
	return response, err
}

// route is Call with a choice of the first server. It also returns the server that answered, if any.
func route[Request, Response any](ctx context.Context, c *Client, group uint32, first string, method *rpc.Method[Request, Response], request *Request) (_ *Response, _ string, err error) {
	type result struct {
		attempt
		response *Response
		err      error
	}
	if first == "" {
		return nil, "", errcode.New(errcode.InvalidArgument, "no metadata server address is configured")
	}
	results, returned := make(chan result, 1), make(chan struct{})
	defer close(returned)
	r := router{client: c, group: group, latency: c.getLatency(method.Name()), startTime: time.Now(), isRetryDue: true, backoff: retry.Backoff{Initial: 10 * time.Millisecond, Max: 200 * time.Millisecond}}
	r.request = any(request).(rpc.Message)
	var copies deliveries
	if method.IsMutation() {
		defer func() {
			if err = copies.classifyMutationError(err); err == nil {
				RecordEffect(ctx)
			}
		}()
	}
	r.send = func(sent attempt) {
		copies.recordSend()
		if r.failureCount > 0 && r.failureCount <= immediateRetryCount && r.isLarge() {
			progress.GetTimer(ctx).Restart() // The upload to a follower would otherwise count as held by the leader.
		}
		deliverResult := func(response *Response, err error) {
			select {
			case results <- result{sent, response, err}:
			default: // A callback must not block, and a dropped result would leave its copy in flight for ever.
				go func() {
					select {
					case results <- result{sent, response, err}:
					case <-returned:
					}
				}()
			}
		}
		if sent.proxy == "" {
			method.StartTimed(c.pool, sent.address, request, retry.GetAttemptTimeout(ctx), deliverResult)
		} else {
			method.StartForwarded(c.pool, sent.proxy, sent.address, request, retry.GetAttemptTimeout(ctx), deliverResult)
		}
	}
	if !c.getStatus(first).Unresponsive {
		r.preferred = first
	}
	timer := time.NewTimer(pollInterval)
	defer timer.Stop()
	for isDue := true; ctx.Err() == nil; {
		if isDue {
			if address := r.selectServer(); address != "" {
				r.send(attempt{address: address, sendTime: r.lastSendTime})
			}
		}
		select {
		case result := <-results:
			copies.recordResult(result.err)
			if r.isFinal(result.address, result.err) {
				r.latency.Record(time.Since(result.sendTime))
				return result.response, result.address, result.err
			}
			isDue = false
			timer.Reset(r.recordFailure(result.attempt, result.err))
		case <-timer.C:
			isDue = true
			timer.Reset(pollInterval)
		case <-ctx.Done():
		}
	}
	return nil, "", retry.NewTimeoutError(ctx, fmt.Sprintf("%s in metadata group %d", method.Name(), group), r.lastCause)
}

// router decides where and when one Call sends copies of its request.
type router struct {
	client    *Client
	group     uint32
	request   rpc.Message
	latency   *retry.LatencyPeak
	startTime time.Time
	send      func(attempt)
	forwarding
	// inFlight has the latest unanswered copy per server.
	inFlight []attempt
	// preferred is the server that the last reply pointed to, if any.
	preferred string
	// last is the position in the rotation over the servers.
	last          string
	rotationCount int
	// confirmed is the server that the last reply redirected to, if it has a copy in flight.
	confirmed string
	// lastSendTime is when any copy was last sent.
	lastSendTime time.Time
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

type attempt struct {
	address string
	// proxy is the server that forwards the copy to address, if any.
	proxy    string
	sendTime time.Time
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
func (r *router) recordFailure(failed attempt, err error) time.Duration {
	if failed.proxy != "" {
		return r.recordForwardFailure(failed, err)
	}
	address := failed.address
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
	if isLeaderSilent && r.tryForward(address, r.preferred) {
		r.preferred = ""
		return max(pollInterval, r.getAgeDelay())
	}
	// Every second redirect waits, because during an election servers can point at each other.
	r.followedRedirect = !r.followedRedirect && r.preferred != "" && !isLeaderSilent
	if r.failureCount <= immediateRetryCount || r.followedRedirect {
		return 0
	}
	return r.backoff.NextDelay()
}

// selectServer returns the server that gets a copy now and records the attempt, or returns "".
func (r *router) selectServer() string {
	address := r.preferred
	if stuck := r.findStuckServer(); stuck != "" {
		address, r.hasRepeated = stuck, true
	} else if address == "" || !r.canSend(address) {
		if !r.isRetryDue && !r.isProbeDue() {
			return ""
		}
		address = r.rotate()
	}
	if address != "" {
		r.removeAttempt(address)
		r.preferred, r.isRetryDue, r.lastSendTime = "", false, time.Now()
		r.inFlight = append(r.inFlight, attempt{address: address, sendTime: r.lastSendTime})
	}
	return address
}

// findStuckServer returns the server that is due a second copy, or "".
func (r *router) findStuckServer() string {
	for _, a := range r.inFlight {
		if !r.hasRepeated && retry.IsRequestStuck(r.client.getStatus(a.address), a.sendTime) {
			return a.address
		}
	}
	return ""
}

func (r *router) isLarge() bool { return r.request.SizeVT() >= largeRequestSize }

// isUploading reports whether a large copy may still be crossing a slow link, which further copies would only share.
func (r *router) isUploading(a attempt, status rpc.ServerStatus) bool {
	pause := min(time.Since(a.sendTime), time.Since(status.TransferTime))
	return status.ReceivedBytes > 0 && !status.AcknowledgedTime.After(a.sendTime) && pause < maxUploadPause+status.RoundTrip && r.isLarge()
}

// isLinkCongested reports whether a small copy for address, or its response, is late behind bytes other than this client's
// blocks. The server does not count as unresponsive, because those bytes keep arriving.
func (r *router) isLinkCongested(address string) bool {
	index := r.findAttempt(address)
	if index < 0 || r.request.SizeVT() >= maxBypassSize {
		return false
	}
	status, sendTime := r.client.getStatus(address), r.inFlight[index].sendTime
	delay := time.Since(sendTime)
	if r.client.ownAddress == "" { // The bulk bytes between metadata servers are Raft's, and a detour avoids them.
		delay = min(delay, time.Since(status.TransferTime))
	}
	return status.AcknowledgedTime.Sub(sendTime) < minProbeDelay && delay >= maxLinkDelay+4*r.client.GetRoundTrip()
}

// getAgeDelay returns a delay between probes that grows with the age of the call, so that thousands of
// queued operations cause little traffic.
func (r *router) getAgeDelay() time.Duration { return time.Since(r.startTime) / 8 }

// isProbeDue reports whether every server with a copy in flight is silent or slow.
func (r *router) isProbeDue() bool {
	delay, sinceSend := r.getAgeDelay(), time.Since(r.lastSendTime)
	for index, a := range r.inFlight {
		switch status := r.client.getStatus(a.address); {
		case r.isUploading(a, status):
			return false
		case status.Unresponsive:
			// A leader that the other servers still follow is more likely congested than gone.
			if a.address == r.confirmed && sinceSend < delay {
				return false
			}
		case index == 0 && status.AcknowledgedTime.Sub(a.sendTime) < minProbeDelay && !r.isLinkCongested(a.address):
			return false // The request may still be on a slow link.
		case sinceSend < max(minProbeDelay, delay, r.latency.GetSlowThreshold()):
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
	return slices.IndexFunc(r.inFlight, func(a attempt) bool { return a.address == address })
}

func (r *router) removeAttempt(address string) {
	if index := r.findAttempt(address); index >= 0 {
		r.inFlight = slices.Delete(r.inFlight, index, index+1)
	}
}
