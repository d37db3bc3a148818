package meta_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// Each mutation is ended at a series of moments, by its deadline or by closing its client. Every one of them
// writes an audit entry or an entry of the root.
func TestDefiniteErrorMeansNoEffect(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	type mutation func(ctx context.Context, caller *client.Client, volume *client.Volume, name string) error
	for description, mutate := range map[string]mutation{
		"create volume": func(ctx context.Context, c *client.Client, _ *client.Volume, name string) error {
			return c.CreateVolume(ctx, name+"-new")
		},
		"delete volume": func(ctx context.Context, c *client.Client, _ *client.Volume, name string) error {
			return c.DeleteVolume(ctx, name)
		},
		"rotate key": func(ctx context.Context, c *client.Client, _ *client.Volume, name string) error {
			return c.RotateKey(ctx, name)
		},
		"create snapshot": func(ctx context.Context, _ *client.Client, v *client.Volume, _ string) error {
			_, err := v.CreateSnapshot(ctx, "new")
			return err
		},
		"delete snapshot": func(ctx context.Context, _ *client.Client, v *client.Volume, _ string) error {
			return v.DeleteSnapshot(ctx, "old")
		},
		"create directory": func(ctx context.Context, _ *client.Client, v *client.Volume, _ string) error {
			_, err := v.Create(ctx, format.RootID, "new", namespace.NewInode{Mode: fs.ModeDir})
			return err
		},
	} {
		t.Run(description, func(t *testing.T) {
			runSnapshotTest(t, simcluster.Options{}, func(t *testing.T, f snapshotFixture) {
				for _, node := range f.Meta {
					node.SetSyncDelay(time.Millisecond)
				}
				countAuditEntries := func() int {
					audit, err := session.CallCluster(t.Context(), f.administrator.Client, wire.ReadAudit, &wire.ReadAuditRequest{})
					require.NoError(t, err)
					return len(audit.Entries)
				}
				unknownCount := 0
				for index := range 24 {
					name, delay := fmt.Sprint("volume", index), time.Duration(index/2*(index/2))*100*time.Microsecond
					require.NoError(t, f.administrator.CreateVolume(t.Context(), name))
					caller := f.Dial(name, nil)
					volume, err := caller.OpenVolume(t.Context(), name)
					require.NoError(t, err)
					_, err = volume.CreateSnapshot(t.Context(), "old")
					require.NoError(t, err)
					_, err = volume.Create(t.Context(), format.RootID, "old", namespace.NewInode{})
					require.NoError(t, err)
					entryCount := countAuditEntries()

					ctx, cancel := context.WithCancel(t.Context())
					interrupt := cancel
					if index%2 == 1 {
						interrupt = func() { caller.Close() }
					}
					time.AfterFunc(delay, interrupt)
					err = mutate(ctx, caller, volume, name)
					cancel()
					time.Sleep(time.Second)
					if errors.Is(err, errcode.OutcomeUnknown) {
						unknownCount++
					} else if err != nil {
						require.Equal(t, entryCount, countAuditEntries(), "attempt %d failed with: %v", index, err)
						reopened, openErr := f.administrator.OpenVolume(t.Context(), name)
						require.NoError(t, openErr)
						_, lookupErr := reopened.Lookup(t.Context(), format.RootID, "new")
						require.ErrorIs(t, lookupErr, errcode.NotFound, "attempt %d failed with: %v", index, err)
					}
				}
				require.Positive(t, unknownCount, "no interruption fell within the call")
			})
		})
	}
}

func TestMutationOfUnreachableClusterIsUnavailable(t *testing.T) {
	runSnapshotTest(t, simcluster.Options{}, func(t *testing.T, f snapshotFixture) {
		f.CrashAll()
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 1234*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, f.administrator.CreateVolume(ctx, "new"), errcode.Unavailable)
	})
}
