package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const (
	// maxCallDuration is half of the clients' timeout. It bounds each kind of call, some of which are several calls of the SDK.
	maxCallDuration = 15 * time.Second
	// lastingBurstPeriod is burstPeriod for the longer runs.
	lastingBurstPeriod = time.Second
	counterPath        = "counter"
	unlinkedContents   = "open and unlinked"
)

// lastingWorkload is the state of the calls that only TestSeedsWithLastingFaults makes.
type lastingWorkload struct {
	registers registerHistory
	// holderCount is the number of clients that hold the counter's lock, and incrementCount is its expected value.
	holderCount    atomic.Int32
	incrementCount atomic.Uint64

	mutex           sync.Mutex
	longestDuration time.Duration
	longestCall     string
}

// lastingWorker is a worker with the default timeout, whose every call must succeed.
type lastingWorker struct {
	*worker
	config client.Config
	sdk    *blindfs.Volume
	// unlinked stays open throughout the run.
	unlinked *blindfs.File
}

func (s *simulation) startLastingWorkload() {
	s.createFiles()
	createFile(s.t, s.volume, counterPath, make([]byte, 8))
	s.t.Cleanup(s.running.Wait)
	ctx := s.t.Context()
	for index := range 3 + s.newRandom("workers").IntN(3) {
		w := &lastingWorker{worker: &worker{simulation: s, host: fmt.Sprint("client", index+1)}}
		w.random = s.newRandom(w.host)
		dialed := s.cluster.Dial(w.host, func(config *client.Config) {
			config.WallClock = func() time.Time { return time.Now().Add(time.Duration(w.clockOffset.Load())) }
			w.config = *config
		})
		var err error
		w.volume, err = dialed.OpenVolume(ctx, simcluster.VolumeName)
		require.NoError(s.t, err)
		if w.random.IntN(3) == 0 {
			clienttest.EnableReadLeases(w.volume)
		}
		w.sdk, err = openSDKVolume(ctx, dialed)
		require.NoError(s.t, err)
		w.unlinked, err = w.sdk.Create(ctx, w.host)
		require.NoError(s.t, err)
		require.NoError(s.t, errors.Join(getError(w.unlinked.WriteString(unlinkedContents)), w.sdk.Remove(ctx, w.host)))
		s.workers = append(s.workers, w.worker)
		s.running.Go(func() {
			defer dialed.Close()
			w.makeCalls(ctx)
		})
	}
}

func openSDKVolume(ctx context.Context, dialed *client.Client) (*blindfs.Volume, error) {
	return (*blindfs.Client)(vfs.NewClient(dialed, simcluster.VolumeName)).Volume(ctx, "")
}

// makeCalls ends at the first call that fails or stalls. In each burst, all clients make the same kind of call, so that they race.
func (w *lastingWorker) makeCalls(ctx context.Context) {
	for ctx.Err() == nil && !w.isEnding.Load() {
		burst := time.Now().Truncate(lastingBurstPeriod).Add(lastingBurstPeriod)
		time.Sleep(time.Until(burst) + drawDuration(w.random, 10*time.Millisecond))
		burstRandom := w.newRandom(fmt.Sprint("burst", burst.Unix()))
		file, draw := choose(burstRandom, w.files), burstRandom.IntN(100)
		for range 1 + w.random.IntN(2) {
			kind, call := w.selectCall(draw, file)
			if !w.checkStrictCall(ctx, kind, call) {
				return
			}
		}
	}
	w.checkStrictCall(ctx, "read of an unlinked file", w.readUnlinked)
}

func (w *lastingWorker) selectCall(draw int, file testFile) (kind string, call func(context.Context) error) {
	switch ownDraw := w.random.IntN(100); {
	case ownDraw < 2:
		return "connection", w.connectAgain
	case ownDraw < 4:
		return "transfer", w.transferFile
	case ownDraw < 5:
		return "snapshot", w.cycleSnapshot
	case draw < 15:
		return "locked increment", w.incrementCounter
	case draw < 50:
		return "register call", w.makeRegisterCall
	default:
		return "file or name call", func(ctx context.Context) error { return w.makeCall(ctx, file) }
	}
}

// checkStrictCall reports whether call has succeeded within maxCallDuration.
func (w *lastingWorker) checkStrictCall(lifetime context.Context, kind string, call func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(lifetime, 4*maxCallDuration) // The wait for a lock has no other timeout.
	defer cancel()
	startTime := time.Now()
	err := call(ctx)
	if lifetime.Err() != nil {
		return false
	}
	duration, description := time.Since(startTime), fmt.Sprintf("%s of %s at %v", kind, w.host, startTime.Sub(w.startTime))
	w.lasting.mutex.Lock()
	defer w.lasting.mutex.Unlock()
	if duration > w.lasting.longestDuration {
		w.lasting.longestDuration, w.lasting.longestCall = duration, description
	}
	if err != nil || duration > maxCallDuration {
		w.t.Errorf("%s took %v, expected at most %v, with the error: %v", description, duration, maxCallDuration, err)
		return false
	}
	return true
}

