package namespace_test

import (
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// reclaimDelay exceeds the grace period plus the delivery of a tombstone.
const reclaimDelay = 15 * time.Second

func readShortFile(t *testing.T, v *client.Volume, id format.FileID) string {
	buffer := make([]byte, 100)
	n, err := v.ReadAt(t.Context(), id, buffer, 0)
	require.NoError(t, err)
	return string(buffer[:n])
}

func listAllEntries(t *testing.T, v *client.Volume, id format.FileID) map[string]namespace.Info {
	infos := map[string]namespace.Info{}
	for cursor := []byte{}; cursor != nil; {
		entries, next, err := v.ReadDirectory(t.Context(), id, cursor)
		require.NoError(t, err)
		for _, entry := range entries {
			require.Zero(t, infos[entry.Name], "entry %q is listed twice", entry.Name)
			infos[entry.Name] = entry.Info
		}
		cursor = next
	}
	return infos
}

func requireReclaimed(t *testing.T, v *client.Volume, id format.FileID) {
	t.Helper()
	_, err := v.Stat(t.Context(), id)
	require.ErrorIs(t, err, errcode.FileDeleted)
	_, err = v.StatContent(t.Context(), id)
	require.ErrorIs(t, err, errcode.FileDeleted)
}

// requestRecorder collects the namespace requests that the metadata servers receive.
type requestRecorder struct {
	mutex                   sync.Mutex
	creations               []*wire.ChangeNamespaceRequest_Create
	resolveCount, holdCount atomic.Int64
}

func (r *requestRecorder) configureMeta(config *meta.Config) {
	config.Network = rpc.ObserveRequests(config.Network, func(_ rpc.Peer, _ string, request rpc.Message) {
		switch request := request.(type) {
		case *wire.ResolveNamesRequest:
			r.resolveCount.Add(1)
		case *wire.UpdateHoldsRequest:
			r.holdCount.Add(1)
		case *wire.ChangeNamespaceRequest:
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if request.GetCreate() != nil {
				r.creations = append(r.creations, request.GetCreate())
			}
		}
	})
}

func (r *requestRecorder) getLastCreation() *wire.ChangeNamespaceRequest_Create {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.creations[len(r.creations)-1]
}

func runRecorded(t *testing.T, test func(*testing.T, *simcluster.Cluster, *requestRecorder)) {
	recorder := &requestRecorder{}
	simcluster.Run(t, simcluster.Options{ConfigureMeta: recorder.configureMeta}, func(t *testing.T, cluster *simcluster.Cluster) {
		test(t, cluster, recorder)
	})
}

func TestNamesAreValidatedAndPadded(t *testing.T) {
	runRecorded(t, func(t *testing.T, cluster *simcluster.Cluster, recorder *requestRecorder) {
		v, pipe := cluster.OpenVolume("client"), namespace.NewInode{Mode: fs.ModeNamedPipe}
		for name, expected := range map[string]errcode.Code{
			strings.Repeat("x", 256): errcode.NameTooLong, "": errcode.InvalidArgument, "..": errcode.InvalidArgument,
			"a/b": errcode.InvalidArgument, "a\x00": errcode.InvalidArgument,
		} {
			_, err := v.Create(t.Context(), format.RootID, name, pipe)
			require.ErrorIs(t, err, expected)
			_, err = v.Lookup(t.Context(), format.RootID, name)
			require.ErrorIs(t, err, expected)
		}
		requestSizes := map[int]bool{}
		for length := 1; length <= 255; length++ {
			clienttest.CreateInode(t, v, format.RootID, strings.Repeat("\xff", length), pipe)
			requestSizes[recorder.getLastCreation().SizeVT()] = true
		}
		require.LessOrEqual(t, len(requestSizes), 8)
		require.Len(t, listAllEntries(t, v, format.RootID), 255)

		target := strings.Repeat("t", 4095)
		require.Equal(t, target, clienttest.CreateInode(t, v, format.RootID, "link", namespace.NewInode{Mode: fs.ModeSymlink, Target: target}).Target)
	})
}

func TestListingSpansPages(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		v := cluster.OpenVolume("client")
		var files []namespace.Info
		for size := range 8 {
			files = append(files, clienttest.CreateInode(t, v, format.RootID, fmt.Sprint(size), namespace.NewInode{Data: make([]byte, size)}))
		}
		const entryCount = 1100
		for i := len(files); i < entryCount; i++ {
			_, err := v.Link(t.Context(), files[i%len(files)].ID, format.RootID, fmt.Sprint(i), false)
			require.NoError(t, err)
		}
		entries := listAllEntries(t, cluster.OpenVolume("reader"), format.RootID)
		require.Len(t, entries, entryCount)
		for i := range entryCount {
			require.Equal(t, files[i%len(files)].ID, entries[fmt.Sprint(i)].ID)
			require.EqualValues(t, i%len(files), entries[fmt.Sprint(i)].Size)
		}
	})
}

