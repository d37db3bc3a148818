package readlease

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxPinRetryDelay bounds the time between two requests for a lease that was postponed or is contended.
const maxPinRetryDelay = 100 * time.Millisecond

var errPinRefused = errcode.New(errcode.Overloaded, "the shard has no room for another read lease")

// pinState is shared by the pins of one lease. Cache.mutex guards its fields.
type pinState struct {
	count int
	// isRequired is as in wire.ReadLease.
	isRequired bool
	// isEnding asks for the release of the pins. isLost is also set if the lease can have ended.
	isEnding, isLost bool
	// hasRefusedChange is set by Change.RecordRefusal. The lease then ends with its pins.
	hasRefusedChange bool
	// isRecalled is set once a change waits for that release.
	isRecalled bool
	// renewalTime is that of the last renewal that covers the lease while isEnding is set, or nil.
	renewalTime *instant
	// wasRenewed is set once a renewal has followed the grant.
	wasRenewed bool
	// isRefused is set if the lease was not granted, and err unless another request can succeed.
	isRefused bool
	err       error
	// changed is closed and replaced after each event that can change a PinStatus.
	changed chan struct{}
}

func (p *pinState) notifyHolders() {
	close(p.changed)
	p.changed = make(chan struct{})
}

// Pin keeps a lease renewed, and delays the acknowledgement of its recall until Release. What its holder reads after
// AcquirePin is current whenever the pin has time remaining, apart from this client's own changes.
type Pin struct {
	shard  *shard
	object Object
	entry  *entry
	state  *pinState
}

// PinStatus describes a Pin until Changed is closed.
type PinStatus struct {
	// RemainingTime is for how long no other client can change the object. A renewal can raise it, even from 0.
	RemainingTime time.Duration
	// IsEnding asks the holder to drop what it has read, and to call Release.
	IsEnding bool
	// IsQueued is set while an own change of the object may be waiting for the one that has recalled the lease.
	IsQueued bool
	Changed  <-chan struct{}
}

// AcquirePin waits for a lease on object. fetchVersion reads the object's current version.
func (c *Cache) AcquirePin(ctx context.Context, object Object, fetchVersion func(context.Context) (Version, error)) (*Pin, error) {
	client := c.volume.Client
	for backoff := (retry.Backoff{Initial: time.Millisecond, Max: maxPinRetryDelay}); ; {
		pin, err := c.tryPin(ctx, object)
		if errors.Is(err, errPinRefused) { // A deleted object is refused too.
			_, fetchErr := fetchVersion(ctx)
			err = cmp.Or(fetchErr, err)
		}
		if pin != nil || err != nil {
			return pin, err
		}
		if err := cmp.Or(periodic.Sleep(ctx, backoff.NextDelay()), client.CheckOpen()); err != nil {
			return nil, err
		}
	}
}

