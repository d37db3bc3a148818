package prefetch_test

import (
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/prefetch"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const (
	roundTrip         = 30 * time.Millisecond
	directoryCount    = 20
	filesPerDirectory = 10
)

// fixture has a distant reader of a tree. The clock is virtual, so elapsed time counts its round trips.
type fixture struct {
	*testing.T
	reader, writer                       *client.Volume
	prefetcher                           *prefetch.Prefetcher
	listingCount, lookupCount, holdCount atomic.Int64
}

func runFixture(t *testing.T, hasLeases bool, test func(*fixture)) {
	t.Parallel()
	f := &fixture{}
	simcluster.Run(t, simcluster.Options{Observe: f.countRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
		f.T, f.writer = t, cluster.OpenVolume("writer")
		for directoryIndex := range directoryCount {
			directory := clienttest.CreateInode(t, f.writer, format.RootID, fmt.Sprint(directoryIndex), namespace.NewInode{Mode: fs.ModeDir})
			for fileIndex := range filesPerDirectory {
				// With two blocks, the first read needs a lookup even under a lease.
				data := append(fmt.Append(nil, fileIndex), make([]byte, format.BlockSize)...)
				clienttest.CreateInode(t, f.writer, directory.ID, fmt.Sprint(fileIndex), namespace.NewInode{Data: data})
			}
		}
		time.Sleep(10 * time.Second) // The leaders settle.
		cluster.Net.SetHostFaults("reader", simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
		if f.reader = cluster.OpenVolume("reader"); hasLeases {
			clienttest.EnableReadLeases(f.reader)
		}
		f.prefetcher = prefetch.New(vfs.NewInodes(f.reader))
		f.lookupCount.Store(0)
		test(f)
	})
}

func (f *fixture) countRequest(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
	switch request := request.(type) {
	case *wire.UpdateHoldsRequest:
		if request.RequireInodes {
			f.holdCount.Add(1)
		}
	case *wire.ListDirectoryRequest:
		f.listingCount.Add(1)
	case *wire.LookupRequest:
		f.lookupCount.Add(1)
	}
}

func (f *fixture) listDirectory(id format.FileID) []namespace.PositionedEntry {
	f.prefetcher.WaitForPrefetch(f.Context(), id)
	entries, _, err := f.reader.ReadDirectoryWithPositions(f.Context(), id, namespace.NewDirectoryCursor(0))
	require.NoError(f, err)
	f.prefetcher.RecordListing(f.Context(), id, format.RootID, entries)
	return entries
}

func (f *fixture) readFile(id format.FileID) string {
	f.prefetcher.RecordRead(f.Context(), id)
	f.prefetcher.WaitForPrefetch(f.Context(), id)
	buffer := make([]byte, 128<<10)
	byteCount, err := f.reader.ReadAt(f.Context(), id, buffer, 0)
	require.NoError(f, err)
	return strings.TrimRight(string(buffer[:byteCount]), "\x00")
}

// walkTree returns the number of round trips.
func (f *fixture) walkTree(readsFiles bool) int {
	start := time.Now()
	for _, directory := range f.listDirectory(format.RootID) {
		for _, file := range f.listDirectory(directory.Info.ID) {
			if readsFiles {
				require.Equal(f, file.Name, f.readFile(file.Info.ID))
			}
		}
	}
	return int(time.Since(start) / roundTrip)
}

func TestListingWalkPrefetchesListingsOnly(t *testing.T) {
	runFixture(t, true, func(f *fixture) {
		require.Less(f, f.walkTree(false), directoryCount/2)
		require.Zero(f, f.lookupCount.Load())
	})
}

func TestReadingWalkWaitsAboutOncePerDirectory(t *testing.T) {
	runFixture(t, true, func(f *fixture) { require.Less(f, f.walkTree(true), 2*directoryCount) })
}

func TestNothingIsPrefetchedWithoutLeases(t *testing.T) {
	runFixture(t, false, func(f *fixture) {
		f.walkTree(true)
		require.EqualValues(f, 1+directoryCount, f.listingCount.Load())
		require.EqualValues(f, directoryCount*filesPerDirectory, f.lookupCount.Load())
	})
}

func TestSlowStepsPrefetchNothing(t *testing.T) {
	runFixture(t, true, func(f *fixture) {
		directories := f.listDirectory(format.RootID)
		time.Sleep(2 * time.Second)
		for _, file := range f.listDirectory(directories[0].Info.ID)[:3] {
			f.readFile(file.Info.ID)
			time.Sleep(2 * time.Second)
		}
		require.EqualValues(f, 2, f.listingCount.Load())
		require.EqualValues(f, 3, f.lookupCount.Load())
	})
}

func TestChangeAfterPrefetchIsSeen(t *testing.T) {
	runFixture(t, true, func(f *fixture) {
		files := f.listDirectory(f.listDirectory(format.RootID)[0].Info.ID)
		f.readFile(files[0].Info.ID)
		f.readFile(files[1].Info.ID)
		time.Sleep(10 * roundTrip)
		require.GreaterOrEqual(f, f.lookupCount.Load(), int64(filesPerDirectory))
		require.NoError(f, f.writer.WriteAt(f.Context(), files[2].Info.ID, []byte("new"), 0))
		require.Equal(f, "new", f.readFile(files[2].Info.ID))
	})
}

func TestOpeningWalkRequestsHoldsOncePerDirectory(t *testing.T) {
	runFixture(t, false, func(f *fixture) {
		for _, directory := range f.listDirectory(format.RootID) {
			for _, file := range f.listDirectory(directory.Info.ID) {
				handle, err := f.reader.OpenHeld(f.Context(), file.Info.ID, f.prefetcher.RecordOpen(file.Info.ID))
				require.NoError(f, err)
				handle.Close()
			}
		}
		require.Less(f, f.holdCount.Load(), int64(3*directoryCount/2))
	})
}
