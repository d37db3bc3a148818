package readlease

import (
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// idleTimeout is how long renewals go on after the last use of a shard's leases.
	idleTimeout = 5 * time.Second
	// minTimeToWait is the remaining time from which a renewal may wait for a recall.
	minTimeToWait     = 800 * time.Millisecond
	renewalRetryDelay = 250 * time.Millisecond
	// minPinnedTimeToWait replaces minTimeToWait while there are pins, whose holders stop well before the time is over.
	minPinnedTimeToWait = 1400 * time.Millisecond
	// delayedRecallInterval is the time between two renewals while a pin delays a recall, which the shard repeats at once.
	delayedRecallInterval = 50 * time.Millisecond
	// acquisitionInterval bounds the Raft entries that a client causes while it walks a tree.
	acquisitionInterval = 5 * time.Millisecond
	// refusalDelay is how long an object is not requested after two refusals within that time.
	refusalDelay = time.Second
	// maxQueueLength bounds the unsent requests and releases of a shard. It exceeds the objects of a full Cache.
	// A release that does not fit is left to a recall.
	maxQueueLength = 128 * wire.MaxReadLeasesPerRequest
)

type refusal struct{ time, retryTime time.Time }

// shard acquires and renews the leases in one shard. Cache.mutex guards its fields.
type shard struct {
	*Cache
	index uint32
	// incarnation is the wire.LeaseHolderRecord.Incarnation of all granted leases, or 0 if there are none.
	incarnation uint64
	// renewalTime is when the last successful renewal was sent, or nil if the leases are not usable.
	renewalTime *instant
	lastUseTime time.Time
	// suspensionSequence is as in wire.RenewReadLeasesRequest.
	suspensionSequence uint64
	// requested and released wait for the next acquisition, and recalled for the next renewal.
	requested, released, recalled []*wire.ReadLease
	isAcquiring, isRenewing       bool
	// pins keep the leases renewed. pinReleased is signaled when one that delayed a recall has ended.
	pins        map[*entry]struct{}
	pinReleased chan struct{}
	// cancelRenewal, unless nil, abandons the last renewal.
	cancelRenewal context.CancelFunc
	// answered, unless nil, is closed at the end of the next acquisition or renewal.
	answered chan struct{}
	// hasRenewalFailed describes the last renewal.
	hasRenewalFailed bool
}

// requestLease reports whether it has queued a request for the entry's version.
func (s *shard) requestLease(object Object, e *entry) bool {
	return s.queueLease(&s.requested, object, e)
}

func (s *shard) queueRelease(object Object, e *entry) { s.queueLease(&s.released, object, e) }

func (s *shard) queueLease(queue *[]*wire.ReadLease, object Object, e *entry) bool {
	if len(*queue) >= maxQueueLength {
		return false
	}
	*queue = append(*queue, &wire.ReadLease{
		File: object.File[:], IsContents: object.IsContents, Token: e.token,
		Version: e.version.Number, StoredBlockCount: e.version.StoredBlockCount, IsRequired: e.pin != nil && e.pin.isRequired,
	})
	s.isAcquiring = s.isAcquiring || s.volume.Client.StartTask(s.runAcquisitions)
	return true
}

// takeBatch removes as many leases from queue as fit in a request.
func takeBatch(queue *[]*wire.ReadLease) []*wire.ReadLease {
	count := min(len(*queue), wire.MaxReadLeasesPerRequest)
	batch := (*queue)[:count:count]
	if *queue = (*queue)[count:]; len(*queue) == 0 {
		*queue = nil
	}
	return batch
}

// runAcquisitions sends one request at a time, until the queues are empty.
func (s *shard) runAcquisitions(ctx context.Context) {
	for range periodic.ImmediateTicks(ctx, acquisitionInterval) {
		request := s.takeAcquisition()
		if request == nil {
			return
		}
		response, err := session.Call(ctx, s.volume.Client, s.index, wire.AcquireReadLeases, request) // A failure grants nothing.
		s.applyGrants(request.Requested, response, err)
	}
}

