package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/verify/history"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const (
	fileCount = 3
	// burstPeriod spaces the times at which all clients start calls on the same file, so that they race.
	burstPeriod = 400 * time.Millisecond
	// hotBlockCount is the number of blocks in which writes and truncates fall.
	hotBlockCount = 5
	// readSize covers a file's hot blocks and what appends have added to them.
	readSize = 256 << 10
)

// workload is the clients of a simulation and the record of their calls.
type workload struct {
	// volume belongs to a client that no fault targets.
	volume   *client.Volume
	files    []testFile
	workers  []*worker
	running  sync.WaitGroup
	isEnding atomic.Bool
	recorder *history.Recorder
	names    nameHistory
}

type testFile struct {
	name string
	id   format.FileID
	// hotOffset is where the hot blocks start.
	hotOffset int64
}

// worker is a client that makes one random call at a time.
type worker struct {
	*simulation
	host        string
	kill        context.CancelFunc
	random      *rand.Rand
	clockOffset atomic.Int64
	volume      *client.Volume
}

func (s *simulation) createFiles() {
	s.volume, s.recorder = s.cluster.OpenVolume("auditor"), history.NewRecorder(nil)
	for index := range fileCount {
		name := fmt.Sprint("file", index)
		s.files = append(s.files, testFile{name: name, id: createFile(s.t, s.volume, name, nil)})
	}
	// The last file is sparse, and its writes span two placement groups.
	s.files[fileCount-1].hotOffset = (format.StripeBlocks - 2) * format.BlockSize
}

func (s *simulation) startWorkload() {
	s.createFiles()
	if s.leases != nil {
		s.createCounters()
	}
	s.t.Cleanup(s.running.Wait)
	for index := range 3 + s.newRandom("workers").IntN(3) {
		s.workers = append(s.workers, s.startWorker(fmt.Sprint("client", index+1)))
	}
}

func (s *simulation) startWorker(host string) *worker {
	ctx, kill := context.WithCancel(s.t.Context())
	w := &worker{simulation: s, host: host, kill: kill, random: s.newRandom(host)}
	config := s.cluster.NewClientConfig(host)
	config.CacheBytes = choose(w.random, []int64{4, 64}) * format.BlockSize
	config.Timeout = choose(w.random, []time.Duration{2 * time.Second, 30 * time.Second})
	config.WallClock = func() time.Time { return time.Now().Add(time.Duration(w.clockOffset.Load())) }
	s.running.Go(func() {
		for ctx.Err() == nil {
			err := w.run(ctx, config)
			if !errors.Is(err, errcode.Unavailable) || s.isEnding.Load() {
				assert.True(s.t, err == nil || ctx.Err() != nil, "%s has no progress after healing: %v", host, err)
				return
			}
		}
	})
	return w
}

// run connects, makes random calls until the workload ends, and then writes to every file.
func (w *worker) run(ctx context.Context, config client.Config) error {
	dialed, err := client.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer dialed.Close()
	if w.volume, err = dialed.OpenVolume(ctx, simcluster.VolumeName); err != nil {
		return err
	}
	if w.leases != nil {
		clienttest.EnableReadLeases(w.volume)
		var counting sync.WaitGroup
		defer counting.Wait()
		counterContext, cancel := context.WithCancel(ctx)
		defer cancel()
		counting.Go(func() { w.useCounters(counterContext, dialed) })
	}
	for ctx.Err() == nil && !w.isEnding.Load() {
		burst := getNextBurst(time.Now())
		time.Sleep(time.Until(burst) + drawDuration(w.random, 10*time.Millisecond))
		file := w.files[int(burst.UnixNano()/int64(burstPeriod))%fileCount]
		for range 1 + w.random.IntN(3) {
			w.checkCall(ctx, file, config.Timeout)
		}
	}
	for _, file := range w.files {
		if _, err := w.open(file).Append(ctx, w.drawData(20)); err != nil {
			return err
		}
	}
	return nil
}

func getNextBurst(after time.Time) time.Time { return after.Truncate(burstPeriod).Add(burstPeriod) }

// isTolerated reports whether a fault that the system tolerates can cause err.
func isTolerated(err error) bool {
	if err != nil && strings.Contains(err.Error(), "would reveal the size") {
		return false // The append timed out because of the client's own limit on attempts.
	}
	return err == nil || errors.Is(err, errcode.Unavailable) || errors.Is(err, errcode.OutcomeUnknown) ||
		errors.Is(err, errcode.SessionExpired) || errors.Is(err, replica.ErrReplicaUnreachable)
}

func (w *worker) open(file testFile) *history.File {
	return w.recorder.Open(w.host, file.name, w.volume, file.id)
}

