package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// putConcurrency is the number of a window's extents that are in flight.
	putConcurrency = 32
	// orphanTimeout bounds the wait for the end of an earlier attempt's session and the removal of its fragments.
	orphanTimeout = 5 * time.Minute
)

type importer struct {
	client *client.Client
	id     *wire.RestoreID
	// uncertainCount is the number of unmapped windows that an earlier attempt may still have begun.
	// Windows begin in stream order, so the ones in flight are the first unmapped ones.
	uncertainCount int
	pendingWindows sync.WaitGroup
}

// Restore creates the volume of a backup, which admits no member until ConfirmMembers. After a failure,
// a call with the same backup resumes.
func Restore(ctx context.Context, c *client.Client, input io.Reader) (Summary, error) {
	stream, err := newStreamReader(input)
	if err != nil {
		return Summary{}, err
	}
	if stream.header.HasPeople {
		return restorePeople(ctx, c, stream)
	}
	if err := stream.checkFull(); err != nil {
		return Summary{}, err
	}
	if _, err := c.RefreshCluster(ctx); err != nil { // Shards may have been added for this restore.
		return Summary{}, err
	}
	firstSession, err := c.GetSessionID(ctx)
	if err != nil {
		return Summary{}, err
	}
	r := &importer{client: c, id: stream.header.Id}
	reply, err := r.beginRestore(ctx, stream.header.VolumeName)
	if err != nil {
		return Summary{}, err
	}
	if reply.Finished {
		summary, err := stream.visitRecords(func(*wire.BackupRecord) error { return nil })
		summary.WasRestored = true
		return summary, err
	}
	switch {
	case format.IsRecoveryBetween(0, firstSession):
		r.uncertainCount = math.MaxInt // The recovery may have lost any window of an earlier attempt, and its beginning.
	case r.id.Generation != 0:
		r.uncertainCount = math.MaxInt // Storage servers may still have any window of the abandoned restore.
	case reply.Resumed:
		r.uncertainCount = concurrency
	}

	var trailer *wire.BackupTrailer
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(concurrency)
	summary, err := stream.visitRecords(func(record *wire.BackupRecord) error {
		trailer = record.GetTrailer()
		return r.restoreRecord(taskContext, tasks, record)
	})
	if err := cmp.Or(tasks.Wait(), err); err != nil {
		return Summary{}, err
	}
	_, err = call(ctx, c, format.ClusterGroup, wire.RestoreVolume, &wire.RestoreRequest{Id: r.id, Publish: trailer, FirstSession: firstSession})
	return summary, err
}

// beginRestore first finishes the deletion of an abandoned restore of the volume.
func (r *importer) beginRestore(ctx context.Context, name string) (*wire.RestoreResponse, error) {
	for {
		request := &wire.RestoreRequest{Id: r.id, Begin: name, KeepsId: r.client.HasCachedMetaFeatureLevel(format.FeatureLevel4)}
		reply, err := call(ctx, r.client, format.ClusterGroup, wire.RestoreVolume, request)
		if reply.GetClearId() == nil {
			return reply, err
		}
		if err := clearShards(ctx, r.client, reply.ClearId); err != nil {
			return nil, err
		}
		r.id.Generation = reply.ClearId.Generation
	}
}

// Abandon deletes what an unfinished restore of a backup's volume has stored, from whichever backup. It reads only the header.
// Once every server has feature level 4, any backup of the volume can then be restored.
func Abandon(ctx context.Context, c *client.Client, input io.Reader) error {
	stream, err := newStreamReader(input)
	if err != nil {
		return err
	}
	cluster, err := c.RefreshCluster(ctx)
	if err != nil {
		return err
	}
	// An earlier storage server would ignore wire.AccessChange.RepeatsWriteIds.
	request := &wire.RestoreRequest{Id: stream.header.Id, Abandon: true, KeepsId: cluster.GetPlacement().GetFeatureLevel() >= format.FeatureLevel4}
	reply, err := call(ctx, c, format.ClusterGroup, wire.RestoreVolume, request)
	if reply.GetClearId() == nil {
		return err
	}
	return clearShards(ctx, c, reply.ClearId)
}

