package mirror

// Rounds copy only changes, so the blocks of which the standby has no copy are fetched from the primary here. The standby has
// lost them, or the primary could not read them during their round.

import (
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// refillInterval is the least time between two looks at the standby's status.
	refillInterval = 20 * time.Second
	// refillPauseFactor is the pause after a refill, relative to its duration. A block that both clusters lack causes one refill after another.
	refillPauseFactor = 20
	refillConcurrency = 16
)

// watchIncompleteGroups runs until ctx ends. It skips a group that storage servers complete within refillInterval, as after a restart.
func (m *mirror) watchIncompleteGroups(ctx context.Context) {
	var previous []uint32
	for delay := refillInterval; periodic.Sleep(ctx, delay) == nil; {
		startTime := time.Now()
		groups, err := m.listIncompleteGroups(ctx)
		if err == nil {
			err = m.refillGroups(ctx, slices.DeleteFunc(previous, func(group uint32) bool { return !slices.Contains(groups, group) }))
		}
		if previous, delay = groups, refillInterval; err == nil {
			delay = max(delay, refillPauseFactor*time.Since(startTime))
		} else if ctx.Err() == nil {
			m.options.Logger.Warn("the search for blocks that the standby has lost failed", "error", err)
		}
	}
}

func (m *mirror) listIncompleteGroups(ctx context.Context) ([]uint32, error) {
	status, err := session.CallCluster(ctx, m.standby.Client, wire.GetStatus, &wire.Empty{})
	return status.GetIncompleteGroups(), err
}

// refillGroups reads every referenced block of the standby's placement groups, and copies the lost ones that the primary has.
func (m *mirror) refillGroups(ctx context.Context, groups []uint32) error {
	for _, group := range groups {
		for shard := range m.standby.Meta().GetCachedCluster().CountShards() {
			for request := (&wire.ListGroupRequest{Shard: shard + 1, Group: group}); ; {
				page, err := session.Call(ctx, m.standby.Client, request.Shard, wire.ListGroup, request)
				if err == nil {
					err = session.RunWithConcurrency(ctx, refillConcurrency, page.Ranges, m.refillRange)
				}
				if err != nil {
					return err
				}
				if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
					break
				}
			}
		}
	}
	return nil
}

func (m *mirror) refillRange(ctx context.Context, blocks *wire.FragmentRange) error {
	err := m.standby.RunWithTimeout(ctx, func(ctx context.Context) error {
		return m.standby.Storage().ProbeBlocks(ctx, &wire.GetRequest{Ranges: []*wire.FragmentRange{blocks}, IsMirror: acceptsMirrorGets(m.standby.Client)})
	})
	if !errcode.IsDamage(err) {
		return err
	}
	if err := m.limits.bandwidth.WaitN(ctx, int(blocks.BlockCount)*format.SealedBlockSize); err != nil {
		return err
	}
	window := &wire.BackupWindow{File: blocks.File, Extents: []*wire.Extent{{FirstBlock: blocks.FirstBlock, BlockCount: blocks.BlockCount, WriteId: blocks.WriteId}}}
	if _, err := fetchReadableBlocks(ctx, m.primary, blocks.Volume, window, errcode.IsDamage); err != nil || len(window.Extents) == 0 {
		return err
	}
	operation, err := m.standby.BeginOperation(ctx, format.GetFileShard(format.FileID(blocks.File), m.standby.ShardCount()), func(context.Context, uint64) error { return nil })
	if err != nil {
		return err
	}
	defer operation.AbortInBackground() // Storage servers keep the blocks, because a map references them.
	return backup.StoreWindow(ctx, m.standby, blocks.Volume, window, operation.ID, func([]*wire.Extent) error { return nil })
}
