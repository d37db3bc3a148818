package session_test

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestCallsApplyOnceAcrossOutageThatEndsTheSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, areRequestsDelivered := range map[string]bool{"lost requests": false, "lost replies": true} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{AreClientsDistant: true}, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx := t.Context()
				connection := cluster.Dial("writer", func(config *client.Config) { config.Timeout = -1 })
				writer, err := connection.OpenVolume(ctx, simcluster.VolumeName)
				require.NoError(t, err)
				inode := namespace.NewInode{Mode: 0o644, Data: []byte("old ")}
				log := clienttest.CreateInode(t, writer, format.RootID, "log", inode).ID
				linked := clienttest.CreateInode(t, writer, format.RootID, "linked", inode).ID
				time.Sleep(5 * time.Second)
				oldSession, err := connection.GetSessionID(ctx)
				require.NoError(t, err)

				cluster.Net.PartitionOneWay([]string{"meta1", "meta2", "meta3"}, []string{"writer"})
				if !areRequestsDelivered {
					cluster.Net.Isolate("writer")
				}
				var calls errgroup.Group
				var offset int64
				var directory, link namespace.Info
				var removalErr error
				calls.Go(func() (err error) { offset, err = writer.Append(ctx, log, []byte("new")); return err })
				calls.Go(func() (err error) {
					directory, err = writer.Create(ctx, format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir | 0o755})
					return err
				})
				calls.Go(func() (err error) { link, err = writer.Link(ctx, linked, format.RootID, "link", false); return err })
				calls.Go(func() error { removalErr = writer.Unlink(ctx, format.RootID, "missing"); return nil })
				time.Sleep(100 * time.Millisecond)
				cluster.Net.Isolate("writer")
				reader := cluster.OpenVolume("reader")
				_, err = reader.Lookup(ctx, format.RootID, "link")
				require.Equal(t, areRequestsDelivered, err == nil)
				time.Sleep(time.Minute)
				cluster.Net.ResetConnections("writer")
				cluster.Net.Heal()

				require.NoError(t, calls.Wait())
				require.ErrorIs(t, removalErr, errcode.NotFound)
				require.EqualValues(t, 4, offset)
				require.Equal(t, "old new", string(clienttest.ReadFile(t, reader, log)))
				require.EqualValues(t, 4, link.Size)
				require.EqualValues(t, 2, link.LinkCount)
				found, err := reader.Lookup(ctx, format.RootID, "directory")
				require.NoError(t, err)
				require.Equal(t, found.ID, directory.ID)
				newSession, err := connection.GetSessionID(ctx)
				require.NoError(t, err)
				require.Greater(t, newSession, oldSession)
			})
		})
	}
}