// takeAcquisition returns the next request, or nil if runAcquisitions must end.
func (s *shard) takeAcquisition() *wire.AcquireReadLeasesRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isAcquiring = len(s.requested)+len(s.released) > 0; !s.isAcquiring {
		return nil
	}
	requested := slices.DeleteFunc(takeBatch(&s.requested), func(lease *wire.ReadLease) bool {
		_, e := s.findEntry(lease)
		return e == nil
	})
	return &wire.AcquireReadLeasesRequest{Shard: s.index, Holder: s.holder, Requested: requested, Released: takeBatch(&s.released)}
}

func (s *shard) applyGrants(requested []*wire.ReadLease, response *wire.AcquireReadLeasesResponse, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.notifyWaiters()
	grantedTokens := slices.Sorted(slices.Values(response.GetGrantedTokens()))
	if len(grantedTokens) > 0 && response.Incarnation != s.incarnation {
		s.resetLeases(response.Incarnation)
		if len(s.pins) > 0 && s.cancelRenewal != nil {
			s.cancelRenewal() // It may wait for a recall, and would then not cover the new incarnation.
		}
	}
	for _, lease := range response.GetRequired() {
		granted := Version{lease.Version, lease.StoredBlockCount}
		if _, e := s.findEntry(lease); e != nil && e.version.isBefore(granted) {
			s.removeFacts(e)
			e.version = granted
		}
	}
	for _, lease := range requested {
		object, e := s.findEntry(lease)
		switch _, isGranted := slices.BinarySearch(grantedTokens, lease.Token); {
		case e != nil && e.pin != nil:
			s.answerPins(e, isGranted, slices.Contains(response.GetPostponedTokens(), lease.Token), err)
		case !isGranted:
			s.recordRefusal(object, e)
		case e != nil:
			e.isGranted = true
			s.recordUse()
		}
	}
}

// recordRefusal removes e, which may be nil. One refusal alone may follow from a race with an own change.
func (s *shard) recordRefusal(object Object, e *entry) {
	if e != nil {
		s.entries.Remove(object)
	}
	next := refusal{time: time.Now()}
	if previous, _ := s.refusals.Peek(object); next.time.Sub(previous.time) < refusalDelay {
		next.retryTime = next.time.Add(refusalDelay)
	}
	s.refusals.Add(object, next)
}

// resetLeases drops the granted leases, because the shard no longer knows which of them it has revoked.
func (s *shard) resetLeases(incarnation uint64) {
	if s.incarnation != 0 {
		for _, object := range s.entries.Keys() {
			if e, _ := s.entries.Peek(object); e.isGranted && s.getShard(object) == s {
				s.releaseLease(object)
			}
		}
	}
	s.incarnation, s.renewalTime = incarnation, nil
}

// recordUse keeps the leases renewed for idleTimeout.
func (s *shard) recordUse() {
	s.lastUseTime = time.Now()
	s.isRenewing = s.isRenewing || s.incarnation != 0 && s.volume.Client.StartTask(s.runRenewals)
}

// runRenewals sends one renewal at a time, until the leases are idle and suspended.
func (s *shard) runRenewals(ctx context.Context) {
	for isSuspended := false; ctx.Err() == nil; {
		s.mutex.Lock()
		isActive := s.incarnation != 0 && (time.Since(s.lastUseTime) < idleTimeout || len(s.pins) > 0)
		s.isRenewing = isActive || !isSuspended
		s.mutex.Unlock()
		switch {
		case isActive:
			s.renewLeases(ctx)
		case !isSuspended:
			s.suspend(ctx, wire.RenewReadLeasesRequest_SUSPEND)
		default:
			return
		}
		isSuspended = !isActive
	}
}