func clearShards(ctx context.Context, c *client.Client, id *wire.RestoreID) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(concurrency)
	for index := range c.Meta().GetCachedCluster().CountShards() {
		tasks.Go(func() (err error) {
			backoff := retry.Backoff{Initial: 10 * time.Millisecond, Max: time.Second}
			for progress := (*wire.ClearRestoreResponse)(nil); err == nil && !progress.GetIsDone(); {
				progress, err = call(ctx, c, index+1, wire.ClearRestore, &wire.ClearRestoreRequest{Id: id, Shard: index + 1, Progress: progress})
				if err == nil && progress.SizeVT() == 0 && !backoff.Wait(ctx) {
					err = ctx.Err()
				}
			}
			return err
		})
	}
	return tasks.Wait()
}

func (r *importer) restoreRecord(ctx context.Context, tasks *errgroup.Group, record *wire.BackupRecord) (err error) {
	switch content := record.Content.(type) {
	case *wire.BackupRecord_Window:
		if shard, count := r.getShard(content.Window), r.client.Meta().GetCachedCluster().CountShards(); shard > count {
			return errcode.New(errcode.InvalidArgument, "the backup has a file of shard %d, but the cluster has %d shards; run 'blindfs cluster resize --shards N' with the source cluster's count, and restore again", shard, count)
		}
		restore := r.restoreWindow
		if r.uncertainCount > 0 {
			switch isMapped, err := r.settleWindow(ctx, content.Window); {
			case err != nil:
				return err
			case isMapped:
				restore = r.replaceLostExtents
			default:
				r.uncertainCount--
			}
		}
		r.pendingWindows.Add(1)
		tasks.Go(func() error {
			defer r.pendingWindows.Done()
			return restore(ctx, content.Window)
		})
		return ctx.Err()
	case *wire.BackupRecord_Entries:
		r.pendingWindows.Wait() // An inode requires only the blocks that are mapped when it is restored.
		shard := format.GetVolumeShard(format.VolumeID(r.id.Volume), r.client.ShardCount())
		_, err = call(ctx, r.client, shard, wire.RestoreEntries, &wire.RestoreEntriesRequest{Id: r.id, Entries: content.Entries.Entries})
	case *wire.BackupRecord_Keyring:
		_, err = call(ctx, r.client, format.ClusterGroup, wire.RestoreVolume, &wire.RestoreRequest{Id: r.id, Stage: content.Keyring})
	}
	return err
}

func (r *importer) getShard(window *wire.BackupWindow) uint32 {
	return format.GetFileShard(format.FileID(window.File), r.client.ShardCount())
}

// settleWindow waits until a window is mapped, or no storage server has its blocks. Blocks that an
// earlier attempt put but did not map are garbage, and their deletion must precede a new put. A server that
// returns with them later has the same bytes, and erases at most its own copy, while the window is unmapped.
func (r *importer) settleWindow(ctx context.Context, window *wire.BackupWindow) (isMapped bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, orphanTimeout)
	defer cancel()
	lookup := &wire.LookupRequest{Volume: r.id.Volume, File: window.File, Ranges: []*wire.BlockRange{{FirstBlock: window.Extents[0].FirstBlock, BlockCount: 1}}}
	lookup.AllowIncomplete = true // An earlier attempt may have restored the inode, and a recovery lost windows.
	backoff := retry.Backoff{Initial: 100 * time.Millisecond, Max: time.Second}
	for remaining := window.Extents; len(remaining) > 0; {
		reply, err := call(ctx, r.client, r.getShard(window), wire.Lookup, lookup)
		if len(reply.GetExtents()) > 0 || err != nil && !errors.Is(err, errcode.FileDeleted) {
			return err == nil, err
		}
		request := &wire.GetRequest{Ranges: []*wire.FragmentRange{NewFragmentRange(r.id.Volume, window.File, remaining[0])}}
		if err := r.client.Storage().ProbeBlocks(ctx, request); errors.Is(err, errcode.DataMissing) {
			remaining = remaining[1:]
		} else if !backoff.Wait(ctx) {
			return false, errcode.New(errcode.Unavailable, "blocks of file %x from an earlier restore remain after %v; is it still running?", window.File, orphanTimeout)
		}
	}
	return false, nil
}

