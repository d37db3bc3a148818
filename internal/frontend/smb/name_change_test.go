package smb_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

func TestDistinctLettersNameDistinctFiles(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, _ *laptop) {
		for first, second := range map[string]string{"s\u0131n\u0131r": "sinir", "\u00b5g": "\u03bcg", "\u017fa": "sa", "\ufa19": "\u795e", "\U0002f800": "\u4e3d"} {
			alice.writeFile(first, "1")
			alice.writeFile(second, "2")
			assert.Equal(t, "1", alice.readFile(first), first)
		}
	})
}

func TestOpenStreamPreventsRemovalOfFile(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		for _, remover := range []*laptop{alice, bob} {
			temporary := remover.openFile("temporary", winfs.Delete, 0)
			for shared, expected := range map[winfs.ShareMode]error{0: ntstatus.SharingViolation, winfs.ShareAll: nil} {
				stream := alice.openFile("brief:notes", readWrite, shared)
				require.Equal(t, expected, remover.tryOpen("brief", winfs.Delete, winfs.ShareAll))
				require.Equal(t, ntstatus.AccessDenied, temporary.Rename("brief", true))
				require.NoError(t, remover.tryOpen("brief", readWrite, 0))
				require.NoError(t, stream.Close())
			}
			require.NoError(t, temporary.Rename("brief", true))
			require.NoError(t, temporary.Close())
		}
	})
}

func TestReplacementAfterSessionExpiryInvalidatesStream(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		stream := alice.openFile("brief:notes", readWrite, 0)
		cluster.Net.Isolate("alice")
		time.Sleep(sessionExpiry)
		require.NoError(t, bob.openFile("temporary", winfs.Delete, 0).Rename("brief", true))
		cluster.Net.Heal()
		require.Equal(t, ntstatus.FileInvalid, stream.Write(0, []byte("alice")))
	})
}

func TestCancellationOfOtherLaptopsDeletionIsRefused(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		deleter, other := alice.openFile("brief", winfs.Delete, winfs.ShareAll), bob.openFile("brief", winfs.Delete, winfs.ShareAll)
		require.NoError(t, deleter.SetInfo(message.ClassDisposition, true))
		require.Equal(t, ntstatus.DeletePending, other.SetInfo(message.ClassDisposition, false))
		require.NoError(t, other.SetInfo(message.ClassDisposition, true))
		require.Equal(t, ntstatus.DeletePending, other.SetInfo(message.ClassDisposition, false))
		require.NoError(t, deleter.SetInfo(message.ClassDisposition, false))
		require.NoError(t, other.SetInfo(message.ClassDisposition, false))
		require.NoError(t, bob.tryOpen("brief", winfs.ReadData, winfs.ShareAll))
	})
}

func TestEachHardLinkHasItsOwnPendingDeletion(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, _ *laptop) {
		alice.writeFile("a", "text")
		volume := openVolume(t, dialWithoutTimeout(cluster, "sdk"))
		require.NoError(t, volume.Link(t.Context(), "/a", "/b"))
		require.NoError(t, volume.Link(t.Context(), "/a", "/c"))
		first, second, kept := alice.openFile("a", winfs.Delete, winfs.ShareAll), alice.openFile("b", winfs.Delete, winfs.ShareAll), alice.openFile("c", winfs.Delete, winfs.ShareAll)
		require.NoError(t, first.SetInfo(message.ClassDisposition, true))
		require.NoError(t, second.SetInfo(message.ClassDisposition, true))
		require.NoError(t, kept.SetInfo(message.ClassDisposition, false))
		require.NoError(t, errors.Join(first.Close(), second.Close(), kept.Close()))
		require.ElementsMatch(t, []string{".", "..", "c"}, alice.listNames("*"))
	})
}

func TestOneOfRacingRenamesToTwoSpellingsSucceeds(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, _ *laptop) {
		files := []*smbclient.File{alice.openFile("a", winfs.Delete, 0), alice.connectAgain().openFile("b", winfs.Delete, 0)}
		var errs [2]error
		var renames sync.WaitGroup
		for index, name := range []string{"Name", "NAME"} {
			renames.Go(func() { errs[index] = files[index].Rename(name, false) })
		}
		renames.Wait()
		assert.ElementsMatch(t, []error{nil, ntstatus.ObjectNameCollision}, errs)
	})
}

// The overwrite starts at a later instant of the rename in each round.
func TestOverwriteSparesFileThatConditionalRenameHasMoved(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, _ *laptop) {
		volume, renameCount := openVolume(t, dialWithoutTimeout(cluster, "sdk")), 0
		cluster.Net.SetHostFaults("sdk", simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
		for round := range 12 {
			name := fmt.Sprint("report", round)
			alice.writeFile(name, "old")
			info, err := volume.Stat(t.Context(), "/"+name)
			require.NoError(t, err)
			renamed := make(chan error)
			go func() {
				renamed <- volume.RenameIfUnchanged(t.Context(), "/"+name, "/archived"+name, vfs.Preconditions{"/" + name: info})
			}()
			time.Sleep(time.Duration(round) * 2 * oneWayDelay)
			file, err := alice.Open(winfs.OpenRequest{Path: name, Access: readWrite, ShareMode: winfs.ShareAll, Disposition: winfs.OverwriteIf})
			require.NoError(t, err)
			require.NoError(t, errors.Join(file.Write(0, []byte("new")), file.Close()))
			if <-renamed == nil {
				renameCount++
				require.Equal(t, "old", alice.readFile("archived"+name))
			}
			require.Equal(t, "new", alice.readFile(name))
		}
		require.Positive(t, renameCount)
	})
}
