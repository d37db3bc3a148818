package backup

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client"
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

type exporter struct {
	client      *client.Client
	name        string
	volume      uint64
	volumeShard uint32
	stream      *streamWriter
	windowSlots *semaphore.Weighted

	mutex   sync.Mutex
	summary Summary
	// files holds the inodes of the tree and their replacements, each of which one task copies.
	files   map[format.FileID]*exportedFile
	renames []rename
}

// call makes one metadata call under the client's timeout.
func call[Request, Response any](ctx context.Context, c *client.Client, group uint32, method *rpc.Method[Request, Response], request *Request) (response *Response, err error) {
	err = c.RunWithTimeout(ctx, func(ctx context.Context) (err error) {
		response, err = metaclient.Call(ctx, c.Meta(), group, method, request)
		return err
	})
	return response, err
}

// newExporter also returns the header, which the caller writes.
func newExporter(ctx context.Context, c *client.Client, name string, output io.Writer) (*exporter, *wire.BackupHeader, error) {
	volume, err := call(ctx, c, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: name})
	if err != nil {
		return nil, nil, err
	}
	b := &exporter{
		client: c, name: name, volume: volume.Id, volumeShard: format.GetVolumeShard(format.VolumeID(volume.Id), c.ShardCount()),
		stream: newStreamWriter(output), windowSlots: semaphore.NewWeighted(concurrency),
		files: map[format.FileID]*exportedFile{},
	}
	header := &wire.BackupHeader{Version: format.Version, Id: &wire.RestoreID{Volume: volume.Id, Backup: rand.Uint64() | 1}, VolumeName: name, StartTimeNs: time.Now().UnixNano()}
	return b, header, nil
}

// Write copies a volume, which can be in use, to output. Each file comes from one generation. The
// directory tree is held in memory.
func Write(ctx context.Context, c *client.Client, name string, output io.Writer) (Summary, error) {
	b, header, err := newExporter(ctx, c, name, output)
	if err != nil {
		return Summary{}, err
	}
	if err := b.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Header{Header: header}}); err != nil {
		return Summary{}, err
	}
	entries, err := b.readTree(ctx)
	if err != nil {
		return Summary{}, err
	}
	if err := b.copyFiles(ctx, entries); err != nil {
		return Summary{}, err
	}
	if entries, err = b.applyChanges(entries); err != nil {
		return Summary{}, err
	}
	if err := b.writeEntries(entries); err != nil {
		return Summary{}, err
	}
	err = b.copyKeyring(ctx)
	return b.summary, err
}

func (b *exporter) writeRecord(record *wire.BackupRecord) error {
	b.mutex.Lock()
	b.summary.addRecord(record)
	b.mutex.Unlock()
	return b.stream.writeRecord(record)
}

func (b *exporter) writeEntries(entries []*wire.ExportedEntry) error {
	for len(entries) > 0 {
		batch := &wire.ExportedEntries{}
		for size := 0; len(entries) > 0 && len(batch.Entries) < wire.MaxExportedEntries && size < entryRecordBytes; entries = entries[1:] {
			batch.Entries, size = append(batch.Entries, entries[0]), size+entries[0].SizeVT()
		}
		if err := b.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Entries{Entries: batch}}); err != nil {
			return err
		}
	}
	return nil
}

func (b *exporter) copyFiles(ctx context.Context, entries []*wire.ExportedEntry) error {
	var firstLinks []*wire.ExportedEntry
	for _, entry := range entries {
		if b.claimFile(entry.View.File, entry) && entry.View.Inode.Type == wire.Inode_FILE {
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

// copyFile writes the windows of a pinned generation, and returns that generation.
func (b *exporter) copyFile(ctx context.Context, file format.FileID) (uint64, error) {
	shard := format.GetFileShard(file, b.client.ShardCount())
	var pin *wire.PinID
	var state *wire.FileState
	err := b.client.RunOperation(ctx, shard, func(ctx context.Context, operation *wire.OperationID) (err error) {
		pin = &wire.PinID{Session: operation.Session, Sequence: operation.Sequence}
		state, err = metaclient.Call(ctx, b.client.Meta(), shard, wire.Pin, &wire.PinRequest{Volume: b.volume, File: file[:], Operation: operation})
		return err
	})
	if err != nil {
		return 0, err
	}
	// After a failure, the end of the session releases the pin.
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return b.visitWindows(taskContext, fileVersion{file: file, pin: pin}, state.BlockCount, func(windows [][]*wire.Extent) error {
			for _, extents := range windows {
				if err := b.windowSlots.Acquire(taskContext, 1); err != nil {
					return err
				}
				tasks.Go(func() error {
					defer b.windowSlots.Release(1)
					record, err := b.fetchWindow(taskContext, &wire.BackupWindow{File: file[:], State: state, Extents: extents})
					if err != nil {
						return err
					}
					return b.writeRecord(record)
				})
			}
			return nil
		})
	})
	if err := tasks.Wait(); err != nil {
		return 0, err
	}
	_, err = call(ctx, b.client, shard, wire.Unpin, &wire.UnpinRequest{Volume: b.volume, File: file[:], Pin: pin})
	return state.Generation, err
}

// fileVersion selects a generation by a pin or by a snapshot.
type fileVersion struct {
	file       format.FileID
	pin        *wire.PinID
	snapshotID uint64
}

func (b *exporter) listWindows(ctx context.Context, version fileVersion, blocks *wire.BlockRange) ([][]*wire.Extent, error) {
	request := &wire.LookupRequest{Volume: b.volume, File: version.file[:], Pin: version.pin, Snapshot: version.snapshotID, Ranges: []*wire.BlockRange{blocks}}
	reply, err := call(ctx, b.client, format.GetFileShard(version.file, b.client.ShardCount()), wire.Lookup, request)
	return splitIntoWindows(reply.GetExtents()), err
}

// visitWindows calls visit with the mapped windows of ascending ranges. It skips large holes.
func (b *exporter) visitWindows(ctx context.Context, version fileVersion, blockCount uint64, visit func([][]*wire.Extent) error) error {
	for first := uint64(0); first < blockCount; {
		blocks := &wire.BlockRange{FirstBlock: first, BlockCount: uint32(min(lookupBlocks-first%lookupBlocks, blockCount-first))}
		windows, err := b.listWindows(ctx, version, blocks)
		if err == nil {
			err = visit(windows)
		}
		if err != nil {
			return err
		}
		if first += uint64(blocks.BlockCount); len(windows) == 0 {
			request := &wire.SkipHoleRequest{Volume: b.volume, File: version.file[:], FirstBlock: first}
			hole, err := call(ctx, b.client, format.GetFileShard(version.file, b.client.ShardCount()), wire.SkipHole, request)
			if err != nil {
				return err
			}
			// The edge block is always looked up, which fails if the generation was lost and its map removed.
			first = max(first, min(hole.NextBlock, blockCount-1))
		}
	}
	return nil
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

func (b *exporter) fetchWindow(ctx context.Context, window *wire.BackupWindow) (*wire.BackupRecord, error) {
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
	return &wire.BackupRecord{Content: &wire.BackupRecord_Window{Window: window}}, err
}