// tryPin returns nil and no error if the caller must try again.
func (c *Cache) tryPin(ctx context.Context, object Object) (*Pin, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.getShard(object)
	e, isRequested := c.entries.Get(object)
	if isRequested && e.hasForeignChange {
		c.releaseLease(object)
		isRequested = false
	}
	if !isRequested {
		e = c.addEntry(object, Version{})
	}
	if e.pin == nil {
		e.pin = &pinState{isRequired: !isRequested, changed: make(chan struct{})}
		s.pins[e] = struct{}{}
	}
	pin := &Pin{s, object, e, e.pin}
	pin.state.count++
	if !isRequested && !s.requestLease(object, e) {
		s.answerPins(e, false, true, nil)
	}
	s.recordUse()
	for !e.isGranted && !pin.state.isLost && ctx.Err() == nil {
		changed := pin.state.changed
		c.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
	// A new lease is used even if its recall has overtaken the grant, or a busy object could never be read.
	if !e.isGranted || pin.state.isLost || isRequested && pin.state.isEnding {
		pin.releaseLocked()
		return nil, cmp.Or(pin.state.err, ctx.Err())
	}
	return pin, nil
}

// answerPins records the answer to the request for the lease of e, or the request's failure with err.
func (s *shard) answerPins(e *entry, isGranted, isPostponed bool, err error) {
	if e.isGranted = isGranted; isGranted {
		s.recordUse()
		e.pin.notifyHolders()
		return
	}
	e.pin.isRefused, e.pin.err = err == nil, err
	if err == nil && e.pin.isRequired && !isPostponed {
		e.pin.err = errPinRefused
	}
	s.endPins(e, true)
}

func (c *Cache) endPins(e *entry, isLost bool) {
	c.removeFacts(e)
	e.pin.isEnding, e.pin.isLost = true, e.pin.isLost || isLost
	e.pin.notifyHolders()
}

// recallPins follows the reply to a renewal that was sent at sendTime, before that takes effect.
func (s *shard) recallPins(e *entry, isCovered bool, sendTime instant) {
	if isCovered {
		e.pin.renewalTime = &sendTime
	} else if !e.pin.isEnding {
		e.pin.renewalTime = s.renewalTime
	}
	e.pin.isRecalled = true
	s.endPins(e, false)
}

// takeDelayedTokens returns the recalled leases with pins, and each new one once. A holder that gets no reply thus stops
// delaying changes.
func (s *shard) takeDelayedTokens() (tokens []uint64) {
	for e := range s.pins {
		if e.isGranted && (e.pin.isEnding || !e.pin.wasRenewed) && len(tokens) < wire.MaxReadLeasesPerRequest {
			tokens, e.pin.wasRenewed = append(tokens, e.token), true
		}
	}
	return tokens
}

func (s *shard) notifyPins() {
	for e := range s.pins {
		e.pin.notifyHolders()
	}
}

// GetHolderID returns the ID under which c holds its leases.
func (c *Cache) GetHolderID() uint64 { return c.holder.Id }

// RecordQueuedChange sets PinStatus.IsQueued for a recalled lease on object until end is called.
func (c *Cache) RecordQueuedChange(object Object) (end func()) {
	addToCount := func(delta int) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.queuedCounts[object] += delta; c.queuedCounts[object] == 0 {
			delete(c.queuedCounts, object)
		}
		if e, ok := c.entries.Peek(object); ok && e.pin != nil {
			e.pin.notifyHolders()
		}
	}
	addToCount(1)
	return func() { addToCount(-1) }
}

// IsPinned reports whether object has a pin.
func (c *Cache) IsPinned(object Object) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e, ok := c.entries.Peek(object)
	return ok && e.pin != nil
}

// GetStatus must precede Release.
func (p *Pin) GetStatus() PinStatus {
	p.shard.mutex.Lock()
	defer p.shard.mutex.Unlock()
	status := PinStatus{IsEnding: p.state.isEnding, IsQueued: p.state.isRecalled && p.shard.queuedCounts[p.object] > 0, Changed: p.state.changed}
	renewalTime := p.shard.renewalTime
	if p.state.isEnding {
		renewalTime = p.state.renewalTime
	}
	if !p.state.isLost {
		status.RemainingTime = max(getRemainingTime(renewalTime, p.shard.readClocks()), 0)
	}
	return status
}

// Release ends the pin. It is called once.
func (p *Pin) Release() {
	p.shard.mutex.Lock()
	defer p.shard.mutex.Unlock()
	p.releaseLocked()
}

func (p *Pin) releaseLocked() {
	s, state := p.shard, p.state
	if state.count--; state.count > 0 {
		return
	}
	p.entry.pin = nil
	delete(s.pins, p.entry)
	switch {
	case state.isRefused:
		s.entries.Remove(p.object)
	case state.isEnding && !state.isLost: // The next renewal acknowledges the recall.
		s.entries.Remove(p.object)
		s.recalled = append(s.recalled, &wire.ReadLease{File: p.object.File[:], IsContents: p.object.IsContents, Token: p.entry.token})
		s.recordUse()
		select {
		case s.pinReleased <- struct{}{}:
		default:
		}
	case state.isLost || state.hasRefusedChange || !s.isEnabled:
		s.releaseLease(p.object)
	}
}
