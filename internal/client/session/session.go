package session

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// renewalsPerTimeout is how often a session is renewed within its timeout.
const renewalsPerTimeout = 5

// maxRememberedSessions bounds sessionKeeper.openedIDs.
const maxRememberedSessions = 1024

// session is the immutable result of one opening or renewal.
type session struct {
	id      uint64
	timeout time.Duration
	// renewalAddress is empty unless the leader has named a server for the renewals.
	renewalAddress string
	renewedAt      time.Time
	// renewedAtWall has no monotonic reading.
	renewedAtWall time.Time
	// hasDevice is set once the cluster has recorded the session's device.
	hasDevice bool
}

// isFresh reports whether the session is very likely alive. The answer only spares applications
// OutcomeUnknown errors; safety does not depend on it. The wall clock is consulted as well, because
// the monotonic clock stops while a laptop is suspended.
func (s *session) isFresh(wallTime time.Time) bool {
	return max(time.Since(s.renewedAt), wallTime.Sub(s.renewedAtWall)) < s.timeout*2/3
}

// sessionKeeper opens a session on demand, renews it, and replaces it once it has expired.
type sessionKeeper struct {
	client  *Client
	current atomic.Pointer[session]
	// openedIDs has the IDs of the newest sessions, ascending. A stored slice is immutable.
	openedIDs atomic.Pointer[[]uint64]
	// renewal admits one opening or renewal at a time, and guards isRenewing and connection.
	renewal    *semaphore.Weighted
	isRenewing bool
	// connection is nil unless the last renewal waited behind blocks.
	connection *renewalConnection
}

func newSessionKeeper(client *Client) *sessionKeeper {
	keeper := &sessionKeeper{client: client, renewal: semaphore.NewWeighted(1)}
	keeper.openedIDs.Store(new([]uint64))
	return keeper
}

// GetSessionID returns the ID of a session that was recently confirmed to be alive. Later sessions have higher IDs.
func (c *Client) GetSessionID(ctx context.Context) (uint64, error) {
	if err := c.CheckOpen(); err != nil {
		return 0, err
	}
	current := c.sessions.current.Load()
	for current == nil || !c.isUsable(current) {
		if err := c.sessions.renew(ctx, current); err != nil {
			return 0, err
		}
		current = c.sessions.current.Load()
	}
	return current.id, nil
}

// IsSessionFresh reports whether GetSessionID would return id without a request.
func (c *Client) IsSessionFresh(id uint64) bool {
	current := c.sessions.current.Load()
	return current != nil && current.id == id && c.isUsable(current)
}

func (c *Client) isUsable(s *session) bool {
	return s.isFresh(c.config.WallClock()) && (s.hasDevice || !c.deviceRole.isNeeded.Load())
}

// IsOwnSession reports whether this client has opened the session id, which may have ended.
func (c *Client) IsOwnSession(id uint64) bool {
	_, isFound := slices.BinarySearch(*c.sessions.openedIDs.Load(), id)
	return isFound
}

// renew extends the observed session, or opens a new one if there is none or it has expired. It does
// nothing if another caller has done so meanwhile.
func (k *sessionKeeper) renew(ctx context.Context, observed *session) error {
	ctx, cancel := k.client.WithTimeout(ctx)
	defer cancel()
	if err := k.renewal.Acquire(ctx, 1); err != nil {
		return errcode.New(errcode.Unavailable, "renew session: %v", err)
	}
	defer k.renewal.Release(1)
	if k.current.Load() != observed {
		return nil
	}

	var reply *wire.Session
	var err error
	start, wallStart := time.Now(), k.client.config.WallClock().Round(0)
	deviceKey := k.client.getSessionDeviceKey()
	if observed != nil {
		reply, err = k.sendRenewal(ctx, observed)
	}
	if err == nil && observed != nil && deviceKey != nil && !observed.hasDevice {
		_, err = metaclient.Call(ctx, k.client.meta, format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{Id: observed.id, DeviceKey: deviceKey})
	}
	if observed == nil || errors.Is(err, errcode.SessionExpired) {
		reply, err = metaclient.Call(ctx, k.client.meta, format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{DeviceKey: deviceKey})
	}
	if err != nil {
		return err
	}
	renewed := &session{id: reply.Id, renewalAddress: reply.RenewalAddress, timeout: time.Duration(reply.TimeoutMs) * time.Millisecond, renewedAt: start, renewedAtWall: wallStart, hasDevice: deviceKey != nil}
	if ids := *k.openedIDs.Load(); !k.client.IsOwnSession(renewed.id) {
		ids = slices.Concat(ids[max(0, len(ids)+1-maxRememberedSessions):], []uint64{renewed.id})
		k.openedIDs.Store(&ids)
	}
	// A session that a shard refused during the call stays discarded.
	if !k.current.CompareAndSwap(observed, renewed) {
		return nil
	}
	k.client.meta.NotePlacementEpoch(reply.PlacementEpoch)
	if (observed == nil || observed.id != renewed.id) && k.isRenewing && k.client.recoverSession != nil {
		k.client.StartTask(func(ctx context.Context) { k.client.recoverSession(ctx, renewed.id) })
	}
	if !k.isRenewing {
		k.isRenewing = k.client.StartTask(func(ctx context.Context) { k.renewPeriodically(ctx, renewed.timeout/renewalsPerTimeout) })
	}
	return nil
}

func (k *sessionKeeper) renewPeriodically(ctx context.Context, interval time.Duration) {
	for range periodic.Ticks(ctx, interval) {
		if err := k.renew(ctx, k.current.Load()); err != nil && ctx.Err() == nil {
			k.client.config.Logger.Warn("session renewal failed", "error", err)
		}
	}
}

// DiscardSession forgets the session with the given ID, after a shard has refused it.
func (c *Client) DiscardSession(id uint64) {
	for current := c.sessions.current.Load(); current != nil && current.id == id; current = c.sessions.current.Load() {
		c.sessions.current.CompareAndSwap(current, nil)
	}
}

// close ends the session. If the cluster is unreachable, the session expires instead.
func (k *sessionKeeper) close() {
	if current := k.current.Swap(nil); current != nil {
		ctx, cancel := context.WithTimeout(context.Background(), CleanupTimeout)
		defer cancel()
		_, _ = metaclient.Call(ctx, k.client.meta, format.ClusterGroup, wire.CloseSession, &wire.SessionRequest{Id: current.id})
	}
}
