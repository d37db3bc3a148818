package simulation

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// TestLeaseSeeds is TestSeeds with read leases. Its files change too often to be leased for long, so the clients also
// poll counters that change every few seconds.
func TestLeaseSeeds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSeeds(t, func(s *simulation) { s.leases = &leaseWorkload{} })
}

const countersPerKind = 4

type leaseWorkload struct {
	counters []*counter
	// cachedReadCount counts the reads that took no time.
	cachedReadCount atomic.Int64
}

// counter is a number that only grows, so a read is stale exactly if it is below one that ended before it began.
type counter struct {
	counterKind
	id format.FileID

	mutex                                sync.Mutex
	startedCount, completedCount, lowest int64
}

// counterKind stores a counter in an inode. name is unique to each increment.
type counterKind struct {
	description string
	mode        fs.FileMode
	increment   func(ctx context.Context, volume *client.Volume, id format.FileID, name string) error
	read        func(ctx context.Context, volume *client.Volume, id format.FileID) (int64, error)
}

func appendByte(ctx context.Context, volume *client.Volume, id format.FileID, _ string) error {
	return getError(volume.Append(ctx, id, []byte{1}))
}

func createDirectory(ctx context.Context, volume *client.Volume, id format.FileID, name string) error {
	return getError(volume.Create(ctx, id, name, namespace.NewInode{Mode: fs.ModeDir}))
}

// findFirstMissingName looks up "0", "1" and so on.
func findFirstMissingName(ctx context.Context, volume *client.Volume, id format.FileID) (index int64, err error) {
	for ; err == nil; index++ {
		if _, err = volume.Lookup(ctx, id, fmt.Sprint(index)); errors.Is(err, errcode.NotFound) {
			return index, nil
		}
	}
	return 0, err
}

var counterKinds = []counterKind{
	{"bytes", 0, appendByte, func(ctx context.Context, volume *client.Volume, id format.FileID) (int64, error) {
		byteCount, err := volume.ReadAt(ctx, id, make([]byte, 100), 0)
		return int64(byteCount), err
	}},
	{"size", 0, appendByte, func(ctx context.Context, volume *client.Volume, id format.FileID) (int64, error) {
		info, err := volume.Stat(ctx, id)
		return info.Size, err
	}},
	{"listing", fs.ModeDir, createDirectory, func(ctx context.Context, volume *client.Volume, id format.FileID) (int64, error) {
		entries, _, err := volume.ReadDirectory(ctx, id, nil)
		return int64(len(entries)), err
	}},
	{"lookups", fs.ModeDir, func(ctx context.Context, volume *client.Volume, id format.FileID, _ string) error {
		index, err := findFirstMissingName(ctx, volume, id)
		if err != nil {
			return err
		}
		return createDirectory(ctx, volume, id, fmt.Sprint(index))
	}, findFirstMissingName},
	{"extended attributes", fs.ModeNamedPipe, func(ctx context.Context, volume *client.Volume, id format.FileID, name string) error {
		return volume.SetExtendedAttribute(ctx, id, name, nil, 0)
	}, func(ctx context.Context, volume *client.Volume, id format.FileID) (int64, error) {
		attributes, err := volume.GetExtendedAttributes(ctx, id)
		return int64(len(attributes)), err
	}},
}

func (s *simulation) createCounters() {
	for index := range countersPerKind * len(counterKinds) {
		kind := counterKinds[index%len(counterKinds)]
		info := clienttest.CreateInode(s.t, s.volume, format.RootID, fmt.Sprint("counter", index), namespace.NewInode{Mode: kind.mode})
		s.leases.counters = append(s.leases.counters, &counter{counterKind: kind, id: info.ID})
	}
}

// useCounters reads and increments every counter until the workload or ctx ends. It has a volume of its own, whose
// leases can become idle.
func (w *worker) useCounters(ctx context.Context, dialed *client.Client) {
	volume, err := dialed.OpenVolume(ctx, simcluster.VolumeName)
	if err != nil {
		return
	}
	clienttest.EnableReadLeases(volume)
	idleStart := time.Now().Add(drawDuration(w.newRandom(w.host+" idle"), faultDuration))
	const idleDuration = 7 * time.Second
	var calls sync.WaitGroup
	repeatCall := func(purpose string, maxInterval time.Duration, call func() error) {
		calls.Go(func() {
			for random := w.newRandom(w.host + purpose); periodic.Sleep(ctx, drawDuration(random, maxInterval)) == nil && !w.isEnding.Load(); {
				if sinceIdle := time.Since(idleStart); sinceIdle < 0 || sinceIdle > idleDuration {
					err := call()
					assert.True(w.t, isTolerated(err) || errors.Is(err, errcode.Exists), "%s: %v", w.host, err)
				}
			}
		})
	}
	for index, c := range w.leases.counters {
		repeatCall(fmt.Sprint(" read ", index), 300*time.Millisecond, func() error { return w.checkCounter(ctx, volume, c) })
		repeatCall(fmt.Sprint(" increment ", index), 30*time.Second, func() error { return c.addOne(ctx, volume) })
	}
	calls.Wait()
}

func (c *counter) addOne(ctx context.Context, volume *client.Volume) error {
	c.mutex.Lock()
	c.startedCount++
	name := fmt.Sprint(c.startedCount)
	c.mutex.Unlock()
	if err := c.increment(ctx, volume, c.id, name); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.completedCount++
	c.lowest = max(c.lowest, c.completedCount)
	return nil
}

func (w *worker) checkCounter(ctx context.Context, volume *client.Volume, c *counter) error {
	c.mutex.Lock()
	lowest, startTime := c.lowest, time.Now()
	c.mutex.Unlock()
	value, err := c.read(ctx, volume, c.id)
	if err != nil {
		return err
	}
	if time.Since(startTime) == 0 {
		w.leases.cachedReadCount.Add(1)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if value < lowest || value > c.startedCount {
		w.t.Errorf("%s read the counter in %s as %d at %v, expected %d to %d", w.host, c.description, value, time.Since(w.startTime), lowest, c.startedCount)
	}
	c.lowest = max(c.lowest, value)
	return nil
}

func (s *simulation) removeCounters() {
	assert.Positive(s.t, s.leases.cachedReadCount.Load(), "no read used a lease")
	ctx := s.t.Context()
	for index, c := range s.leases.counters {
		remove := s.volume.Unlink
		if c.mode.IsDir() {
			remove = s.volume.RemoveDirectory
			entries, _, err := s.volume.ReadDirectory(ctx, c.id, nil)
			require.NoError(s.t, err)
			for _, entry := range entries {
				require.NoError(s.t, remove(ctx, c.id, entry.Name))
			}
		}
		require.NoError(s.t, remove(ctx, format.RootID, fmt.Sprint("counter", index)))
	}
}
