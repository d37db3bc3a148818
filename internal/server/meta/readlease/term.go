package readlease

import (
	"context"
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	maxHolderCount     = 1 << 17
	maxRecalledObjects = 1 << 16
)

type volumeObject struct {
	volume format.VolumeID
	Object
}

// termState is what a leader knows about holders during one term. Its deadlines count from startTime. A clock
// that misses a pause of this server only lengthens the waits.
type termState struct {
	lifetime  context.Context
	number    uint64
	startTime time.Time
	// recallTimes has the last recall of each object.
	recallTimes *lru.Cache[volumeObject, time.Time]

	mutex            failstop.Mutex
	holders          map[holderKey]*holderState
	suspendedVolumes []format.VolumeID
	// blockedChangeCounts is positive for each object whose change waits for a recall.
	blockedChangeCounts map[volumeObject]int
}

// recall is a recalled lease that is neither released nor revoked.
type recall struct {
	lease *wire.ReadLease
	// delayLimit is until when a renewal can raise expiry, which is when the last one that did so runs out.
	delayLimit, expiry time.Duration
}

type holderState struct {
	// expiry is when the renewals of this term run out, and retentionEnd when the holder counts as abandoned.
	expiry, retentionEnd time.Duration
	// sequence is the highest of any renewal.
	sequence        uint64
	suspensionCount int
	// suspensionSequence is the highest of any suspension that this leader has begun on the holder's behalf.
	suspensionSequence     uint64
	pendingSuspensionCount int
	// recalls is keyed by token.
	recalls map[uint64]*recall
	// changed is closed and replaced after each event that a call may wait for.
	changed chan struct{}
}

func (h *holderState) notifyWaiters() {
	close(h.changed)
	h.changed = make(chan struct{})
}

func (h *holderState) listRecalled() (leases []*wire.ReadLease) {
	for _, r := range h.recalls {
		leases = append(leases, r.lease)
	}
	return leases
}

// findRecalls returns the pending recalls among leases.
func (h *holderState) findRecalls(leases []*wire.ReadLease) (pending []*recall) {
	for _, lease := range leases {
		if r := h.recalls[lease.Token]; r != nil {
			pending = append(pending, r)
		}
	}
	return pending
}

func newTermState(lifetime context.Context, number uint64) *termState {
	t := &termState{lifetime: lifetime, number: number, startTime: time.Now(), holders: map[holderKey]*holderState{}, blockedChangeCounts: map[volumeObject]int{}}
	t.recallTimes, _ = lru.New[volumeObject, time.Time](maxRecalledObjects) // It fails only for a size below 1.
	return t
}

func (t *termState) getAge() time.Duration { return time.Since(t.startTime) }

func (t *termState) newEndedError() error {
	return errcode.New(errcode.NotLeader, "this server's leadership of term %d has ended", t.number)
}

// lockHolder locks t.mutex and returns the state of a holder, which it adds if necessary.
func (t *termState) lockHolder(key holderKey) *holderState {
	t.mutex.Lock()
	if t.holders[key] == nil {
		t.holders[key] = &holderState{retentionEnd: holderRetention, recalls: map[uint64]*recall{}, changed: make(chan struct{})}
	}
	return t.holders[key]
}

// admitHolder precedes each request of a holder.
func (t *termState) admitHolder(key holderKey) error {
	t.mutex.Lock()
	isFull := len(t.holders) >= maxHolderCount && t.holders[key] == nil
	t.mutex.Unlock()
	if isFull {
		return errcode.New(errcode.TooLarge, "the shard has %d lease holders", maxHolderCount)
	}
	t.lockHolder(key).retentionEnd = t.getAge() + holderRetention
	t.mutex.Unlock()
	return nil
}

// extendHolder records a renewal, unless the volume is suspended. The reply must deliver recalled, and wait until
// the holder's record is past suspensionSequence.
func (t *termState) extendHolder(key holderKey, sequence uint64) (recalled []*wire.ReadLease, suspensionSequence uint64, isExtended bool) {
	holder := t.lockHolder(key)
	defer t.mutex.Unlock()
	if slices.Contains(t.suspendedVolumes, key.volume) {
		return nil, 0, false
	}
	holder.expiry, holder.sequence = t.getAge()+wire.ReadLeaseDuration, max(holder.sequence, sequence)
	return holder.listRecalled(), holder.suspensionSequence, true
}

// delayRecalls makes the recalls of tokens wait until the holder's renewals so far have run out, and returns those that do.
func (t *termState) delayRecalls(key holderKey, tokens []uint64) (delayed []*wire.ReadLease) {
	holder := t.lockHolder(key)
	defer t.mutex.Unlock()
	for _, token := range tokens {
		if r := holder.recalls[token]; r != nil && t.getAge() < r.delayLimit {
			r.expiry, delayed = max(r.expiry, holder.expiry), append(delayed, r.lease)
		}
	}
	return delayed
}

func (t *termState) countBlockedChange(conflict *ConflictError, delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for holder, leases := range conflict.leases {
		for _, lease := range leases {
			object := volumeObject{holder.volume, getObject(lease)}
			if t.blockedChangeCounts[object] += delta; t.blockedChangeCounts[object] == 0 {
				delete(t.blockedChangeCounts, object)
			}
		}
	}
}

func (t *termState) hasBlockedChange(object volumeObject) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.blockedChangeCounts[object] > 0
}

