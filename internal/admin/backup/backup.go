package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// concurrency bounds the directories, the files and the windows that are in flight.
	concurrency = 32
	// lookupBlocks is the part of a file's map that one lookup reads.
	lookupBlocks = 64 * format.FragmentBlocks
	// entryRecordBytes is the size at which a record of entries ends.
	entryRecordBytes = 1 << 20
)

// Result describes a finished backup.
type Result struct {
	Summary
	// IsTreeAtomic is false if directories changed during every walk. An entry that moved between
	// directories during the last walk can then be missing.
	IsTreeAtomic bool `json:"tree_is_atomic"`
}

type exporter struct {
	client      *client.Client
	name        string
	volume      uint64
	volumeShard uint32
	stream      *streamWriter
	windowSlots *semaphore.Weighted

	mutex   sync.Mutex
	summary Summary
	// isClaimed holds the files of the tree and their replacements, each of which one task copies.
	isClaimed map[format.FileID]bool
	isDeleted map[format.FileID]bool
}

// call makes one metadata call under the client's timeout.
func call[Request, Response any](ctx context.Context, c *client.Client, group uint32, method *rpc.Method[Request, Response], request *Request) (response *Response, err error) {
	err = c.RunWithTimeout(ctx, func(ctx context.Context) (err error) {
		response, err = metaclient.Call(ctx, c.Meta(), group, method, request)
		return err
	})
	return response, err
}

// Write copies a volume, which can be in use, to output. Each file comes from one generation. The
// directory tree is held in memory.
func Write(ctx context.Context, c *client.Client, name string, output io.Writer) (Result, error) {
	volume, err := call(ctx, c, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: name})
	if err != nil {
		return Result{}, err
	}
	b := &exporter{
		client: c, name: name, volume: volume.Id, volumeShard: format.GetVolumeShard(format.VolumeID(volume.Id), c.ShardCount()),
		stream: newStreamWriter(output), windowSlots: semaphore.NewWeighted(concurrency),
		isClaimed: map[format.FileID]bool{}, isDeleted: map[format.FileID]bool{},
	}
	header := &wire.BackupHeader{Version: format.Version, Id: &wire.RestoreID{Volume: volume.Id, Backup: rand.Uint64() | 1}, VolumeName: name, StartTimeNs: time.Now().UnixNano()}
	if err := b.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Header{Header: header}}); err != nil {
		return Result{}, err
	}
	tree, err := b.readTree(ctx)
	if err != nil {
		return Result{}, err
	}
	if err := b.copyFiles(ctx, tree.entries); err != nil {
		return Result{}, err
	}
	if err := b.writeEntries(tree.entries); err != nil {
		return Result{}, err
	}
	err = b.copyKeyring(ctx)
	return Result{b.summary, !tree.hasChanged}, err
}

func (b *exporter) writeRecord(record *wire.BackupRecord) error {
	b.mutex.Lock()
	b.summary.addRecord(record)
	b.mutex.Unlock()
	return b.stream.writeRecord(record)
}

// writeEntries leaves out the files that were deleted before they could be copied.
func (b *exporter) writeEntries(entries []*wire.ExportedEntry) error {
	for len(entries) > 0 {
		batch := &wire.ExportedEntries{}
		for size := 0; len(entries) > 0 && len(batch.Entries) < wire.MaxExportedEntries && size < entryRecordBytes; entries = entries[1:] {
			if !b.isDeleted[format.FileID(entries[0].View.File)] {
				batch.Entries, size = append(batch.Entries, entries[0]), size+entries[0].SizeVT()
			}
		}
		if err := b.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Entries{Entries: batch}}); err != nil {
			return err
		}
	}
	return nil
}

func (b *exporter) claimFile(file []byte) (isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isFirst = !b.isClaimed[format.FileID(file)]
	b.isClaimed[format.FileID(file)] = true
	return isFirst
}

