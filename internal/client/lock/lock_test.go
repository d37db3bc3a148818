package lock_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestAdjacentLocksAreDistinct(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		a, b := cluster.OpenVolume("a"), cluster.OpenVolume("b")
		file := clienttest.CreateFile(t, a, nil)
		const offset = 1 << 30
		require.True(t, clienttest.TryLock(t, a, file, clienttest.NewByteLock(lock.Exclusive, offset)))
		require.True(t, clienttest.TryLock(t, b, file, clienttest.NewByteLock(lock.Exclusive, offset+1)))
		require.False(t, clienttest.TryLock(t, b, file, clienttest.NewByteLock(lock.Shared, offset)))
		require.True(t, clienttest.TryLock(t, b, file, lock.Lock{Mode: lock.Exclusive, IsFlock: true, Last: lock.MaxOffset}))

		conflict, err := a.TestLock(t.Context(), file, lock.Lock{Mode: lock.Shared, Last: lock.MaxOffset, Owner: 1})
		require.NoError(t, err)
		require.Equal(t, lock.Lock{Mode: lock.Exclusive, First: offset + 1, Last: offset + 1}, conflict.Lock)

		// Client b has a copy of the table from before each of these changes.
		require.True(t, clienttest.TryLock(t, a, file, clienttest.NewByteLock(lock.Shared, offset)))
		require.True(t, clienttest.TryLock(t, b, file, clienttest.NewByteLock(lock.Shared, offset)))
		require.True(t, clienttest.TryLock(t, a, file, clienttest.NewByteLock(lock.Exclusive, 0)))
		require.False(t, clienttest.TryLock(t, b, file, clienttest.NewByteLock(lock.Exclusive, 0)))
	})
}

func TestLockRequestsHideOffsets(t *testing.T) {
	var mutex sync.Mutex
	var records [][]byte
	observe := func(_ rpc.Peer, _ string, message rpc.Message) {
		if request, ok := message.(*wire.UpdateLocksRequest); ok {
			mutex.Lock()
			defer mutex.Unlock()
			records = append(records, request.SealedLocks)
		}
	}
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.Network = rpc.ObserveRequests(config.Network, observe) }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("a")
		file := clienttest.CreateFile(t, volume, nil)
		for _, offset := range []int64{0, 1, 5000, 0x0123456789abcdef, lock.MaxOffset} {
			require.True(t, clienttest.TryLock(t, volume, file, clienttest.NewByteLock(lock.Exclusive, offset)))
		}
	})
	require.GreaterOrEqual(t, len(records), 5)
	for _, record := range records {
		require.Len(t, record, len(records[0]))
		require.NotContains(t, string(record), "\x01\x23\x45\x67\x89\xab\xcd\xef")
	}
}

func TestReleaseWakesWaiter(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		a := cluster.OpenVolume("a")
		file := clienttest.CreateFile(t, a, nil)
		waited := lock.Lock{Mode: lock.Exclusive, Owner: 2}
		for _, waiter := range []*client.Volume{a, cluster.OpenVolume("b")} {
			require.True(t, clienttest.TryLock(t, a, file, clienttest.NewByteLock(lock.Shared, 0)))
			result := make(chan error, 1)
			go func() { result <- clienttest.WaitForLock(t.Context(), waiter, file, waited) }()
			time.Sleep(40500 * time.Millisecond) // Longer than the client's timeout.
			require.Empty(t, result)
			start := time.Now()
			require.True(t, clienttest.TryLock(t, a, file, clienttest.NewByteLock(lock.Unlocked, 0)))
			require.NoError(t, <-result)
			require.Less(t, time.Since(start), 50*time.Millisecond, "virtual time")
			require.True(t, clienttest.TryLock(t, waiter, file, lock.Lock{Owner: 2}))
		}
	})
}

func TestLostLockFencesItsHolder(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		a, b, ctx := cluster.OpenVolume("a"), cluster.OpenVolume("b"), t.Context()
		file, journal := clienttest.CreateFile(t, a, []byte("old")), clienttest.CreateFile(t, a, []byte("old"))
		exclusive := clienttest.NewByteLock(lock.Exclusive, 0)
		require.True(t, clienttest.TryLock(t, a, file, exclusive))

		// This write starts under the lock, and reaches the servers after the session has ended.
		cluster.Net.Isolate("a")
		stalled := make(chan error, 1)
		go func() { stalled <- a.WriteAt(ctx, file, []byte("AAA"), 0) }()
		require.NoError(t, clienttest.WaitForLock(ctx, b, file, exclusive))
		require.NoError(t, b.WriteAt(ctx, file, []byte("BBB"), 0))
		cluster.Net.Heal()
		require.Error(t, <-stalled)

		require.ErrorIs(t, a.WriteAt(ctx, file, []byte("AAA"), 0), errcode.LockLost)
		require.ErrorIs(t, a.Truncate(ctx, journal, 0), errcode.LockLost)
		_, err := a.Create(ctx, format.RootID, "new", namespace.NewInode{Mode: 0o644})
		require.ErrorIs(t, err, errcode.LockLost)
		require.ErrorIs(t, a.CheckLocks(ctx, file), errcode.LockLost)
		_, err = a.SetLock(ctx, file, clienttest.NewByteLock(lock.Shared, 9))
		require.ErrorIs(t, err, errcode.LockLost)
		require.False(t, clienttest.TryLock(t, a, file, lock.Lock{Mode: lock.Shared, First: 9, Last: 9, Owner: 2}))
		require.Equal(t, "BBB", string(clienttest.ReadFile(t, b, file)))

		unrelated := a.Require(client.Preconditions{LockScope: func(locked format.FileID, _ lock.Lock) bool { return locked == journal }})
		require.NoError(t, unrelated.Truncate(ctx, journal, 1))

		require.True(t, clienttest.TryLock(t, a, file, clienttest.NewByteLock(lock.Unlocked, 0)))
		require.False(t, clienttest.TryLock(t, a, file, exclusive))
		require.NoError(t, a.Truncate(ctx, journal, 0))
		require.NoError(t, a.CheckLocks(ctx, file))
	})
}

