package smb_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

func (l *laptop) createDirectories(paths ...string) {
	l.t.Helper()
	for _, path := range paths {
		require.NoError(l.t, l.openFile(path+winfs.Separator, winfs.ReadData, winfs.ShareAll).Close())
	}
}

func (l *laptop) renamePath(source, destination string) error {
	file, err := l.Open(winfs.OpenRequest{Path: source, Access: winfs.Delete, ShareMode: winfs.ShareAll, Disposition: winfs.Open})
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Rename(destination, false)
}

func TestOtherLaptopsOpenFilePreventsRenameOfDirectory(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		alice.createDirectories("matter", `matter\drafts`, "other")
		for path, access := range map[string]winfs.Access{`brief`: readWrite, `brief:notes`: readWrite, `memo`: winfs.ReadAttributes, `old\`: winfs.ReadData} {
			first, second := alice.openFile(`matter\drafts\`+path, access, winfs.ShareAll), alice.openFile(`matter\drafts\`+path, access, winfs.ShareAll)
			require.NoError(t, first.Close())
			for _, renamer := range []*laptop{alice, bob} {
				require.Equal(t, ntstatus.AccessDenied, renamer.renamePath("matter", "moved"), path)
				require.Equal(t, ntstatus.AccessDenied, renamer.renamePath(`matter\drafts`, `other\drafts`), path)
			}
			require.NoError(t, bob.renamePath("other", "OTHER"))
			require.NoError(t, second.Close())
			require.NoError(t, bob.renamePath("matter", "moved"), path)
			require.NoError(t, alice.renamePath("moved", "matter"), path)
		}
	})
}

func TestRenamedHandlePreventsRenameOfItsNewDirectory(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		alice.createDirectories("inbox", "matter")
		renamer, reader := alice.openFile(`inbox\brief`, winfs.Delete, winfs.ShareAll), alice.openFile(`inbox\brief`, winfs.ReadData, winfs.ShareAll)
		require.NoError(t, renamer.Rename(`matter\brief`, false))
		require.NoError(t, renamer.Close())
		require.NoError(t, bob.renamePath("inbox", "outbox"))
		require.Equal(t, ntstatus.AccessDenied, bob.renamePath("matter", "moved"))
		require.NoError(t, reader.Close())
		require.NoError(t, bob.renamePath("matter", "moved"))
	})
}

func TestOpenFilePreventsRenameOfDirectoryAfterSuspension(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		alice.createDirectories("matter")
		file := alice.openFile(`matter\brief`, readWrite, 0)
		cluster.Net.Isolate("alice")
		time.Sleep(sessionExpiry)
		bob.writeFile(`matter\memo`, "text")
		cluster.Net.Heal()
		time.Sleep(sessionExpiry)
		require.Equal(t, ntstatus.AccessDenied, bob.renamePath("matter", "moved"))
		require.NoError(t, file.Write(0, []byte("text")))
		require.NoError(t, file.Close())
		require.NoError(t, bob.renamePath("matter", "moved"))
	})
}

func TestOneOfRacingOpenAndRenameOfDirectorySucceeds(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond / 2, MaxDelay: time.Millisecond / 2})
		outcomes := map[error]bool{}
		for index := range 24 {
			name := fmt.Sprint("matter", index)
			alice.createDirectories(name)
			alice.writeFile(name+`\brief`, "text")
			var file *smbclient.File
			var openErr error
			var opening sync.WaitGroup
			opening.Go(func() {
				time.Sleep(time.Duration(index) * time.Millisecond)
				file, openErr = alice.Open(winfs.OpenRequest{Path: name + `\brief`, Access: readWrite, Disposition: winfs.Open})
			})
			renameErr := bob.renamePath(name, name+"moved")
			opening.Wait()
			if outcomes[openErr] = true; openErr == nil {
				require.Equal(t, ntstatus.AccessDenied, renameErr, name)
				require.NoError(t, file.Close())
			} else {
				require.Equal(t, ntstatus.ObjectPathNotFound, openErr, name)
				require.NoError(t, renameErr, name)
			}
		}
		require.Len(t, outcomes, 2)
	})
}
