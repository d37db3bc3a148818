package namespace_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func addRootAttribute(t *testing.T, volume *client.Volume, name string) error {
	return volume.UpdateExtendedAttributes(t.Context(), format.RootID, func(attributes map[string][]byte) error {
		attributes[name] = []byte("value")
		return nil
	})
}

func TestDistantClientChangesBusyInode(t *testing.T) { changeBusyInode(t, 50*time.Millisecond) }

func TestClientOnSatelliteLinkChangesBusyInode(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	changeBusyInode(t, 350*time.Millisecond)
}

func changeBusyInode(t *testing.T, delay time.Duration) {
	simcluster.Run(t, simcluster.Options{MetaCount: 3, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		cluster.Net.SetFaults(simnet.Faults{MinDelay: 2 * time.Millisecond, MaxDelay: 3 * time.Millisecond})
		cluster.Net.SetHostFaults("distant", simnet.Faults{MinDelay: delay, MaxDelay: delay})
		ctx, distant := t.Context(), cluster.OpenVolume("distant")
		var isDone atomic.Bool
		var loops errgroup.Group
		for index := range 4 {
			volume := cluster.OpenVolume(fmt.Sprint("near", index))
			loops.Go(func() (err error) {
				for err == nil && !isDone.Load() {
					if index%2 == 0 {
						_, err = volume.SetAttributes(ctx, format.RootID, namespace.AttributeChange{ModifyTime: new(time.Now())})
					} else {
						err = addRootAttribute(t, volume, "user.near")
					}
				}
				return err
			})
		}
		start := time.Now()
		_, err := distant.SetAttributes(ctx, format.RootID, namespace.AttributeChange{UID: new(uint32(7))})
		assert.NoError(t, err)
		assert.NoError(t, addRootAttribute(t, distant, "user.distant"))
		t.Log("simulated duration of both calls:", time.Since(start))
		isDone.Store(true)
		require.NoError(t, loops.Wait())

		info, err := distant.Stat(ctx, format.RootID)
		require.NoError(t, err)
		require.EqualValues(t, 7, info.UID)
	})
}

// The edit loses three rounds, and then stalls with the reservation until another client's change returns.
func TestStalledClientLosesItsReservation(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		stalled, other := cluster.OpenVolume("stalled"), cluster.OpenVolume("other")
		var delays []time.Duration
		recordDelay := func() {
			start := time.Now()
			require.NoError(t, addRootAttribute(t, other, "user.other"))
			delays = append(delays, time.Since(start).Round(time.Second))
		}
		err := stalled.UpdateExtendedAttributes(t.Context(), format.RootID, func(map[string][]byte) error {
			if len(delays) == 4 {
				return assert.AnError
			}
			recordDelay()
			return nil
		})
		require.ErrorIs(t, err, assert.AnError)
		recordDelay() // The failed edit has released its second reservation.
		require.Equal(t, []time.Duration{0, 0, 0, time.Second, 0}, delays)
	})
}