// TestLostLockFencesRestartedWrite covers the write that is still uploading when its session ends.
// Without a lock, it would start again under the next session.
func TestLostLockFencesRestartedWrite(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		a, b, ctx := cluster.OpenVolume("a"), cluster.OpenVolume("b"), t.Context()
		file, exclusive := clienttest.CreateFile(t, a, []byte("old")), clienttest.NewByteLock(lock.Exclusive, 0)
		require.True(t, clienttest.TryLock(t, a, file, exclusive))
		cluster.Net.Isolate("a")
		stalled := make(chan error, 1)
		go func() { stalled <- a.WriteAt(ctx, file, make([]byte, 2<<20), 0) }()
		require.NoError(t, clienttest.WaitForLock(ctx, b, file, exclusive))
		cluster.Net.Heal()
		require.ErrorIs(t, <-stalled, errcode.LockLost)
		require.Equal(t, "old", string(clienttest.ReadFile(t, b, file)))
	})
}

// TestReleaseFollowsAbandonedWrite covers the last write of a killed process, which is still in the
// network when the process's lock is released.
func TestReleaseFollowsAbandonedWrite(t *testing.T) {
	simcluster.Run(t, simcluster.Options{Seed: 2}, func(t *testing.T, cluster *simcluster.Cluster) {
		a, b := cluster.OpenVolume("a"), cluster.OpenVolume("b")
		cluster.Net.SetHostFaults("a", simnet.Faults{MaxDelay: 2 * time.Millisecond, ReorderRate: 0.3, ReorderDelay: 200 * time.Millisecond})
		lockFile, exclusive := clienttest.CreateFile(t, a, nil), clienttest.NewByteLock(lock.Exclusive, 0)
		for round := range 40 {
			file := clienttest.CreateFile(t, a, []byte("old"))
			require.NoError(t, clienttest.WaitForLock(t.Context(), a, lockFile, exclusive))
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			_ = a.WriteAt(ctx, file, []byte("new"), 0)
			cancel()
			go a.SetLock(t.Context(), lockFile, clienttest.NewByteLock(lock.Unlocked, 0)) //nolint:errcheck // Client b waits for its effect.
			require.NoError(t, clienttest.WaitForLock(t.Context(), b, lockFile, exclusive))
			observed := clienttest.ReadFile(t, b, file)
			time.Sleep(time.Second)
			require.Equal(t, string(observed), string(clienttest.ReadFile(t, b, file)), "round %d", round)
			require.True(t, clienttest.TryLock(t, b, lockFile, clienttest.NewByteLock(lock.Unlocked, 0)))
		}
	})
}

func TestLocksExcludeUnderFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const clientCount, incrementCount = 4, 25
	simcluster.Run(t, simcluster.Options{Seed: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		reader := cluster.OpenVolume("reader")
		file := clienttest.CreateFile(t, reader, make([]byte, 8))
		var clients errgroup.Group
		for index := range clientCount {
			volume := cluster.OpenVolume(fmt.Sprint("client", index))
			for owner := range uint64(2) {
				clients.Go(func() (err error) {
					for count := 0; count < incrementCount && err == nil; count++ {
						err = incrementUnderLock(t.Context(), volume, file, owner)
					}
					return err
				})
			}
		}
		cluster.Net.SetFaults(simnet.Faults{MaxDelay: 5 * time.Millisecond, LossRate: 0.005, DuplicationRate: 0.05, ReorderRate: 0.05})
		for _, node := range cluster.Meta {
			time.Sleep(2 * time.Second)
			cluster.Net.Isolate(node.Name)
			time.Sleep(3 * time.Second)
			cluster.Net.Heal()
		}
		require.NoError(t, clients.Wait())
		require.EqualValues(t, 2*clientCount*incrementCount, binary.BigEndian.Uint64(clienttest.ReadFile(t, reader, file)))
	})
}

func incrementUnderLock(ctx context.Context, volume *client.Volume, file format.FileID, owner uint64) error {
	if err := clienttest.WaitForLock(ctx, volume, file, lock.Lock{Mode: lock.Exclusive, Owner: owner}); err != nil {
		return err
	}
	counter := make([]byte, 8)
	if _, err := volume.ReadAt(ctx, file, counter, 0); err != nil {
		return err
	}
	if err := volume.WriteAt(ctx, file, binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(counter)+1), 0); err != nil {
		return err
	}
	_, err := volume.SetLock(ctx, file, lock.Lock{Owner: owner})
	return err
}
