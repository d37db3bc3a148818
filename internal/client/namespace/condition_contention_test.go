package namespace_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// runSlowConditionalChange keeps the files with names frozen for duration. It ignores a failed condition.
func runSlowConditionalChange(ctx context.Context, volume *client.Volume, names []string, duration time.Duration) error {
	var conditions []namespace.EntryCondition
	for _, name := range names {
		info, err := volume.Lookup(ctx, format.RootID, name)
		if err != nil {
			return err
		}
		conditions = append(conditions, namespace.EntryCondition{Parent: format.RootID, Name: name, Expected: &info})
	}
	err := volume.ChangeIf(ctx, conditions, func(*client.Volume) error {
		time.Sleep(duration)
		return nil
	})
	if errors.Is(err, errcode.Conflict) {
		return nil
	}
	return err
}

func TestOnlyWriterFinishesBesideOverlappingConditionalChanges(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for testName, test := range map[string]struct {
		clientCount int
		nameLists   [][]string
	}{
		"many clients":    {6, [][]string{{"a"}}},
		"one client":      {1, [][]string{{"a"}}},
		"opposite orders": {6, [][]string{{"a", "b"}, {"b", "a"}}},
		"repeated file":   {1, [][]string{{"a", "a"}}},
	} {
		t.Run(testName, func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx, writer := t.Context(), cluster.OpenVolume("writer")
				var files []format.FileID
				for _, name := range []string{"a", "b"} {
					files = append(files, clienttest.CreateInode(t, writer, format.RootID, name, namespace.NewInode{Data: []byte("00")}).ID)
				}
				var isDone atomic.Bool
				var changers, writers errgroup.Group
				var volumes []*client.Volume
				for index := range test.clientCount {
					volumes = append(volumes, cluster.OpenVolume(fmt.Sprint("changer", index)))
				}
				for index := range 6 {
					changers.Go(func() (err error) {
						for err == nil && !isDone.Load() {
							startTime := time.Now()
							err = runSlowConditionalChange(ctx, volumes[index%len(volumes)], test.nameLists[index%len(test.nameLists)], time.Duration(70+7*index)*time.Millisecond)
							assert.Less(t, time.Since(startTime), 1500*time.Millisecond, "duration of a conditional change")
						}
						return err
					})
				}
				for _, file := range files {
					writers.Go(func() (err error) {
						byPath := writer.Require(client.Preconditions{ResolveName: func(context.Context) (format.FileID, error) { return file, nil }})
						for offset, handle := range []*client.Volume{writer, byPath} {
							time.Sleep(time.Second)
							startTime := time.Now()
							err = errors.Join(err, handle.WriteAt(ctx, file, []byte("1"), int64(offset)))
							assert.Less(t, time.Since(startTime), 5*time.Second, "duration of a write")
						}
						return err
					})
				}
				assert.NoError(t, writers.Wait())
				isDone.Store(true)
				require.NoError(t, changers.Wait())
				for _, file := range files {
					require.Equal(t, "11", readShortFile(t, volumes[0], file))
				}
			})
		})
	}
}

func TestRedirectedCommitDelaysNoLaterConditionalChange(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, changer := t.Context(), cluster.OpenVolume("changer")
		volumes := []*client.Volume{cluster.OpenVolume("direct"), cluster.OpenVolume("queued")}
		file := clienttest.CreateInode(t, volumes[0], format.RootID, "a", namespace.NewInode{Data: []byte("0")}).ID
		unfreeze, err := changer.Freeze(ctx, file)
		require.NoError(t, err)
		var writers errgroup.Group
		// The freeze refuses the creator's direct commit. The other append enters the queue, which redirects the next copy.
		for _, volume := range volumes {
			writers.Go(func() error {
				_, err := volume.Append(ctx, file, []byte("1"))
				return err
			})
			time.Sleep(200 * time.Millisecond)
		}
		unfreeze()
		require.NoError(t, writers.Wait())
		startTime := time.Now()
		require.NoError(t, runSlowConditionalChange(ctx, changer, []string{"a"}, 0))
		require.Less(t, time.Since(startTime), 100*time.Millisecond)
		require.Equal(t, "011", readShortFile(t, changer, file))
	})
}

func TestConditionalChangeWaitsOnceForStalledCall(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, volume, names := t.Context(), cluster.OpenVolume("changer"), []string{"a", "b", "c", "d"}
		for _, name := range names {
			clienttest.CreateInode(t, volume, format.RootID, name, namespace.NewInode{Data: []byte("0")})
		}
		var stalled errgroup.Group
		stalled.Go(func() error { return runSlowConditionalChange(ctx, volume, names, 25*time.Second) })
		time.Sleep(time.Second)
		startTime := time.Now()
		assert.NoError(t, runSlowConditionalChange(ctx, volume, names, 0))
		assert.Less(t, time.Since(startTime), 6*time.Second)
		require.NoError(t, stalled.Wait())
	})
}

func TestWritersFinishBesideDistantChangesWithManyConditions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	names := []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j"}
	for testName, nameLists := range map[string][][]string{"same files": {names}, "different files": {names[:8], names[1:9], names[2:], names[2:8]}} {
		t.Run(testName, func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				cluster.Net.SetHostFaults("changer", simnet.Faults{MinDelay: 150 * time.Millisecond, MaxDelay: 150 * time.Millisecond})
				ctx, writer, changer := t.Context(), cluster.OpenVolume("writer"), cluster.OpenVolume("changer")
				var files []format.FileID
				for _, name := range names {
					files = append(files, clienttest.CreateInode(t, writer, format.RootID, name, namespace.NewInode{Data: []byte("0")}).ID)
				}
				var isDone atomic.Bool
				var changers errgroup.Group
				for index := range 12 {
					changers.Go(func() (err error) {
						for err == nil && !isDone.Load() {
							err = runSlowConditionalChange(ctx, changer, nameLists[index%len(nameLists)], time.Second)
						}
						return err
					})
					time.Sleep(time.Second)
				}
				sharedFiles := files[2:8]
				slices.SortFunc(sharedFiles, func(a, b format.FileID) int { return slices.Compare(a[:], b[:]) })
				for _, index := range []int{0, 3, 5} {
					time.Sleep(15 * time.Second)
					assert.NoError(t, writer.WriteAt(ctx, sharedFiles[index], []byte("1"), 0), "file at index %d by ID", index)
				}
				isDone.Store(true)
				require.NoError(t, changers.Wait())
			})
		})
	}
}
