package smb_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// sessionExpiry is long enough for a silent client to lose its session.
const sessionExpiry = 30 * time.Second

func TestShareModesHoldWithinAndBetweenLaptops(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		rights := map[winfs.ShareMode]winfs.Access{0: winfs.ReadAttributes, winfs.ShareRead: winfs.ReadData, winfs.ShareWrite: winfs.WriteData, winfs.ShareDelete: winfs.Delete}
		for firstKind, firstAccess := range rights {
			for firstShared := range winfs.ShareAll + 1 {
				file := alice.openFile("brief", firstAccess, firstShared)
				for secondKind, secondAccess := range rights {
					for _, secondShared := range []winfs.ShareMode{firstKind, winfs.ShareAll &^ firstKind} {
						var expected error
						if firstKind != 0 && secondKind != 0 && (firstShared&secondKind == 0 || secondShared&firstKind == 0) {
							expected = ntstatus.SharingViolation
						}
						for _, opener := range []*laptop{alice, bob} {
							require.Equal(t, expected, opener.tryOpen("brief", secondAccess, secondShared), "%d %d %d %d", firstKind, firstShared, secondKind, secondShared)
						}
					}
				}
				require.NoError(t, file.Close())
			}
		}
	})
}

func TestOneOfRacingExclusiveOpensSucceeds(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		for _, name := range []string{"a", "b", "c", "d"} {
			var errs [2]error
			var opens sync.WaitGroup
			for index, opener := range []*laptop{alice, bob} {
				opens.Go(func() {
					_, errs[index] = opener.Open(winfs.OpenRequest{Path: name, Access: readWrite, Disposition: winfs.OpenIf})
				})
			}
			opens.Wait()
			assert.ElementsMatch(t, []error{nil, ntstatus.SharingViolation}, errs)
		}
	})
}

func TestRefusedOverwriteKeepsContents(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		alice.writeFile("brief", "text")
		reader := alice.openFile("brief", winfs.ReadData, winfs.ShareRead)
		_, err := bob.Open(winfs.OpenRequest{Path: "brief", Access: winfs.ReadData, ShareMode: winfs.ShareAll, Disposition: winfs.OverwriteIf})
		require.Equal(t, ntstatus.SharingViolation, err)
		temporary := bob.openFile("temporary", winfs.Delete, 0)
		require.Equal(t, ntstatus.ObjectNameCollision, temporary.Rename("BRIEF", false))
		require.Equal(t, ntstatus.AccessDenied, temporary.Rename("brief", true))
		require.Equal(t, "text", readAll(t, reader))

		require.NoError(t, reader.Close())
		require.NoError(t, temporary.Rename("brief", true))
		require.Equal(t, ntstatus.SharingViolation, alice.tryOpen("brief", winfs.ReadData, winfs.ShareAll))
		require.NoError(t, temporary.Close())
		require.Empty(t, alice.readFile("brief"))
	})
}

func TestPendingDeletionHoldsBetweenLaptops(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		alice.writeFile("brief", "text")
		reader, deleter := bob.openFile("brief", winfs.ReadData, winfs.ShareAll), alice.openFile("brief", winfs.Delete, winfs.ShareAll)
		require.NoError(t, deleter.SetInfo(message.ClassDisposition, true))
		for _, access := range []winfs.Access{winfs.ReadAttributes, winfs.ReadData} {
			require.Equal(t, ntstatus.DeletePending, alice.tryOpen("brief", access, winfs.ShareAll))
			require.Equal(t, ntstatus.DeletePending, bob.tryOpen("brief", access, winfs.ShareAll))
		}
		require.NoError(t, deleter.SetInfo(message.ClassDisposition, false))
		require.NoError(t, bob.tryOpen("brief", winfs.ReadData, winfs.ShareAll))

		require.NoError(t, deleter.SetInfo(message.ClassDisposition, true))
		require.NoError(t, deleter.Close())
		require.Equal(t, ntstatus.ObjectNameNotFound, bob.tryOpen("brief", winfs.ReadData, winfs.ShareAll))
		require.Equal(t, "text", readAll(t, reader))
	})
}

// Below feature level 4, a handle cannot follow another client's rename.
func TestStaleNameChangesNoOtherFile(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{FeatureLevel: format.FeatureLevel3}, func(t *testing.T, cluster *simcluster.Cluster) {
		alice, bob := startLaptop(t, cluster, "alice"), startLaptop(t, cluster, "bob")
		stale, err := alice.Open(winfs.OpenRequest{Path: "brief", Access: winfs.Delete, ShareMode: winfs.ShareAll, Disposition: winfs.Create, Options: winfs.DeleteOnClose})
		require.NoError(t, err)
		require.NoError(t, bob.openFile("brief", winfs.Delete, winfs.ShareAll).Rename("moved", false))
		bob.writeFile("brief", "new")
		require.Equal(t, ntstatus.FileRenamed, stale.Rename("other", false))
		require.Equal(t, ntstatus.FileRenamed, stale.Close())
		require.Equal(t, "new", bob.readFile("brief"))
	})
}

func TestDisconnectionClosesHandles(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		alice.openFile("brief", readWrite, 0)
		_, err := alice.Open(winfs.OpenRequest{Path: "~$brief", Access: winfs.Delete, Disposition: winfs.Create, Options: winfs.DeleteOnClose})
		require.NoError(t, err)
		require.NoError(t, alice.Close())
		time.Sleep(time.Second)
		require.NoError(t, bob.tryOpen("brief", readWrite, 0))
		require.Equal(t, ntstatus.ObjectNameNotFound, bob.tryOpen("~$brief", winfs.ReadAttributes, 0))
	})
}

func TestLostShareModeInvalidatesOnlyItsHandles(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		taken, kept := alice.openFile("taken", readWrite, 0), alice.openFile("kept", readWrite, 0)
		cluster.Net.Isolate("alice")
		time.Sleep(sessionExpiry)
		bob.writeFile("taken", "bob")
		cluster.Net.Heal()

		require.NoError(t, kept.Write(0, []byte("alice")))
		require.Equal(t, ntstatus.SharingViolation, bob.tryOpen("kept", readWrite, winfs.ShareAll))
		for range 2 {
			require.Equal(t, ntstatus.FileInvalid, taken.Write(0, []byte("alice")))
			_, err := taken.Read(0, 1)
			require.Equal(t, ntstatus.FileInvalid, err)
			require.Equal(t, "bob", alice.readFile("taken"), "a new open works, and does not revive the old handle")
		}
	})
}

func TestNewOpenInvalidatesHandleWithLostShareMode(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		taken := alice.openFile("taken", readWrite, 0)
		cluster.Net.Isolate("alice")
		time.Sleep(sessionExpiry)
		bob.writeFile("taken", "bob")
		cluster.Net.Heal()
		require.Equal(t, "bob", alice.readFile("taken"))
		require.Equal(t, ntstatus.FileInvalid, taken.Write(0, []byte("alice")))
	})
}