// beginSuspension reports whether all renewals of the holder have run out, those of earlier terms included. The
// caller may then propose a suspension with sequence in this term, and calls endSuspension afterwards.
func (t *termState) beginSuspension(key holderKey, sequence uint64) bool {
	holder := t.lockHolder(key)
	defer t.mutex.Unlock()
	if t.getAge() < max(holder.expiry, wire.ReadLeaseDuration) {
		return false
	}
	holder.suspensionSequence = max(holder.suspensionSequence, sequence)
	holder.pendingSuspensionCount++
	return true
}

func (t *termState) endSuspension(key holderKey) {
	t.lockHolder(key).pendingSuspensionCount--
	t.mutex.Unlock()
}

func (t *termState) suspendHolder(key holderKey, sequence uint64, isClosing bool) {
	holder := t.lockHolder(key)
	defer t.mutex.Unlock()
	if sequence > holder.sequence {
		holder.expiry = 0
		holder.suspensionCount++
		holder.notifyWaiters()
	}
	if isClosing {
		holder.retentionEnd = 0
	}
}

// waitForDeadline returns when ctx ends, or at the deadline that getDeadline gives for the holder's latest state.
// getDeadline runs under t.mutex.
func (t *termState) waitForDeadline(ctx context.Context, key holderKey, getDeadline func(holder *holderState, age time.Duration) time.Duration) error {
	for ctx.Err() == nil && t.lifetime.Err() == nil {
		holder := t.lockHolder(key)
		age := t.getAge()
		remaining, changed := getDeadline(holder, age)-age, holder.changed
		t.mutex.Unlock()
		if remaining <= 0 {
			return nil
		}
		select {
		case <-time.After(remaining):
		case <-changed:
		case <-ctx.Done():
		case <-t.lifetime.Done():
		}
	}
	return t.newEndedError()
}

// waitForRecalls returns the pending recalls of a holder once there are any, or after recallPollTimeout.
func (t *termState) waitForRecalls(ctx context.Context, key holderKey) (recalled []*wire.ReadLease, isUsable bool) {
	timeout := t.getAge() + recallPollTimeout
	// The renewal stands even if the term ends.
	_ = t.waitForDeadline(ctx, key, func(holder *holderState, _ time.Duration) time.Duration {
		recalled, isUsable = holder.listRecalled(), !slices.Contains(t.suspendedVolumes, key.volume)
		if len(recalled) > 0 || !isUsable {
			return 0
		}
		return timeout
	})
	return recalled, isUsable
}

// recallLeases returns once leases have ended, the holder has suspended them, or they have expired.
func (t *termState) recallLeases(key holderKey, leases []*wire.ReadLease) (hasExpired bool, err error) {
	holder := t.lockHolder(key)
	for _, lease := range leases {
		if holder.recalls[lease.Token] == nil {
			holder.recalls[lease.Token] = &recall{lease: lease, delayLimit: t.getAge() + wire.MaxRecallDelay}
		}
	}
	holder.notifyWaiters()
	uninformedExpiry := holder.expiry // Later renewals deliver the recall.
	suspensionCount := holder.suspensionCount
	t.mutex.Unlock()
	err = t.waitForDeadline(t.lifetime, key, func(holder *holderState, age time.Duration) time.Duration {
		pending := holder.findRecalls(leases)
		isPending := len(pending) > 0
		hasSuspended := holder.suspensionCount != suspensionCount
		// Early in a term, a suspension may be older than a renewal by another leader. Only the record can tell.
		hasExpired = isPending && (!hasSuspended || t.getAge() >= wire.ReadLeaseDuration)
		if !isPending || hasSuspended {
			return 0
		}
		// An earlier leader may have renewed the holder until just before this term.
		deadline := max(uninformedExpiry, wire.ReadLeaseDuration)
		for _, r := range pending {
			deadline = max(deadline, r.expiry)
		}
		if deadline <= age {
			for _, r := range pending {
				r.delayLimit = 0 // The caller revokes it.
			}
		}
		return deadline
	})
	return hasExpired, err
}

// finishRecalls follows the command that has released or revoked leases.
func (t *termState) finishRecalls(key holderKey, leases []*wire.ReadLease) {
	holder := t.lockHolder(key)
	defer t.mutex.Unlock()
	for _, lease := range leases {
		delete(holder.recalls, lease.Token)
	}
	holder.notifyWaiters()
}

// setSuspendedVolumes replaces the volumes in which renewals are refused, and returns their holders.
func (t *termState) setSuspendedVolumes(volumes []format.VolumeID) (holders []holderKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.suspendedVolumes = volumes
	for key, holder := range t.holders {
		if slices.Contains(volumes, key.volume) {
			holder.notifyWaiters()
			holders = append(holders, key)
		}
	}
	return holders
}

// waitForExpiry returns once the renewals of holders, and all renewals of earlier terms, have run out.
func (t *termState) waitForExpiry(holders []holderKey) error {
	for _, key := range holders {
		if err := t.waitForDeadline(t.lifetime, key, func(holder *holderState, _ time.Duration) time.Duration { return holder.expiry }); err != nil {
			return err
		}
	}
	return periodic.Sleep(t.lifetime, wire.ReadLeaseDuration-t.getAge())
}

func (t *termState) isAbandoned(key holderKey) bool {
	holder := t.lockHolder(key)
	defer t.mutex.Unlock()
	return holder.retentionEnd <= t.getAge()
}

func (t *termState) forgetAbandonedHolders() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	age := t.getAge()
	maps.DeleteFunc(t.holders, func(_ holderKey, holder *holderState) bool {
		return max(holder.retentionEnd, holder.expiry) <= age && len(holder.recalls) == 0 && holder.pendingSuspensionCount == 0
	})
}
