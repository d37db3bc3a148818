package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/history"
)

const (
	// burstInterval is the period at which all clients start their calls together, by the wall clock.
	burstInterval = 200 * time.Millisecond
	// edgeCallsPerBurst is the number of calls that each client makes on the edge file in a burst.
	edgeCallsPerBurst = 3
	// The clients move to a new edge file and a new log after these times, which bounds each history.
	edgeFileLifetime = time.Second
	logFileLifetime  = 10 * time.Second
	// writersPerEdgeFile is the number of clients that write and truncate an edge file while the others
	// append to it and read it. The role rotates. See package history for why it is limited.
	writersPerEdgeFile = 4
	stripeSize         = format.StripeBlocks * format.BlockSize
	// fragmentedBlockCount is the size of a file whose page becomes fragmented after 8 single-block writes.
	fragmentedBlockCount = 17
)

// LoadOptions configures one process's share of a load.
type LoadOptions struct {
	// Name is the prefix of the files, in the volume's root directory. It is the same in all processes
	// of a load, and must not have been used before.
	Name   string
	Volume string
	Seed   uint64
	// ClientCount is the number of clients in each of ProcessCount processes.
	ClientCount, ProcessIndex, ProcessCount int
	// ClientName is the prefix of the clients' names. The empty string selects DefaultClientName.
	ClientName string
	// Mountpoint, WebDAVURL or SMBURL, which include the credential, makes the clients use that front end instead
	// of the SDK. Such processes have a ProcessIndex and ProcessCount among themselves.
	Mountpoint, WebDAVURL, SMBURL string
	// IsUntraceable hides this process's system calls from a mount that lacks CAP_SYS_PTRACE.
	IsUntraceable bool
	// IsExtended adds payloads of zeros and of one repeated byte, locks that close releases, conditional calls beside plain
	// ones, and new connections.
	IsExtended bool
	// ClockOffset is added to the wall clock of the SDK's clients. The history keeps the true time.
	ClockOffset time.Duration
}

// DefaultClientName is the default of LoadOptions.ClientName.
const DefaultClientName = "client"

// RunLoad makes recorded calls until ctx ends and the calls in progress have returned. A call that
// fails is recorded, and is no error of RunLoad.
func RunLoad(ctx context.Context, config client.Config, recorder *history.Recorder, options LoadOptions) error {
	if options.Name == "" || options.ClientCount < 1 || options.ProcessIndex < 0 || options.ProcessIndex >= options.ProcessCount {
		return errcode.New(errcode.InvalidArgument, "load %q has %d clients in process %d of %d, expected a name, at least 1 client and an index below the count",
			options.Name, options.ClientCount, options.ProcessIndex, options.ProcessCount)
	}
	config.DefragmentDelay = burstInterval // Merges then race with the next writes.
	if options.ClockOffset != 0 {
		config.WallClock = func() time.Time { return time.Now().Add(options.ClockOffset) }
	}
	group, ctx := errgroup.WithContext(ctx)
	for localIndex := range options.ClientCount {
		group.Go(func() error {
			w := &worker{options: options, recorder: recorder, index: options.ProcessIndex*options.ClientCount + localIndex}
			w.name = fmt.Sprintf("%s-%d-%d", cmp.Or(options.ClientName, DefaultClientName), w.index, time.Now().UnixMilli())
			w.random = rand.New(rand.NewPCG(options.Seed, uint64(w.index)))
			switch {
			case options.Mountpoint != "":
				return w.runMountClient(ctx)
			case options.WebDAVURL != "":
				return w.runWebDAVClient(ctx)
			case options.SMBURL != "":
				return w.runSMBClient(ctx)
			default:
				return w.runSDKClient(ctx, config)
			}
		})
	}
	return group.Wait()
}

func (w *worker) runSDKClient(ctx context.Context, config client.Config) error {
	callContext := context.WithoutCancel(ctx)
	connection, err := client.Dial(callContext, config)
	if err != nil {
		return err
	}
	defer connection.Close()
	if w.volume, err = connection.OpenVolume(callContext, w.options.Volume); err != nil {
		return err
	}
	if w.options.IsExtended {
		if w.sdk, err = openSDKVolume(callContext, connection, w.options.Volume); err != nil {
			return err
		}
	}
	if w.options.ProcessIndex%2 == 0 {
		start := time.Now()
		w.volume.EnableReadLeases(func() time.Duration { return time.Since(start) }) // This clock counts a SIGSTOP.
	}
	for waitForBurst(ctx) == nil && w.recorder.Err() == nil {
		if w.runBurst(callContext); w.options.IsExtended {
			w.runExtendedBurst(callContext, config)
		}
	}
	return w.recorder.Err()
}

// getClientName returns the name of a client. Its operations carry that name, a hyphen and its start time.
func getClientName(index int) string { return fmt.Sprintf("%s-%d", DefaultClientName, index) }

func waitForBurst(ctx context.Context) error {
	return sleep(ctx, time.Until(time.Now().Truncate(burstInterval).Add(burstInterval)))
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}

// worker is one client.
type worker struct {
	options  LoadOptions
	recorder *history.Recorder
	index    int
	name     string
	volume   *client.Volume
	sdk      *blindfs.Volume
	random   *rand.Rand

	edge, log, private, fragmented openFile
	fragmentedWriteCount           int64
}

type openFile struct {
	name string
	*history.File
}

