package smb_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func drawName(random *rand.Rand) (name string) {
	parts := []string{"a", "A", ".", " ", ":", "\\", "\x01", "\xf6", "\xfc", "\uf022", "\uf028", "\uf029", "\ueff6", "\ufffd", "\u00e9", "e\u0301"}
	for range 1 + random.IntN(3) {
		name += parts[random.IntN(len(parts))]
	}
	return name
}

func TestEachListedNameOpensItsOwnFile(t *testing.T) {
	t.Parallel()
	for _, ignoresCase := range []bool{false, true} {
		simcluster.Run(t, simcluster.Options{IgnoresCase: ignoresCase}, func(t *testing.T, cluster *simcluster.Cluster) {
			volume, alice := openVolume(t, dialWithoutTimeout(cluster, "sdk")), startLaptop(t, cluster, "alice")
			random, storedNames := rand.New(rand.NewPCG(1, 2)), map[string]bool{}
			for range 150 {
				if name := drawName(random); name != "." && name != ".." {
					if _, err := volume.Lstat(t.Context(), "/"+name); err != nil {
						require.NoError(t, volume.WriteFile(t.Context(), "/"+name, []byte(name), 0o644))
						storedNames[name] = true
					}
				}
			}
			var contents []string
			for _, listed := range alice.listNames("*")[2:] {
				require.NotContains(t, " .", listed[len(listed)-1:])
				require.Equal(t, []string{listed}, alice.listNames(listed))
				contents = append(contents, alice.readFile(listed))
			}
			require.ElementsMatch(t, slices.Collect(maps.Keys(storedNames)), contents)
		})
	}
}

func TestSaveByRenamesKeepsStoredName(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, _ *laptop) {
		volume := openVolume(t, dialWithoutTimeout(cluster, "sdk"))
		for stored, listed := range map[string]string{"Re: offer?": "Re\uf022 offer\uf025", "Acme Inc.": "Acme Inc\uf029", "M\xf6ller": "M\ueff6ller"} {
			require.NoError(t, volume.WriteFile(t.Context(), "/"+stored, []byte("old"), 0o644))
			alice.writeFile("temporary", "new")
			require.NoError(t, alice.renamePath(listed, "backup of "+listed))
			require.NoError(t, alice.renamePath("temporary", listed))
			data, err := volume.ReadFile(t.Context(), "/"+stored)
			require.NoError(t, err)
			require.Equal(t, "new", string(data))
		}
		require.Equal(t, []string{"Acme Inc\uf029"}, alice.listNames("Acme Inc."))
	})
}

func TestStoredEscapeKeepsItsName(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, _ *laptop) {
		const name = "Re\uf022 offer"
		require.NoError(t, openVolume(t, dialWithoutTimeout(cluster, "sdk")).WriteFile(t.Context(), "/"+name, []byte("text"), 0o644))
		require.Equal(t, []string{".", "..", name}, alice.listNames("*"))
		require.Equal(t, "text", alice.readFile(name))
	})
}

func TestNameOfLostVolumeOpensNoOther(t *testing.T) {
	heads := t.TempDir()
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, _, _ *laptop) {
		administrator := cluster.Dial("administrator", nil)
		require.NoError(t, vfs.NewClient(administrator, "").CreateVolume(t.Context(), "DEFAULT"))
		_, device := cluster.AddPersonDevice(administrator, "carol", "carol")
		for _, name := range []string{"default", "DEFAULT"} {
			require.NoError(t, administrator.GrantPerson(t.Context(), name, "carol", wire.Role_WRITER))
		}
		device.Trust.HeadDirectory = heads
		startDrive := func() *laptop {
			session, err := client.Dial(t.Context(), device)
			require.NoError(t, err)
			t.Cleanup(func() { _ = session.Close() })
			return serveShare(t, winfs.NewShareOfAllVolumes(vfs.NewClient(session, "").NewVolumeSet(nil)))
		}
		carol := startDrive()
		for _, name := range []string{"default", "DEFAULT"} {
			carol.writeFile(fmt.Sprint(name, `\brief`), name)
		}
		require.NoError(t, administrator.Revoke(t.Context(), "default", "carol", ""))
		for _, drive := range []*laptop{carol, startDrive()} {
			require.Equal(t, ntstatus.ObjectPathNotFound, drive.tryOpen(`default\brief`, readWrite, winfs.ShareAll))
			require.Equal(t, "DEFAULT", drive.readFile(`Default\brief`))
		}
	})
}
