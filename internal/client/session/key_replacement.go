package session

import (
	"context"
	"errors"
	"fmt"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

var errKeyReplacementNeeded = fmt.Errorf("%w: the volume's newest key is retired, because a revoked or disabled device may hold it", errcode.PermissionDenied)

// SetKeyReplacer sets the function that replaces a retired key. It precedes the first call of c.
func (c *Client) SetKeyReplacer(replace func(ctx context.Context, volumeName string) error) {
	c.replaceKey = replace
}

// loadOrStartEpoch is LoadKeys, but starts the epoch that a change needs if this client may.
func (v *Volume) loadOrStartEpoch(ctx context.Context, epoch uint32) error {
	if err := v.LoadKeys(ctx, epoch); !errors.Is(err, errKeyReplacementNeeded) || v.Client.replaceKey == nil {
		return err
	}
	select {
	case v.replacementLock <- struct{}{}:
		defer func() { <-v.replacementLock }()
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "wait for the next key of volume %q: %v", v.name, ctx.Err())
	}
	if v.Keys().Epoch() >= epoch {
		return nil
	}
	if err := v.Client.replaceKey(ctx, v.name); err != nil {
		return fmt.Errorf("replace the retired key of volume %q: %w", v.name, err)
	}
	return v.LoadKeys(ctx, epoch)
}