func TestResolveChecksItsPredictions(t *testing.T) {
	runRecorded(t, func(t *testing.T, cluster *simcluster.Cluster, recorder *requestRecorder) {
		writer, reader, directory := cluster.OpenVolume("writer"), cluster.OpenVolume("reader"), namespace.NewInode{Mode: fs.ModeDir}
		createPath := func() format.FileID {
			parent := clienttest.CreateInode(t, writer, clienttest.CreateInode(t, writer, format.RootID, "a", directory).ID, "b", directory).ID
			clienttest.CreateInode(t, writer, parent, "link", namespace.NewInode{Mode: fs.ModeSymlink, Target: "c"})
			return clienttest.CreateInode(t, writer, parent, "c", namespace.NewInode{}).ID
		}
		resolvePath := func(path string, expectedCount int, expected error) []namespace.Info {
			infos, err := reader.Resolve(t.Context(), strings.Split(path, "/"))
			require.ErrorIs(t, err, expected)
			require.Len(t, infos, expectedCount)
			return infos
		}
		require.Equal(t, createPath(), resolvePath("a/b/c", 3, nil)[2].ID)
		countBefore := recorder.resolveCount.Load()
		resolvePath("a/b/c", 3, nil)
		require.Equal(t, countBefore+1, recorder.resolveCount.Load())
		resolvePath("a/b/c/d", 3, errcode.NotDirectory)
		resolvePath("a/b/link/d", 3, nil)
		resolvePath("a/b/missing/d", 2, errcode.NotFound)

		require.NoError(t, writer.Rename(t.Context(), format.RootID, "a", format.RootID, "old", 0))
		resolvePath("a/b/c", 0, errcode.NotFound)
		require.Equal(t, createPath(), resolvePath("a/b/c", 3, nil)[2].ID)
	})
}

func TestOpenFileOutlivesItsName(t *testing.T) {
	runRecorded(t, func(t *testing.T, cluster *simcluster.Cluster, recorder *requestRecorder) {
		holder, other := cluster.OpenVolume("holder"), cluster.OpenVolume("other")
		clienttest.DisableTrash(t, other)
		id := clienttest.CreateInode(t, other, format.RootID, "file", namespace.NewInode{Data: []byte("old")}).ID
		brief := holder.Open(id)
		time.Sleep(900 * time.Millisecond)
		brief.Close()
		time.Sleep(2 * time.Second)
		require.Zero(t, recorder.holdCount.Load())

		first, second := holder.Open(id), holder.Open(id)
		require.NoError(t, other.Unlink(t.Context(), format.RootID, "file"))
		first.Close()
		first.Close()
		for _, node := range cluster.Meta {
			node.Crash()
			time.Sleep(3 * time.Second)
			node.Start()
			time.Sleep(3 * time.Second)
		}
		time.Sleep(reclaimDelay)
		_, err := holder.Append(t.Context(), id, []byte("er"))
		require.NoError(t, err)
		require.Equal(t, "older", readShortFile(t, holder, id))
		info, err := holder.Stat(t.Context(), id)
		require.NoError(t, err)
		require.Zero(t, info.LinkCount)
		_, err = holder.Link(t.Context(), id, format.RootID, "file", false)
		require.ErrorIs(t, err, errcode.NotFound)

		second.Close()
		time.Sleep(reclaimDelay)
		requireReclaimed(t, other, id)
	})
}

func TestUnlinkedFileEndsWithItsSession(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		writer, other := cluster.OpenVolume("writer"), cluster.OpenVolume("other")
		linked := clienttest.CreateInode(t, writer, format.RootID, "file", namespace.NewInode{Data: []byte("kept")})
		unlinked, _, err := writer.CreateUnlinked(t.Context(), namespace.NewInode{Data: []byte("partial")})
		require.NoError(t, err)
		time.Sleep(reclaimDelay)
		require.Equal(t, "partial", readShortFile(t, other, unlinked.ID))

		cluster.Net.Crash("writer")
		time.Sleep(20*time.Second + reclaimDelay)
		requireReclaimed(t, other, unlinked.ID)
		require.Equal(t, "kept", readShortFile(t, other, linked.ID))
	})
}

func TestFailedCreationLeaksNoContents(t *testing.T) {
	runRecorded(t, func(t *testing.T, cluster *simcluster.Cluster, recorder *requestRecorder) {
		v := cluster.OpenVolume("client")
		winner := clienttest.CreateInode(t, v, format.RootID, "file", namespace.NewInode{Data: []byte("first")})
		_, err := v.Create(t.Context(), format.RootID, "file", namespace.NewInode{Data: []byte("second")})
		require.ErrorIs(t, err, errcode.Exists)
		loser := format.FileID(recorder.getLastCreation().File)
		require.Equal(t, "second", readShortFile(t, v, loser))
		time.Sleep(reclaimDelay)
		requireReclaimed(t, v, loser)
		require.Equal(t, "first", readShortFile(t, v, winner.ID))
	})
}

// A lookup reads the entry and the file's state from two Raft groups. It must not join the new entry
// with a state from before the file's last write.
func TestLookupSeesWholeReplacement(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		writer := cluster.OpenVolume("writer")
		clienttest.CreateInode(t, writer, format.RootID, "file", namespace.NewInode{Data: []byte("x")})
		var acknowledgedSize atomic.Int64
		var done atomic.Bool
		var readers sync.WaitGroup
		defer readers.Wait()
		defer done.Store(true)
		cluster.Net.SetFaults(simnet.Faults{MinDelay: 100 * time.Microsecond, MaxDelay: time.Millisecond, ReorderRate: 0.1})
		for i := range 4 {
			reader := cluster.OpenVolume(fmt.Sprint("reader", i))
			readers.Go(func() {
				for !done.Load() {
					minimum := max(1, acknowledgedSize.Load())
					info, err := reader.Lookup(t.Context(), format.RootID, "file")
					if !assert.NoError(t, err) || !assert.GreaterOrEqual(t, info.Size, minimum) {
						return
					}
				}
			})
		}
		for size := int64(2); size < 60; size += 2 {
			info, handle, err := writer.CreateUnlinked(t.Context(), namespace.NewInode{})
			require.NoError(t, err)
			require.NoError(t, writer.Truncate(t.Context(), info.ID, size))
			_, err = writer.Link(t.Context(), info.ID, format.RootID, "file", true)
			require.NoError(t, err)
			handle.Close()
			acknowledgedSize.Store(size)
			require.NoError(t, writer.Truncate(t.Context(), info.ID, size+1))
			acknowledgedSize.Store(size + 1)
		}
	})
}