func (r *importer) restoreWindow(ctx context.Context, window *wire.BackupWindow) error {
	for {
		if err := r.attemptWindow(ctx, window); !errors.Is(err, session.ErrReplaced) {
			return err
		}
		// The next operation repeats the write IDs, which storage refuses while it has the old operation's blocks.
		if isMapped, err := r.settleWindow(ctx, window); err != nil || isMapped {
			return err
		}
	}
}

// replaceLostExtents puts those extents of a mapped window again that no storage server has any longer. An extent is
// stored as one record, so its last block stands for all of them.
func (r *importer) replaceLostExtents(ctx context.Context, window *wire.BackupWindow) error {
	sealedBlocks := window.SealedBlocks
	for _, extent := range window.Extents {
		size := int(extent.BlockCount) * format.SealedBlockSize
		part := &wire.BackupWindow{File: window.File, State: window.State, Extents: []*wire.Extent{extent}, SealedBlocks: sealedBlocks[:size]}
		sealedBlocks = sealedBlocks[size:]
		lastBlock := NewFragmentRange(r.id.Volume, window.File, extent)
		lastBlock.FirstBlock, lastBlock.BlockCount = extent.FirstBlock+uint64(extent.BlockCount)-1, 1
		for {
			err := r.client.Storage().ProbeBlocks(ctx, &wire.GetRequest{Ranges: []*wire.FragmentRange{lastBlock}})
			if errors.Is(err, errcode.DataMissing) || errors.Is(err, errcode.Corrupt) {
				err = r.attemptWindow(ctx, part)
			}
			if err == nil {
				break
			} else if !errors.Is(err, session.ErrReplaced) {
				return err
			}
		}
	}
	return nil
}

func (r *importer) attemptWindow(ctx context.Context, window *wire.BackupWindow) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	shard := r.getShard(window)
	_, err := r.client.RunOperationOnce(ctx, shard, session.AcceptAnySession, func(ctx context.Context, operation *wire.OperationID) error {
		return StoreWindow(ctx, r.client, r.id.Volume, window, operation, func(extents []*wire.Extent) error {
			request := &wire.RestoreWindowRequest{Id: r.id, Operation: operation, Window: &wire.BackupWindow{File: window.File, State: window.State, Extents: extents}}
			_, err := metaclient.Call(ctx, r.client.Meta(), shard, wire.RestoreWindow, request)
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("restore file %x from block %d: %w", window.File, window.Extents[0].FirstBlock, err)
	}
	return nil
}

// StoreWindow puts a window's blocks and calls commit with its extents, again if that fails with StalePlacement.
func StoreWindow(ctx context.Context, c *client.Client, volume uint64, window *wire.BackupWindow, operation *wire.OperationID, commit func([]*wire.Extent) error) error {
	for {
		extents, err := putWindow(ctx, c, volume, window, operation)
		if err != nil {
			return err
		}
		if err := commit(extents); !errors.Is(err, errcode.StalePlacement) {
			return err
		}
		if _, err := c.RefreshCluster(ctx); err != nil {
			return err
		}
	}
}

// putWindow makes a window's blocks durable, and returns its extents with their placement epochs.
func putWindow(ctx context.Context, c *client.Client, volume uint64, window *wire.BackupWindow, operation *wire.OperationID) ([]*wire.Extent, error) {
	extents := make([]*wire.Extent, len(window.Extents))
	for index, exported := range window.Extents {
		extents[index] = &wire.Extent{FirstBlock: exported.FirstBlock, BlockCount: exported.BlockCount, WriteId: exported.WriteId, KeyEpoch: exported.KeyEpoch}
	}
	upload := replica.NewUpload(&wire.CommitRequest{Volume: volume, File: window.File, Operation: operation, Extents: extents, SealedBlocks: window.SealedBlocks})
	err := session.RunWithConcurrency(ctx, putConcurrency, upload.Puts, func(ctx context.Context, put *wire.PutRequest) error {
		return c.RunTransfer(ctx, rpc.Transfer{Direction: rpc.Upload, BlockCount: int(put.Range.BlockCount)}, func(ctx context.Context) error {
			_, err := c.Storage().Put(ctx, put)
			return err
		})
	})
	upload.RecordPlacement()
	return extents, err
}