func (b *exporter) copyFiles(ctx context.Context, entries []*wire.ExportedEntry) error {
	var firstLinks []*wire.ExportedEntry
	for _, entry := range entries {
		if b.claimFile(entry.View.File) && entry.View.Inode.Type == wire.Inode_FILE {
			firstLinks = append(firstLinks, entry)
		}
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(concurrency)
	for _, entry := range firstLinks {
		tasks.Go(func() error { return b.copyEntry(ctx, entry) })
	}
	return tasks.Wait()
}

// copyEntry copies the file of an entry. If that was deleted and the name has another file now, as
// after an atomic replacement, it updates the entry and copies that one.
func (b *exporter) copyEntry(ctx context.Context, entry *wire.ExportedEntry) error {
	for entry.View.Inode.Type == wire.Inode_FILE {
		file := format.FileID(entry.View.File)
		if err := b.copyFile(ctx, file); err == nil {
			return nil
		} else if !errors.Is(err, errcode.FileDeleted) {
			return fmt.Errorf("copy file %s: %w", file, err)
		}
		b.mutex.Lock()
		b.isDeleted[file] = true
		b.mutex.Unlock()

		page, err := call(ctx, b.client, b.volumeShard, wire.ExportDirectory, &wire.ExportDirectoryRequest{Volume: b.volume, Directory: entry.Key.Parent, PageToken: entry.Key.NameHash})
		if err != nil && !errors.Is(err, errcode.NotFound) {
			return err
		}
		if len(page.GetEntries()) == 0 || !bytes.Equal(page.Entries[0].Key.NameHash, entry.Key.NameHash) {
			return nil
		}
		current := page.Entries[0].View
		if format.FileID(current.File) == file {
			return errcode.New(errcode.DataMissing, "file %s has a name but no contents", file)
		}
		if current.Inode.Type == wire.Inode_DIRECTORY || !b.claimFile(current.File) {
			return nil
		}
		entry.View = current
	}
	return nil
}

// copyFile writes the windows of a pinned generation.
func (b *exporter) copyFile(ctx context.Context, file format.FileID) error {
	shard := format.GetFileShard(file, b.client.ShardCount())
	var pin *wire.PinID
	var state *wire.FileState
	err := b.client.RunOperation(ctx, shard, func(ctx context.Context, operation *wire.OperationID) (err error) {
		pin = &wire.PinID{Session: operation.Session, Sequence: operation.Sequence}
		state, err = metaclient.Call(ctx, b.client.Meta(), shard, wire.Pin, &wire.PinRequest{Volume: b.volume, File: file[:], Operation: operation})
		return err
	})
	if err != nil {
		return err
	}
	// After a failure, the end of the session releases the pin.
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		for first, count := range format.SplitRange(0, state.BlockCount, lookupBlocks) {
			request := &wire.LookupRequest{Volume: b.volume, File: file[:], Pin: pin, Ranges: []*wire.BlockRange{{FirstBlock: first, BlockCount: uint32(count)}}}
			reply, err := call(taskContext, b.client, shard, wire.Lookup, request)
			if err != nil {
				return err
			}
			for _, extents := range splitIntoWindows(reply.Extents) {
				if err := b.windowSlots.Acquire(taskContext, 1); err != nil {
					return err
				}
				tasks.Go(func() error {
					defer b.windowSlots.Release(1)
					return b.copyWindow(taskContext, &wire.BackupWindow{File: file[:], State: state, Extents: extents})
				})
			}
		}
		return nil
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	_, err = call(ctx, b.client, shard, wire.Unpin, &wire.UnpinRequest{Volume: b.volume, File: file[:], Pin: pin})
	return err
}

func splitIntoWindows(extents []*wire.Extent) (windows [][]*wire.Extent) {
	lastWindow := ^uint64(0)
	for _, whole := range extents {
		for first, count := range format.SplitRange(whole.FirstBlock, uint64(whole.BlockCount), format.FragmentBlocks) {
			if window := first / format.FragmentBlocks; window != lastWindow {
				windows, lastWindow = append(windows, nil), window
			}
			last := &windows[len(windows)-1]
			*last = append(*last, &wire.Extent{FirstBlock: first, BlockCount: uint32(count), WriteId: whole.WriteId, KeyEpoch: whole.KeyEpoch})
		}
	}
	return windows
}

func (b *exporter) copyWindow(ctx context.Context, window *wire.BackupWindow) error {
	request := &wire.GetRequest{}
	for _, extent := range window.Extents {
		request.Ranges = append(request.Ranges, newFragmentRange(b.volume, window.File, extent))
	}
	err := b.client.RunWithTimeout(ctx, func(ctx context.Context) error {
		// Without keys, the storage server's checksum is the only check.
		return b.client.Storage().Get(ctx, request, func(sealedBlocks []byte) error {
			window.SealedBlocks = sealedBlocks
			return nil
		})
	})
	if err != nil {
		return err
	}
	return b.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Window{Window: window}})
}
