package namespace_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestDistantClientRenamesBusyEntry(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for flags, expectedErr := range map[namespace.RenameFlags]error{0: nil, namespace.RenameExchange: nil, namespace.RenameNoReplace: errcode.Exists} {
		t.Run(fmt.Sprint("flags=", flags), func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				cluster.Net.SetHostFaults("distant", simnet.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 50 * time.Millisecond})
				ctx, distant := t.Context(), cluster.OpenVolume("distant")
				var isDone atomic.Bool
				var replacers errgroup.Group
				for _, name := range []string{"source", "destination"} {
					nearby := cluster.OpenVolume(name)
					replacers.Go(func() (err error) {
						for ; err == nil && !isDone.Load(); time.Sleep(20 * time.Millisecond) {
							startTime := time.Now()
							if _, err = nearby.Create(ctx, format.RootID, name+".tmp", namespace.NewInode{}); err == nil {
								err = nearby.Rename(ctx, format.RootID, name+".tmp", format.RootID, name, 0)
							}
							assert.Less(t, time.Since(startTime), time.Second, "a reservation lasted until its timeout")
						}
						return err
					})
				}
				time.Sleep(time.Second)
				assert.ErrorIs(t, distant.Rename(ctx, format.RootID, "source", format.RootID, "destination", flags), expectedErr)
				isDone.Store(true)
				require.NoError(t, replacers.Wait())
			})
		})
	}
}
