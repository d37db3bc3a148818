package readlease_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// acquireUsablePin returns a pin that has time remaining.
func acquireUsablePin(ctx context.Context, volume *client.Volume, id format.FileID) (*readlease.Pin, error) {
	for {
		pin, err := volume.PinLease(ctx, id)
		if err != nil {
			return nil, err
		}
		for range 4 * roundTrip / time.Millisecond {
			if pin.GetStatus().RemainingTime > 0 {
				return pin, nil
			}
			time.Sleep(time.Millisecond)
		}
		pin.Release()
	}
}

func (f *fixture) pinFile(id format.FileID) *readlease.Pin {
	ctx, cancel := context.WithTimeout(f.Context(), time.Second)
	defer cancel()
	pin, err := acquireUsablePin(ctx, f.holder, id)
	require.NoError(f, err)
	return pin
}

func (f *fixture) startOverwrite(id format.FileID) <-chan error {
	result := make(chan error, 1)
	go func() { result <- f.writer.WriteAt(f.Context(), id, []byte("new"), 0) }()
	return result
}

func TestChangeWaitsForReleaseOfPin(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		id := f.createLeasedFile()
		for range 3 { // From the second round on, the file is contended.
			pin := f.pinFile(id)
			result := f.startOverwrite(id)
			time.Sleep(wire.ReadLeaseDuration + 500*time.Millisecond)
			require.True(f, pin.GetStatus().IsEnding)
			require.Positive(f, pin.GetStatus().RemainingTime)
			require.Empty(f, result)
			pin.Release()
			require.LessOrEqual(f, measureDuration(func() { require.NoError(f, <-result) }), 2*roundTrip)
			f.requireContents(id, "new")
		}
	})
}

func TestPinRunsOutBeforeChangeApplies(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, injectFault := range map[string]func(*fixture){
		"never released": func(*fixture) {},
		"lost renewals":  func(f *fixture) { f.cluster.Net.PartitionOneWay([]string{"holder"}, metaHosts) },
		"lost recalls":   func(f *fixture) { f.cluster.Net.PartitionOneWay(metaHosts, []string{"holder"}) },
		"new leaders": func(f *fixture) {
			for _, node := range f.cluster.Meta {
				node.Crash()
				node.Start()
			}
		},
	} {
		for _, delay := range []time.Duration{0, 3 * time.Second} {
			t.Run(name+" after "+delay.String(), func(t *testing.T) {
				runFixture(t, 1, func(f *fixture) {
					id := f.createLeasedFile()
					pin := f.pinFile(id)
					defer pin.Release()
					result := f.startOverwrite(id)
					time.Sleep(delay)
					injectFault(f)
					require.NoError(f, <-result)
					f.cluster.Net.Heal()
					for range 50 {
						require.Zero(f, pin.GetStatus().RemainingTime)
						time.Sleep(100 * time.Millisecond)
					}
				})
			})
		}
	}
}

func TestPinOutlastsIdleTimeAndOwnChanges(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		id := f.createLeasedFile()
		pin := f.pinFile(id)
		require.NoError(f, f.holder.WriteAt(f.Context(), id, []byte("own"), 0))
		f.holder.TrimCaches()
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			require.Greater(f, pin.GetStatus().RemainingTime, 900*time.Millisecond)
		}
		require.False(f, pin.GetStatus().IsEnding)
		require.Zero(f, measureDuration(func() { f.requireContents(id, "own") }))
		pin.Release()
		time.Sleep(10 * time.Second)
		requestCount := f.leaseRequestCount.Load()
		time.Sleep(time.Minute)
		require.Equal(f, requestCount, f.leaseRequestCount.Load())
	})
}

// Both edits start from one version of the block, so the second commit has a conflict.
func TestPinOutlastsConflictOfOwnChanges(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		id := f.createLeasedFile()
		pin := f.pinFile(id)
		var editors errgroup.Group
		for offset := range 2 {
			editors.Go(func() error {
				return f.holder.EditBlocks(f.Context(), id, 0, 1, 0, func(_ uint64, block []byte) error { block[offset] = 'x'; return nil })
			})
		}
		require.NoError(f, editors.Wait())
		require.False(f, pin.GetStatus().IsEnding)
		f.requireContents(id, "xxd")
		result := f.startOverwrite(id)
		time.Sleep(time.Second)
		require.True(f, pin.GetStatus().IsEnding)
		require.Empty(f, result)
		pin.Release()
		require.NoError(f, <-result)
		f.requireContents(id, "new")
	})
}

// Each client appends, and so commits the others' appends while it is the combiner.
func TestPinsAndAppendsTakeTurns(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		id := clienttest.CreateFile(f.T, f.writer, nil)
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		defer cancel()
		var workers errgroup.Group
		for _, host := range []string{"a", "b", "c"} {
			volume, start := f.cluster.OpenVolume(host), time.Now()
			volume.EnableLeasePins(func() time.Duration { return time.Since(start) })
			f.cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 3 * time.Millisecond})
			for range 3 {
				workers.Go(func() (err error) {
					for index := 0; index < 60 && err == nil; index++ {
						_, err = volume.Append(ctx, id, []byte(host))
					}
					return err
				})
			}
			workers.Go(func() (err error) {
				for index := 0; index < 20 && err == nil; index++ {
					err = checkPinnedRecords(ctx, volume, id, host)
				}
				return err
			})
		}
		require.NoError(f, workers.Wait())
	})
}

// checkPinnedRecords fails if a record other than ownRecord is appended while a pin has time remaining.
func checkPinnedRecords(ctx context.Context, volume *client.Volume, id format.FileID, ownRecord string) error {
	pin, err := acquireUsablePin(ctx, volume, id)
	if err != nil {
		return err
	}
	defer pin.Release()
	var recordCounts [2]int
	for index := range recordCounts {
		time.Sleep(time.Duration(index) * 40 * time.Millisecond)
		buffer := make([]byte, 1000)
		byteCount, err := volume.ReadAt(ctx, id, buffer, 0)
		if err != nil {
			return err
		}
		recordCounts[index] = byteCount - strings.Count(string(buffer), ownRecord)
	}
	if recordCounts[0] != recordCounts[1] && pin.GetStatus().RemainingTime > 0 {
		return fmt.Errorf("other clients' records rose from %d to %d under a pin", recordCounts[0], recordCounts[1])
	}
	return nil
}

func TestPinOfMissingFileFails(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		_, err := f.holder.PinLease(f.Context(), format.FileID{1, 2, 3})
		require.ErrorIs(f, err, errcode.FileDeleted)
	})
}