func (s *shard) renewLeases(ctx context.Context) {
	s.mutex.Lock()
	sendTime, incarnation, request := s.readClocks(), s.incarnation, s.newRenewal(wire.RenewReadLeasesRequest_RENEW)
	request.DelayedTokens = s.takeDelayedTokens()
	if remaining := s.getRemainingTime(sendTime); remaining >= minPinnedTimeToWait || remaining >= minTimeToWait && len(s.pins) == 0 {
		request.Action = wire.RenewReadLeasesRequest_RENEW_AND_WAIT
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.cancelRenewal = cancel
	s.mutex.Unlock()
	response, err := s.sendRenewal(ctx, request)
	if err == nil && !response.IsRefused {
		if isWaitingForPin := s.applyRenewal(response, sendTime, incarnation); isWaitingForPin {
			select {
			case <-s.pinReleased:
			case <-time.After(delayedRecallInterval):
			case <-ctx.Done():
			}
		}
		return
	}
	s.recordRenewalFailure()
	if err == nil {
		s.suspend(ctx, wire.RenewReadLeasesRequest_SUSPEND)
	}
	_ = periodic.Sleep(ctx, renewalRetryDelay)
}

// applyRenewal handles the reply to a renewal that was sent at sendTime, under incarnation. isWaitingForPin is set if
// there are recalls, of which none can be acknowledged yet.
func (s *shard) applyRenewal(response *wire.RenewReadLeasesResponse, sendTime instant, incarnation uint64) (isWaitingForPin bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.notifyPins()
	defer s.notifyWaiters()
	s.hasRenewalFailed = false
	s.recalled = nil // The shard repeats a recall until it is acknowledged.
	s.releaseSiblings(response.Recalled)
	for _, lease := range response.Recalled {
		object, e := s.findEntry(lease)
		if e != nil && e.pin != nil {
			s.recallPins(e, slices.Contains(response.CoveredTokens, lease.Token), sendTime)
			continue
		}
		if s.recalled = append(s.recalled, lease); e != nil {
			s.entries.Remove(object)
		}
	}
	switch s.incarnation {
	case response.Incarnation:
		s.renewalTime = &sendTime
	case incarnation:
		s.resetLeases(response.Incarnation)
	}
	return len(response.Recalled) > 0 && len(s.recalled) == 0 && s.renewalTime != nil
}

// releaseSiblings releases the files of each directory that is recalled together with a child, as by a removal. No name leads to
// them without a request now, and the removal of each would wait for a recall of its own.
func (s *shard) releaseSiblings(recalled []*wire.ReadLease) {
	entries := map[Object]*entry{}
	for _, lease := range recalled {
		if object, e := s.findEntry(lease); e != nil {
			entries[object] = e
		}
	}
	for _, directory := range entries {
		children := slices.Collect(directory.iterateChildren)
		if !slices.ContainsFunc(children, func(child Object) bool { return entries[child] != nil }) {
			continue
		}
		for _, child := range children {
			if e, ok := s.entries.Peek(child); ok && entries[child] == nil && s.changeCounts[child] == 0 && !e.hasChildren() {
				s.releaseLease(child)
			}
		}
	}
}

// suspend stops the use of the leases until the next renewal. If the request is lost, a recall only waits longer.
func (s *shard) suspend(ctx context.Context, action wire.RenewReadLeasesRequest_Action) {
	s.mutex.Lock()
	s.renewalTime = nil
	if s.notifyPins(); len(s.pins) > 0 { // Their holders need the remaining time to stop.
		s.mutex.Unlock()
		return
	}
	request := s.newRenewal(action)
	s.suspensionSequence = request.Sequence
	s.mutex.Unlock()
	_, _ = s.sendRenewal(ctx, request)
}

func (s *shard) newRenewal(action wire.RenewReadLeasesRequest_Action) *wire.RenewReadLeasesRequest {
	return &wire.RenewReadLeasesRequest{
		Shard: s.index, Holder: s.holder, Action: action, Released: takeBatch(&s.recalled),
		Sequence: s.issueNumber(), SuspensionSequence: s.suspensionSequence,
	}
}

// sendRenewal gives up once a reply could renew nothing.
func (s *shard) sendRenewal(ctx context.Context, request *wire.RenewReadLeasesRequest) (*wire.RenewReadLeasesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, usableDuration)
	defer cancel()
	return session.Call(ctx, s.volume.Client, s.index, wire.RenewReadLeases, request)
}
