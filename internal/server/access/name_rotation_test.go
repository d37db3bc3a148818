package access_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRevokedMemberCannotTestGuessesOfLaterNames(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		leaver, _ := cluster.AddMember(administrator, volumeName, "leaver", wire.Role_READER)
		retained, err := leaver.OpenKeyring(ctx, volumeName)
		require.NoError(t, err)
		volume := openVolume(t, administrator)
		file := createFile(t, volume, "earlier", nil)
		require.NoError(t, administrator.Revoke(ctx, volumeName, "leaver", ""))

		createFile(t, volume, "created", nil)
		_, err = volume.Link(ctx, file, format.RootID, "linked", false)
		require.NoError(t, err)
		require.NoError(t, volume.Rename(ctx, format.RootID, "earlier", format.RootID, "renamed", 0))
		require.ErrorIs(t, volume.Unlink(ctx, format.RootID, "absent"), errcode.NotFound)

		time.Sleep(time.Second)
		disks := readDisks(t, cluster)
		for _, name := range []string{"earlier", "created", "linked", "renamed", "absent"} {
			hash := retained.Keys().File(format.RootID).HashName(name, 1)
			require.Equal(t, name == "earlier", bytes.Contains(disks, hash), "the retired hash of %q is on a disk", name)
		}
	})
}

func TestClientWithRetiredKeysFindsLaterName(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		cluster.AddMember(administrator, volumeName, "leaver", wire.Role_READER)
		stale := openVolume(t, administrator)
		require.NoError(t, administrator.Revoke(t.Context(), volumeName, "leaver", ""))
		expected := createFile(t, openVolume(t, administrator), "later", nil)
		info, err := stale.Lookup(t.Context(), format.RootID, "later")
		require.NoError(t, err)
		require.Equal(t, expected, info.ID)
	})
}

// Several clients, each of which hears of a revocation only through its own calls, share one directory.
func TestDirectoryMatchesModelAcrossKeyEpochs(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator, random := t.Context(), cluster.Dial("first", nil), rand.New(rand.NewPCG(1, 2))
		volumes := []*client.Volume{openVolume(t, administrator), openVolume(t, administrator), openVolume(t, administrator)}
		expected := map[string]format.FileID{}
		for step := range 600 {
			if step%50 == 49 {
				member := fmt.Sprint("leaver", step)
				cluster.AddMember(administrator, volumeName, member, wire.Role_READER)
				require.NoError(t, administrator.Revoke(ctx, volumeName, member, ""))
			}
			volume, name, other := volumes[random.IntN(len(volumes))], fmt.Sprint(random.IntN(24)), fmt.Sprint(random.IntN(24))
			child, exists := expected[name]
			expectedCode := errcode.Code(0)
			if !exists {
				expectedCode = errcode.NotFound
			}
			switch random.IntN(6) {
			case 0, 1:
				info, err := volume.Create(ctx, format.RootID, name, namespace.NewInode{Mode: 0o644})
				if exists {
					require.ErrorIs(t, err, errcode.Exists, "step %d", step)
				} else {
					require.NoError(t, err, "step %d", step)
					expected[name] = info.ID
				}
			case 2:
				require.Equal(t, expectedCode, errcode.GetCode(volume.Unlink(ctx, format.RootID, name)), "step %d", step)
				delete(expected, name)
			case 3:
				require.Equal(t, expectedCode, errcode.GetCode(volume.Rename(ctx, format.RootID, name, format.RootID, other, 0)), "step %d", step)
				if delete(expected, name); exists {
					expected[other] = child
				}
			default:
				info, err := volume.Lookup(ctx, format.RootID, name)
				require.Equal(t, expectedCode, errcode.GetCode(err), "step %d", step)
				require.Equal(t, child, info.ID, "step %d", step)
			}
		}
		_, err := volumes[0].Rekey(ctx, &namespace.RekeyProgress{})
		require.NoError(t, err)
		entries, _, err := volumes[1].ReadDirectory(ctx, format.RootID, nil)
		require.NoError(t, err)
		require.Len(t, entries, len(expected))
		for _, entry := range entries {
			require.Equal(t, expected[entry.Name], entry.Info.ID, entry.Name)
		}
	})
}

func TestListingReturnsReaddedNameAtMostOnce(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		volume := openVolume(t, administrator)
		file := createFile(t, volume, "file", nil)
		for index := range 520 {
			_, err := volume.Link(ctx, file, format.RootID, fmt.Sprint(index), false)
			require.NoError(t, err)
		}
		require.NoError(t, administrator.RotateKey(ctx, volumeName))
		first, cursor, err := volume.ReadDirectory(ctx, format.RootID, nil)
		require.NoError(t, err)
		require.NotNil(t, cursor)
		require.NoError(t, volume.Unlink(ctx, format.RootID, first[0].Name))
		createFile(t, volume, first[0].Name, nil)
		second, _, err := volume.ReadDirectory(ctx, format.RootID, cursor)
		require.NoError(t, err)
		require.Equal(t, 521, len(first)+len(second))
	})
}