// connectAgain is a short-lived command on the worker's host.
func (w *lastingWorker) connectAgain(ctx context.Context) error {
	dialed, err := client.Dial(ctx, w.config)
	if err != nil {
		return err
	}
	volume, err := openSDKVolume(ctx, dialed)
	if err == nil {
		err = volume.WriteFile(ctx, w.host, w.drawData(100), 0o644)
	}
	return errors.Join(err, dialed.Close())
}

// transferFile stores a file of random bytes, zeros and repeated bytes, and reads it back.
func (w *lastingWorker) transferFile(ctx context.Context) error {
	expected := bytes.Join([][]byte{w.drawData(128 << 10), w.drawData(128 << 10), w.drawData(128 << 10)}, nil)
	if _, err := w.sdk.Put(ctx, w.host, bytes.NewReader(expected), blindfs.PutOptions{}); err != nil {
		return err
	}
	actual, err := w.sdk.ReadFile(ctx, w.host)
	if err == nil && !bytes.Equal(expected, actual) {
		err = fmt.Errorf("read %d bytes that differ from the expected %d", len(actual), len(expected))
	}
	return err
}

func (w *lastingWorker) cycleSnapshot(ctx context.Context) error {
	if err := w.sdk.CreateSnapshot(ctx, w.host); err != nil {
		return err
	}
	return w.sdk.DeleteSnapshot(ctx, w.host)
}

// incrementCounter takes a lock that only Close releases.
func (w *lastingWorker) incrementCounter(ctx context.Context) (err error) {
	file, err := w.sdk.OpenFile(ctx, counterPath, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := file.Lock(blindfs.ExclusiveLock, 0, 0); err != nil {
		return err
	}
	defer w.lasting.holderCount.Add(-1)
	if count := w.lasting.holderCount.Add(1); count != 1 {
		return fmt.Errorf("an exclusive lock has %d holders", count)
	}
	value := make([]byte, 8)
	if _, err := file.ReadAt(value, 0); err != nil {
		return err
	}
	if actual, expected := binary.BigEndian.Uint64(value), w.lasting.incrementCount.Load(); actual != expected {
		return fmt.Errorf("the counter is %d, expected %d", actual, expected)
	}
	return getError(file.WriteAt(binary.BigEndian.AppendUint64(nil, w.lasting.incrementCount.Add(1)), 0))
}

// checkAbandonedLock requires that the lock of a client that crashes during the faults passes on within P4's 30 s.
func (s *simulation) checkAbandonedLock() {
	ctx, cancel := context.WithTimeout(s.t.Context(), minLastingDuration)
	defer cancel()
	holder, err := client.Dial(ctx, s.cluster.NewClientConfig("holder"))
	if !assert.NoError(s.t, err) {
		return
	}
	defer holder.Close()
	file, exclusive := s.files[s.seed%fileCount].id, clienttest.NewByteLock(lock.Exclusive, 0)
	volume, err := holder.OpenVolume(ctx, simcluster.VolumeName)
	if !assert.NoError(s.t, err) || !assert.NoError(s.t, clienttest.WaitForLock(ctx, volume, file, exclusive)) {
		return
	}
	s.cluster.Net.Crash("holder")
	ctx, cancel = context.WithTimeout(s.t.Context(), 30*time.Second)
	defer cancel()
	assert.NoError(s.t, clienttest.WaitForLock(ctx, s.volume, file, exclusive), "the lock of a crashed client")
	assert.NoError(s.t, getError(s.volume.SetLock(s.t.Context(), file, clienttest.NewByteLock(lock.Unlocked, 0))))
}

func (w *lastingWorker) readUnlinked(context.Context) error {
	actual := make([]byte, len(unlinkedContents))
	_, err := w.unlinked.ReadAt(actual, 0)
	if err == nil && string(actual) != unlinkedContents {
		err = fmt.Errorf("read %q, expected %q", actual, unlinkedContents)
	}
	return errors.Join(err, w.unlinked.Close())
}

// finishLastingWorkload reads the counter and the registers once more, after all clients have ended.
func (s *simulation) finishLastingWorkload() {
	ctx := s.t.Context()
	volume, err := openSDKVolume(ctx, s.cluster.Dial("final reader", nil))
	require.NoError(s.t, err)
	value, err := volume.ReadFile(ctx, counterPath)
	require.NoError(s.t, err)
	assert.Equal(s.t, s.lasting.incrementCount.Load(), binary.BigEndian.Uint64(value), "the counter")
	for index := range registerCount {
		require.NoError(s.t, s.lasting.registers.read(ctx, volume, index))
	}
	assert.NoError(s.t, s.lasting.registers.check())
	s.t.Logf("increments: %d, register calls: %d, longest call: %v, %s",
		s.lasting.incrementCount.Load(), len(s.lasting.registers.operations), s.lasting.longestDuration, s.lasting.longestCall)
}
