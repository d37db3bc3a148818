package session

import (
	"context"
	"errors"
	"fmt"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

var errPrivateEpochNeeded = fmt.Errorf("%w: force-rejoin has retired the volume's newest key, because a revoked device may hold it", errcode.PermissionDenied)

// SetPrivateEpochStarter sets the function that replaces a key that a recovery has retired. It precedes the first call of c.
func (c *Client) SetPrivateEpochStarter(start func(ctx context.Context, volumeName string) error) {
	c.startPrivateEpoch = start
}

// loadOrStartEpoch is LoadKeys. After a recovery, an administrator's client starts the epoch that its change needs.
func (v *Volume) loadOrStartEpoch(ctx context.Context, epoch uint32) error {
	if err := v.LoadKeys(ctx, epoch); !errors.Is(err, errPrivateEpochNeeded) || v.Client.startPrivateEpoch == nil {
		return err
	}
	if err := v.Client.startPrivateEpoch(ctx, v.name); err != nil {
		return fmt.Errorf("replace the key of volume %q after force-rejoin: %w", v.name, err)
	}
	return v.LoadKeys(ctx, epoch)
}
