package lock_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// runWithContenders calls test with a file and the volumes of clientCount clients, which have sessions and are 2 ms from the server.
func runWithContenders(t *testing.T, clientCount int, test func(t *testing.T, file format.FileID, volumes []*client.Volume)) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		file, volumes := clienttest.CreateFile(t, cluster.OpenVolume("creator"), nil), make([]*client.Volume, clientCount)
		for index := range volumes {
			volumes[index] = cluster.OpenVolume(fmt.Sprint("client", index))
			_, err := volumes[index].TestLock(t.Context(), file, clienttest.NewByteLock(lock.Exclusive, 0))
			require.NoError(t, err)
		}
		cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		test(t, file, volumes)
	})
}

// measureGrantRate returns the grants per second to clientCount clients that lock one byte in a loop, until each has had it.
func measureGrantRate(t *testing.T, clientCount int) (rate float64) {
	runWithContenders(t, clientCount, func(t *testing.T, file format.FileID, volumes []*client.Volume) {
		const maxGrantsPerClient = 8
		var grantCount, servedCount atomic.Int64
		var loops errgroup.Group
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(clientCount)*100*time.Millisecond)
		defer cancel()
		start := time.Now()
		for _, volume := range volumes {
			loops.Go(func() error {
				for isFirst := true; clienttest.WaitForLock(ctx, volume, file, clienttest.NewByteLock(lock.Exclusive, 0)) == nil && ctx.Err() == nil; isFirst = false {
					if grantCount.Add(1); isFirst && servedCount.Add(1) == int64(clientCount) {
						rate = float64(grantCount.Load()) / time.Since(start).Seconds()
						cancel()
					}
					if _, err := volume.SetLock(t.Context(), file, clienttest.NewByteLock(lock.Unlocked, 0)); err != nil {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, loops.Wait())
		t.Logf("%d clients: %d grants in %v", clientCount, grantCount.Load(), time.Since(start))
		require.EqualValues(t, clientCount, servedCount.Load(), "clients that got the lock")
		require.LessOrEqual(t, grantCount.Load(), int64(maxGrantsPerClient*clientCount), "grants until the last client's first")
	})
	return rate
}

func TestContendersKeepTheGrantRate(t *testing.T) {
	require.GreaterOrEqual(t, measureGrantRate(t, 150), 0.8*measureGrantRate(t, 30))
}

func TestThousandsOfContendersKeepTheGrantRate(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	require.GreaterOrEqual(t, measureGrantRate(t, 2000), 0.8*measureGrantRate(t, 30))
}

// startWaiters makes each client wait for its lock, in the order of volumes, and then calls onGrant.
func startWaiters(t *testing.T, file format.FileID, volumes []*client.Volume, getLock func(index int) lock.Lock, onGrant func(index int) error) *errgroup.Group {
	waiters := new(errgroup.Group)
	for index, volume := range volumes {
		waiters.Go(func() error {
			if err := clienttest.WaitForLock(t.Context(), volume, file, getLock(index)); err != nil {
				return err
			}
			return onGrant(index)
		})
		time.Sleep(10 * time.Millisecond)
	}
	return waiters
}

func TestWaitersGetTheLockInOrder(t *testing.T) {
	runWithContenders(t, 21, func(t *testing.T, file format.FileID, volumes []*client.Volume) {
		acquisition, release := clienttest.NewByteLock(lock.Exclusive, 0), clienttest.NewByteLock(lock.Unlocked, 0)
		require.True(t, clienttest.TryLock(t, volumes[0], file, acquisition))
		grants := make(chan int, len(volumes))
		waiters := startWaiters(t, file, volumes[1:], func(int) lock.Lock { return acquisition }, func(index int) error {
			grants <- index
			time.Sleep(10 * time.Millisecond)
			_, err := volumes[1+index].SetLock(t.Context(), file, release)
			return err
		})
		clienttest.TryLock(t, volumes[0], file, release)
		require.NoError(t, waiters.Wait())
		order := make([]int, len(grants))
		for index := range order {
			order[index] = <-grants
		}
		require.True(t, slices.IsSorted(order), "order of the grants: %v", order)
	})
}

func TestWaiterDoesNotWaitForEarlierOnesThatStayBlocked(t *testing.T) {
	runWithContenders(t, 21, func(t *testing.T, file format.FileID, volumes []*client.Volume) {
		holder, volumes := volumes[0], volumes[1:]
		_, err := holder.SetLock(t.Context(), file, clienttest.NewByteLock(lock.Exclusive, 0), clienttest.NewByteLock(lock.Exclusive, 1))
		require.NoError(t, err)
		// The first waiter keeps byte 0 until the last has byte 1.
		isLast, lastGranted := func(index int) bool { return index == len(volumes)-1 }, make(chan struct{})
		getOffset := func(index int) int64 { return int64(index / (len(volumes) - 1)) }
		waiters := startWaiters(t, file, volumes, func(index int) lock.Lock { return clienttest.NewByteLock(lock.Exclusive, getOffset(index)) }, func(index int) error {
			if isLast(index) {
				close(lastGranted)
			}
			<-lastGranted
			_, err := volumes[index].SetLock(t.Context(), file, clienttest.NewByteLock(lock.Unlocked, getOffset(index)))
			return err
		})
		_, err = holder.SetLock(t.Context(), file, clienttest.NewByteLock(lock.Unlocked, 0), clienttest.NewByteLock(lock.Unlocked, 1))
		require.NoError(t, err)
		start := time.Now()
		<-lastGranted
		require.Less(t, time.Since(start), 200*time.Millisecond)
		require.NoError(t, waiters.Wait())
	})
}

func TestCanceledWaiterDelaysNoOther(t *testing.T) {
	runWithContenders(t, 2, func(t *testing.T, file format.FileID, volumes []*client.Volume) {
		holder, waiter := volumes[0], volumes[1]
		acquisition, release := clienttest.NewByteLock(lock.Exclusive, 0), clienttest.NewByteLock(lock.Unlocked, 0)
		require.True(t, clienttest.TryLock(t, holder, file, acquisition))
		for range 3 { // The wait after the fourth refusal asks for a reservation.
			require.False(t, clienttest.TryLock(t, waiter, file, acquisition))
		}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(100*time.Millisecond, cancel)
		require.ErrorIs(t, clienttest.WaitForLock(ctx, waiter, file, acquisition), context.Canceled)
		start := time.Now()
		clienttest.TryLock(t, holder, file, release)
		require.True(t, clienttest.TryLock(t, holder, file, acquisition))
		require.Less(t, time.Since(start), 100*time.Millisecond)
	})
}
