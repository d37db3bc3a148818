package session

// The certificate of a cluster administrator identifies no device. So from feature level 4 on, its client names the
// device in each request for a volume that it has opened with keys, and then also for its session. Servers treat both
// as those of a member.

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// upgradePollInterval bounds how long after the cluster's upgrade an open volume ignores the device's role.
const upgradePollInterval = time.Second

type deviceRole struct {
	// isNeeded is set once a volume is restricted to the device's role.
	isNeeded atomic.Bool
	// mayBeNeededLater is set unless the client is a member, or has connected at feature level 4.
	mayBeNeededLater bool
	// undecidedVolumes maps the ID of each volume that awaits pollUpgrade to its name.
	undecidedVolumes sync.Map
	startPolling     sync.Once
}

func (c *Client) restrictToDevice(volume format.VolumeID) {
	c.meta.RestrictToDevice(uint64(volume), c.config.Identity.VerifyingKey())
	c.deviceRole.isNeeded.Store(true)
}

// getSessionDeviceKey returns nil unless the session must record its device.
func (c *Client) getSessionDeviceKey() []byte {
	if !c.deviceRole.isNeeded.Load() {
		return nil
	}
	key := c.config.Identity.VerifyingKey()
	return key[:]
}

// restrictAfterUpgrade asks again, once the cluster has feature level 4, whether requests for volume must name the device.
func (c *Client) restrictAfterUpgrade(volume format.VolumeID, name string) {
	if c.deviceRole.mayBeNeededLater {
		c.deviceRole.undecidedVolumes.Store(volume, name)
		c.deviceRole.startPolling.Do(func() { c.StartTask(c.pollUpgrade) })
	}
}

// pollUpgrade sends no request while every volume is decided.
func (c *Client) pollUpgrade(ctx context.Context) {
	for range periodic.Ticks(ctx, upgradePollInterval) {
		for volume, name := range c.deviceRole.undecidedVolumes.Range {
			if c.RequireMetaFeatureLevel(ctx, format.FeatureLevel4, "naming the device") != nil {
				break
			}
			stored, err := c.fetchVolume(ctx, &wire.GetVolumeRequest{Name: name.(string), AfterEpoch: math.MaxUint32, IncludeDeleted: true})
			if stored.GetNeedsDeviceKey() {
				c.restrictToDevice(volume.(format.VolumeID))
			}
			if err == nil || errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.PermissionDenied) {
				c.deviceRole.undecidedVolumes.Delete(volume)
			}
		}
	}
}
