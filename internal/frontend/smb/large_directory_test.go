package smb_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

// runCountingListings calls test with the number of requests for a page of a directory.
func runCountingListings(t *testing.T, test func(t *testing.T, alice, bob *laptop, pageCount *atomic.Int64)) {
	t.Parallel()
	var pageCount atomic.Int64
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isListing := request.(*wire.ListDirectoryRequest); isListing {
			pageCount.Add(1)
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		test(t, startLaptop(t, cluster, "alice"), startLaptop(t, cluster, "bob"), &pageCount)
	})
}

func TestOwnRenamesCauseNoListing(t *testing.T) {
	runCountingListings(t, func(t *testing.T, alice, _ *laptop, pageCount *atomic.Int64) {
		_, err := alice.Open(winfs.OpenRequest{Path: "other", Access: winfs.ReadData, ShareMode: winfs.ShareAll, Disposition: winfs.Create, Options: winfs.DirectoryFile})
		require.NoError(t, err)
		alice.writeFile("brief", "0")
		alice.writeFile(`other\memo`, "0")
		pageCount.Store(0)
		for round := range 3 {
			backup := fmt.Sprint(`other\backup`, round)
			alice.writeFile("temporary", backup)
			require.NoError(t, alice.renamePath("BRIEF", backup))
			require.Equal(t, ntstatus.ObjectNameNotFound, alice.tryOpen("Brief", winfs.ReadData, winfs.ShareAll))
			require.NoError(t, alice.renamePath("Temporary", "brief"))
			require.Equal(t, backup, alice.readFile("Brief"))
			require.NoError(t, alice.tryOpen(fmt.Sprint(`other\BACKUP`, round), winfs.ReadData, winfs.ShareAll))
		}
		require.Zero(t, pageCount.Load())
	})
}

func TestWatchReportsNewNameWithoutListing(t *testing.T) {
	runCountingListings(t, func(t *testing.T, alice, bob *laptop, pageCount *atomic.Int64) {
		bob.writeFile("first", "")
		directory := alice.openFile("", winfs.ReadData, winfs.ShareAll)
		time.AfterFunc(changeDelay, func() {
			pageCount.Store(0)
			bob.writeFile("second", "")
		})
		_, err := waitForChanges(directory)
		require.Equal(t, ntstatus.NotifyEnumDir, err)
		require.Zero(t, pageCount.Load())
	})
}

func TestWatchReportsWriteThatFollowsItsStart(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		file, directory := bob.openFile("brief", readWrite, winfs.ShareAll), alice.openFile("", winfs.ReadData, winfs.ShareAll)
		cluster.Net.SetHostFaults("alice", simnet.Faults{MinDelay: 100 * time.Millisecond, MaxDelay: 100 * time.Millisecond})
		request := message.ChangeNotifyRequest{StructureSize: 32, OutputBufferLength: 1 << 10, FileID: directory.ID, CompletionFilter: uint32(winfs.ChangeSize)}
		require.NoError(t, alice.Send(smbclient.Request{Command: message.ChangeNotify, Body: message.Encode(request)}))
		_, err := alice.ReadResponses(nil) // STATUS_PENDING
		require.NoError(t, err)
		require.NoError(t, file.Write(0, []byte("text")))
		defer time.AfterFunc(time.Minute, func() { _ = alice.Close() }).Stop()
		responses, err := alice.ReadResponses(nil)
		require.NoError(t, err)
		require.Equal(t, ntstatus.NotifyEnumDir, responses[0].Status)
	})
}
