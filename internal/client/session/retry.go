package session

import (
	"context"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/retry"
)

// RetryUnreachable repeats use, up to the timeout, while the only copy of a referenced block version
// may be on a replica that cannot be reached.
func (c *Client) RetryUnreachable(ctx context.Context, use func() error) error {
	err := use()
	if !errors.Is(err, replica.ErrReplicaUnreachable) {
		return err
	}
	ctx, cancel := c.WithTimeout(ctx)
	defer cancel()
	backoff := retry.Backoff{Initial: 50 * time.Millisecond, Max: time.Second}
	for errors.Is(err, replica.ErrReplicaUnreachable) && backoff.Wait(ctx) {
		err = use()
	}
	return err
}

// RunWithTimeout calls call under Config.Timeout, and repeats it while the only copy of a referenced
// block may be on an unreachable replica.
func (c *Client) RunWithTimeout(ctx context.Context, call func(context.Context) error) error {
	return c.RetryUnreachable(ctx, func() error {
		ctx, cancel := c.WithTimeout(ctx)
		defer cancel()
		return call(ctx)
	})
}
