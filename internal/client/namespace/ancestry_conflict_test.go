package namespace_test

import (
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// A restore sets attributes within ChangeWithin. Here another client wins the first conflictCount compare-and-swaps.
func TestChangeWithinRetriesAttributeConflicts(t *testing.T) {
	const conflictCount = 20
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		restorer, other := cluster.OpenVolume("restorer"), cluster.OpenVolume("other")
		info, err := other.Create(t.Context(), format.RootID, "file", namespace.NewInode{Mode: 0o644})
		require.NoError(t, err)
		updateAttributes := func(volume *client.Volume) error {
			var attemptCount byte
			return volume.UpdateExtendedAttributes(t.Context(), info.ID, func(attributes map[string][]byte) error {
				attributes["user.value"] = []byte("restored")
				if attemptCount++; attemptCount > conflictCount {
					return nil
				}
				return other.UpdateExtendedAttributes(t.Context(), info.ID, func(attributes map[string][]byte) error {
					attributes["user.value"] = []byte{attemptCount}
					return nil
				})
			})
		}
		require.NoError(t, updateAttributes(restorer))
		err = restorer.ChangeWithin(t.Context(), namespace.Ancestry{}.AppendEntry(format.RootID, "file", info.ID), updateAttributes)
		require.NoError(t, err)
	})
}

// Without a reservation, the distant client loses every compare-and-swap.
func TestDistantClientChangesBusyInodeWithinAncestry(t *testing.T) {
	checkChangeOfBusyInode(t, t, 50*time.Millisecond, 0)
}

func TestDistantClientChangesBusyInodeWithinDeepAncestry(t *testing.T) {
	checkChangeOfBusyInode(t, t, 150*time.Millisecond, 40)
}

func TestDistantClientChangesBusyInodeBeyondEntryConditions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	knownbug.ExpectFailure(t, "ending1", func(check require.TestingT) { checkChangeOfBusyInode(t, check, 150*time.Millisecond, 140) })
}

// checkChangeOfBusyInode reports a failure of the change to check, and any other to t.
func checkChangeOfBusyInode(t *testing.T, check assert.TestingT, linkDelay time.Duration, depth int) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		cluster.Net.SetHostFaults("distant", simnet.Faults{MinDelay: linkDelay, MaxDelay: linkDelay})
		distant, nearby := cluster.OpenVolume("distant"), cluster.OpenVolume("nearby")
		parent, ancestry := format.RootID, namespace.Ancestry{}
		for range depth {
			directory, err := nearby.Create(t.Context(), parent, "directory", namespace.NewInode{Mode: fs.ModeDir})
			require.NoError(t, err)
			parent, ancestry = directory.ID, ancestry.AppendEntry(parent, "directory", directory.ID)
		}
		info, err := nearby.Create(t.Context(), parent, "file", namespace.NewInode{Mode: 0o644})
		require.NoError(t, err)
		var isDone atomic.Bool
		var updates errgroup.Group
		updates.Go(func() (err error) {
			for ; err == nil && !isDone.Load(); time.Sleep(10 * time.Millisecond) {
				_, err = nearby.SetAttributes(t.Context(), info.ID, namespace.AttributeChange{ModifyTime: new(time.Now())})
			}
			return err
		})
		err = distant.ChangeWithin(t.Context(), ancestry.AppendEntry(parent, "file", info.ID), func(conditional *client.Volume) error {
			_, err := conditional.SetAttributes(t.Context(), info.ID, namespace.AttributeChange{UID: new(uint32(7))})
			return err
		})
		isDone.Store(true)
		require.NoError(t, updates.Wait())
		if !assert.NoError(check, err) {
			return
		}
		actual, err := nearby.Stat(t.Context(), info.ID)
		require.NoError(t, err)
		require.EqualValues(t, 7, actual.UID)
	})
}
