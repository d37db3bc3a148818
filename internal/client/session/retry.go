package session

import (
	"context"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/retry"
)

// Retrier applies the client's retry policy to one call. Packages metaclient and replica resend a single
// request until a server answers it. A call starts another attempt, with new requests, after these errors:
//
//	StaleKeyEpoch          once it has loaded a later key epoch than the attempt began with
//	ErrReplicaUnreachable  after a backoff, until Config.Timeout has passed since the first such error
//
// Any other error is final. A Retrier is not safe for concurrent use.
type Retrier struct {
	client *Client
	// volume is nil for a call that uses no keys. keyEpoch is at most its epoch at the start of the attempt.
	volume   *Volume
	keyEpoch uint32
	// unreachableSince is zero until an attempt fails with ErrReplicaUnreachable.
	unreachableSince time.Time
	backoff          retry.Backoff
}

// NewRetrier returns the Retrier of a call whose first attempt has not started.
func (v *Volume) NewRetrier() Retrier {
	return Retrier{client: v.Client, volume: v, keyEpoch: v.Keys().Epoch()}
}

// PrepareRetry returns nil when the attempt that failed with cause should be repeated, and otherwise the error
// of the call.
func (r *Retrier) PrepareRetry(ctx context.Context, cause error) error {
	switch {
	case errors.Is(cause, errcode.StaleKeyEpoch) && r.volume != nil:
		err := r.volume.loadOrStartEpoch(ctx, r.keyEpoch+1)
		r.keyEpoch = r.volume.Keys().Epoch()
		return err
	case errors.Is(cause, replica.ErrReplicaUnreachable) && r.waitForReplica(ctx):
		return nil
	}
	return cause
}

// waitForReplica sleeps for the next backoff delay. It returns false if the call times out first.
func (r *Retrier) waitForReplica(ctx context.Context) bool {
	if r.unreachableSince.IsZero() {
		r.unreachableSince, r.backoff = time.Now(), retry.Backoff{Initial: 50 * time.Millisecond, Max: time.Second}
	}
	ctx, cancel := r.client.withTimeoutFrom(ctx, r.unreachableSince)
	defer cancel()
	return r.backoff.Wait(ctx)
}

func (r Retrier) runAttempts(ctx context.Context, attempt func() error) error {
	for {
		cause := attempt()
		if cause == nil {
			return nil
		}
		if err := r.PrepareRetry(ctx, cause); err != nil {
			return err
		}
	}
}

// Retry calls attempt until it succeeds, or its error is final under the policy of [Retrier].
func (v *Volume) Retry(ctx context.Context, attempt func() error) error {
	if err := v.verifyKeys(ctx, v.Client.GetLastSessionID()); err != nil {
		return err
	}
	return v.NewRetrier().runAttempts(ctx, attempt)
}

// RunWithTimeout is Volume.Retry for a call that uses no keys. It applies Config.Timeout to each attempt.
func (c *Client) RunWithTimeout(ctx context.Context, attempt func(context.Context) error) error {
	return Retrier{client: c}.runAttempts(ctx, func() error {
		ctx, cancel := c.WithTimeout(ctx)
		defer cancel()
		return attempt(ctx)
	})
}