// runBurst races on the edge file, and then uses the shared log or a private file. Results
// and errors are in the record, so it ignores them.
func (w *worker) runBurst(ctx context.Context) {
	now := time.Now()
	round := now.UnixNano() / int64(edgeFileLifetime)
	if w.ensureOpen(ctx, &w.edge, w.getRoundName("edge", now, edgeFileLifetime)) {
		isWriter := (int64(w.index)+round*writersPerEdgeFile)%int64(w.options.ClientCount*w.options.ProcessCount) < writersPerEdgeFile
		for range edgeCallsPerBurst {
			w.callEdgeFile(ctx, isWriter)
		}
	}
	switch choice := w.random.IntN(4); {
	case choice == 0 && w.ensureOpen(ctx, &w.log, w.getRoundName("log", now, logFileLifetime)):
		_, _ = w.log.Append(ctx, w.newPayload(100))
	case choice == 1 && w.ensureOpen(ctx, &w.private, w.options.Name+"-"+w.name):
		w.callPrivateFile(ctx)
	case choice == 2 && w.ensureOpen(ctx, &w.fragmented, w.options.Name+"-"+w.name+"-fragmented"):
		w.callFragmentedFile(ctx)
	}
}

// callFragmentedFile fills a file, and then writes every other block, so that the client keeps merging
// its extents in the background.
func (w *worker) callFragmentedFile(ctx context.Context) {
	if w.fragmentedWriteCount == 0 {
		_ = w.fragmented.WriteAt(ctx, bytes.Repeat(w.newPayload(1), fragmentedBlockCount*format.BlockSize/8), 0)
	}
	var position int64
	for range 3 {
		w.fragmentedWriteCount++
		position = (2*w.fragmentedWriteCount+1)%(fragmentedBlockCount-1)*format.BlockSize + 100
		_ = w.fragmented.WriteAt(ctx, w.newPayload(100), position)
	}
	_, _ = w.fragmented.ReadAt(ctx, make([]byte, 3*format.BlockSize), position)
}

// getRoundName returns the name that all clients use at the time now, and which changes after each lifetime.
func (w *worker) getRoundName(purpose string, now time.Time, lifetime time.Duration) string {
	return fmt.Sprintf("%s-%s-%d", w.options.Name, purpose, now.UnixNano()/int64(lifetime))
}

// getEdgePosition keeps a size near the first block boundary, so that the edge crosses it both ways.
func (w *worker) getEdgePosition() int64 { return format.BlockSize - 1500 + w.random.Int64N(2000) }

func (w *worker) callEdgeFile(ctx context.Context, isWriter bool) {
	position := w.getEdgePosition()
	switch choice := w.random.IntN(10); {
	case isWriter && choice < 6:
		_ = w.edge.WriteAt(ctx, w.newPayload(200), position)
	case isWriter:
		_ = w.edge.Truncate(ctx, position)
	case choice < 7:
		_, _ = w.edge.Append(ctx, w.newPayload(32))
	case choice < 9:
		_, _ = w.edge.ReadAt(ctx, make([]byte, 4*format.BlockSize), position/2)
	default:
		_, _ = w.edge.Stat(ctx)
	}
}

// callPrivateFile works around the stripe boundaries of a sparse file, which spreads over servers.
func (w *worker) callPrivateFile(ctx context.Context) {
	position := (1+w.random.Int64N(3))*stripeSize - 32<<10 + w.random.Int64N(48<<10)
	switch choice := w.random.IntN(40); {
	case choice == 0:
		_ = w.private.WriteAt(ctx, w.newPayload(128<<10), position)
	case choice < 3:
		_ = w.private.Truncate(ctx, position)
	case choice < 12:
		_, _ = w.private.ReadAt(ctx, make([]byte, 3*format.BlockSize), position)
	default:
		_ = w.private.WriteAt(ctx, w.newPayload(2*format.BlockSize), position)
	}
}

// newPayload is newUniquePayload, except that a third of an extended load's payloads repeat one byte.
func (w *worker) newPayload(sizeRange int) []byte {
	payload := w.newUniquePayload(sizeRange)
	if w.options.IsExtended && w.random.IntN(3) == 0 {
		return bytes.Repeat([]byte{chooseRandom[byte](w.random, 0, 'a')}, len(payload))
	}
	return payload
}

// newUniquePayload returns 8 to 8+sizeRange bytes. They do not come from the seed, so that a restarted client never repeats one.
func (w *worker) newUniquePayload(sizeRange int) []byte {
	payload := make([]byte, 8+w.random.IntN(sizeRange))
	for index := range payload {
		payload[index] = byte(rand.Uint32())
	}
	return payload
}

// ensureOpen points file at the named file, which it creates if needed, and reports whether it could.
// Opening returns the size, so it is recorded as a stat.
func (w *worker) ensureOpen(ctx context.Context, file *openFile, name string) bool {
	if file.name == name {
		return true
	}
	return nil == w.recorder.Record(history.Operation{Client: w.name, File: name, Kind: history.Stat}, func(operation *history.Operation) error {
		info, err := w.volume.Lookup(ctx, format.RootID, name)
		if errors.Is(err, fs.ErrNotExist) {
			if info, err = w.volume.Create(ctx, format.RootID, name, namespace.NewInode{Mode: 0o600, UID: uint32(max(0, os.Getuid()))}); errors.Is(err, fs.ErrExist) {
				info, err = w.volume.Lookup(ctx, format.RootID, name)
			}
		}
		if err == nil {
			operation.Length, *file = info.Size, openFile{name: name, File: w.recorder.Open(w.name, name, w.volume, info.ID)}
		}
		return err
	})
}