// checkCall makes a random call. Faults may delay it, so it may fail only once its timeout, or that of
// its session, has passed.
func (w *worker) checkCall(lifetime context.Context, file testFile, timeout time.Duration) {
	ctx, startTime := lifetime, time.Now()
	if w.random.IntN(8) == 0 { // The application cancels the call, perhaps in the middle of the protocol.
		var cancel context.CancelFunc
		timeout = drawDuration(w.random, 10*w.syncDelay)
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	err := w.makeCall(ctx, file)
	if err == nil || lifetime.Err() != nil {
		return
	}
	isSessionExpired := strings.Contains(err.Error(), errcode.SessionExpired.Error()) // OutcomeUnknown does not wrap its cause.
	if duration := time.Since(startTime); duration < timeout && !isSessionExpired || !isTolerated(err) {
		w.t.Errorf("%s at %v, after %v with a timeout of %v: %v", w.host, time.Since(w.startTime), duration, timeout, err)
	}
}

func (w *worker) makeCall(ctx context.Context, file testFile) error {
	switch recorded, draw := w.open(file), w.random.IntN(100); {
	case draw < 23:
		return recorded.WriteAt(ctx, w.drawData(choose(w.random, []int{100, 100, 2 * format.BlockSize})), w.drawOffset(file))
	case draw < 24: // Too large for the queue.
		return recorded.WriteAt(ctx, append(make([]byte, 64<<10), w.drawData(100)...), w.drawOffset(file))
	case draw < 46:
		return getError(recorded.Append(ctx, w.drawData(choose(w.random, []int{100, format.BlockSize}))))
	case draw < 58:
		return recorded.Truncate(ctx, w.drawOffset(file))
	case draw < 78:
		return getError(recorded.ReadAt(ctx, make([]byte, readSize), file.hotOffset))
	case draw < 81:
		return getError(recorded.Stat(ctx))
	case draw < 85:
		return w.readPinned(ctx, file)
	default:
		return w.makeNameCall(ctx)
	}
}

// drawOffset favors block boundaries.
func (w *worker) drawOffset(file testFile) int64 {
	withinBlock := choose(w.random, []int64{0, 1, format.BlockSize - 1, w.random.Int64N(format.BlockSize), w.random.Int64N(format.BlockSize)})
	return file.hotOffset + w.random.Int64N(hotBlockCount)*format.BlockSize + withinBlock
}

// drawData returns at least 8 bytes. None of them is zero, except in a run with lasting faults.
func (w *worker) drawData(maxSize int) []byte {
	data := make([]byte, 8+w.random.IntN(maxSize))
	if w.lasting != nil && w.random.IntN(2) == 0 {
		return bytes.Repeat([]byte{choose(w.random, []byte{0, 0, 1, 0xff})}, len(data))
	}
	for index := range data {
		data[index] = byte(1 + w.random.UintN(255))
	}
	return data
}

// readPinned reads a snapshot after garbage collection has had time to delete its blocks.
func (w *worker) readPinned(ctx context.Context, file testFile) error {
	operation := history.Operation{Client: w.host, File: file.name, Kind: history.Read, Offset: file.hotOffset, Length: readSize}
	delay := drawDuration(w.random, 3*time.Second)
	return w.recorder.Record(operation, func(operation *history.Operation) error {
		snapshot, err := w.volume.Pin(ctx, file.id)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		info := snapshot.Info()
		assert.EqualValues(w.t, info.Size/format.BlockSize+1, info.BlockCount, "I3")
		time.Sleep(delay)
		buffer := make([]byte, readSize)
		byteCount, err := snapshot.ReadAt(ctx, buffer, file.hotOffset)
		if operation.Data = buffer[:byteCount]; err == nil {
			assert.EqualValues(w.t, min(max(info.Size-file.hotOffset, 0), readSize), byteCount, "size of a pinned read")
		}
		return err
	})
}

// finishWorkload lets every client write once more, and then reads everything back.
func (s *simulation) finishWorkload() {
	s.isEnding.Store(true)
	s.running.Wait()
	s.checkStoredBlocks()
	for _, file := range s.files {
		recorded := s.recorder.Open("auditor", file.name, s.volume, file.id)
		require.NoError(s.t, getError(recorded.ReadAt(s.t.Context(), make([]byte, readSize), file.hotOffset)))
		require.NoError(s.t, getError(recorded.ReadAt(s.t.Context(), make([]byte, readSize), 0)))
	}
	for index := range nameCount {
		require.NoError(s.t, s.lookUpName(s.t.Context(), s.volume, index))
	}
}

func (s *simulation) checkHistories(t *testing.T) {
	operations, countsByOutcome := s.recorder.GetOperations(), map[history.Outcome]int{}
	for _, operation := range operations {
		countsByOutcome[operation.Outcome]++
	}
	t.Logf("file calls: %v, name calls: %d", countsByOutcome, len(s.names.operations))
	if s.snapshots != nil {
		operations = append(operations, s.snapshots.reads...)
	}
	assert.NoError(t, history.Check(operations, history.Options{}))
	assert.NoError(t, s.names.check())
}
