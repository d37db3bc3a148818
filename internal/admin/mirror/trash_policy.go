package mirror

// A trash policy has no versions and changes no snapshot, so it is copied outside the rounds.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// policyInterval is the period of watchTrashPolicies.
const policyInterval = 5 * time.Second

// watchTrashPolicies runs until ctx ends. It copies a policy one tick after it has noticed it, because the audit entry can precede the change.
func (m *mirror) watchTrashPolicies(ctx context.Context) {
	due := map[uint64]bool{}
	for range periodic.Ticks(ctx, policyInterval) {
		if !m.hasFeatureLevel4() {
			continue
		}
		if err := m.copyTrashPolicies(ctx, slices.Collect(maps.Keys(due))); err == nil {
			clear(due)
		} else if ctx.Err() == nil {
			m.options.Logger.Warn("the copy of a trash policy failed", "error", err)
		}
		m.mutex.Lock()
		maps.Copy(due, m.hasNewPolicy)
		clear(m.hasNewPolicy)
		m.mutex.Unlock()
	}
}

func (m *mirror) copyTrashPolicies(ctx context.Context, volumes []uint64) error {
	return session.RunWithConcurrency(ctx, volumeConcurrency, volumes, func(ctx context.Context, volume uint64) error {
		expected, err := readTrashPolicy(ctx, m.primary, volume)
		if err != nil {
			return err
		}
		actual, err := readTrashPolicy(ctx, m.standby, volume)
		if err != nil || proto.Equal(expected, actual) {
			return err
		}
		r := &round{standby: m.standby, target: &wire.ImportTarget{Volume: volume, Session: m.session}}
		if _, err := r.importRecords(ctx, &wire.ImportRecordsRequest{TrashPolicy: expected}); !errors.Is(err, errcode.FileDeleted) { // It is not purged.
			return err
		}
		return nil
	})
}

func readTrashPolicy(ctx context.Context, c *client.Client, volume uint64) (*wire.TrashPolicy, error) {
	response, err := session.Call(ctx, c.Client, format.GetVolumeShard(format.VolumeID(volume), c.ShardCount()), wire.ExportRecords, &wire.ExportRecordsRequest{Volume: volume})
	return response.GetTrashPolicy(), err
}
