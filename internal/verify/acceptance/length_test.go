package acceptance

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/dav"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// traceLength makes calls that start or end at the end of a file of the given length, and returns the requests of each.
func traceLength(t *testing.T, length int64) map[string]string {
	trace := map[string]string{}
	options, takeRequests := recordRequests()
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, data := t.Context(), bytes.Repeat([]byte{1}, int(length))
		volume, err := (*blindfs.Client)(vfs.NewClient(cluster.Dial("client", nil), simcluster.VolumeName)).Volume(ctx, "")
		require.NoError(t, err)
		file, err := volume.OpenFile(ctx, "/file", os.O_RDWR|os.O_CREATE, 0o600)
		require.NoError(t, err)
		defer file.Close()
		time.Sleep(5 * time.Second) // The client registers the open file.
		takeRequests()
		recordCall := func(name string) func(any, error) {
			return func(_ any, err error) {
				if err != io.EOF { //nolint:errorlint // io.ReaderAt returns it unwrapped.
					require.NoError(t, err, name)
				}
				trace[name] = takeRequests()
				require.NotEmpty(t, trace[name], name)
			}
		}
		recordCall("extending write")(file.WriteAt(data, 0))
		recordCall("overwrite")(file.WriteAt(data, 0))
		recordCall("exact read")(file.ReadAt(data, 0))
		for _, size := range []int{1, 1000, format.BlockSize, 1 << 20} {
			recordCall(fmt.Sprint("read at the end of ", size))(file.ReadAt(make([]byte, size), length))
		}
		recordCall("write at the end")(file.WriteAt(make([]byte, format.BlockSize), length))
		recordCall("append")(file.Append(make([]byte, format.BlockSize)))
		recordCall("truncate")(nil, file.Truncate(length))
		recordCall("punch")(nil, file.PunchHole(0, length))
		recordCall("WriteFile")(nil, volume.WriteFile(ctx, "/file", data, 0o600))
		recordCall("WriteTo")(file.WriteTo(io.Discard))
		reader, err := volume.OpenFile(ctx, "/file", os.O_RDONLY, 0)
		require.NoError(t, err)
		_, err = reader.Seek((length/format.BlockSize-1)*format.BlockSize, io.SeekStart)
		for buffer := make([]byte, format.BlockSize); err == nil; {
			_, err = reader.Read(buffer)
		}
		require.ErrorIs(t, err, io.EOF)
		recordCall("read blocks until none")(nil, reader.Close())
		recordCall("Get")(volume.Get(ctx, "/file", io.Discard))

		request, response := httptest.NewRequestWithContext(ctx, http.MethodGet, "/file", nil), httptest.NewRecorder()
		request.SetBasicAuth(dav.UserName, "password")
		dav.NewHandler((*vfs.Volume)(volume), "password", slog.New(slog.DiscardHandler)).ServeHTTP(response, request)
		require.Equal(t, data, response.Body.Bytes())
		recordCall("WebDAV GET")(nil, nil)
	})
	return trace
}

// traceVersions makes calls that involve two versions of a file, of which one has the given length.
func traceVersions(t *testing.T, length int64) map[string]string {
	const longLength = 8 * format.BlockSize
	trace := map[string]string{}
	options, takeRequests := recordRequests()
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, tree, data := t.Context(), cluster.OpenVolume("client"), make([]byte, length)
		recordCall := func(name string, call func() error) {
			takeRequests()
			require.NoError(t, call(), name)
			trace[name] = takeRequests()
		}
		info, err := tree.Create(ctx, format.RootID, "file", namespace.NewInode{Mode: 0o600, Data: data})
		require.NoError(t, err)
		pinAndTruncate := func(newLength, readSize int64) (readPinned func() error) {
			pin, err := tree.Pin(ctx, info.ID)
			require.NoError(t, err)
			require.NoError(t, tree.Truncate(ctx, info.ID, newLength))
			return func() error {
				_, err := pin.ReadAt(ctx, make([]byte, readSize), 0)
				return err
			}
		}
		recordCall("read of a shorter pinned version", pinAndTruncate(longLength, length))
		require.NoError(t, pinAndTruncate(length, 1)())
		recordCall("write after a read of a longer pinned version", func() error { return tree.WriteAt(ctx, info.ID, data, 0) })

		volume, err := (*blindfs.Client)(vfs.NewClient(cluster.Dial("sdk", nil), simcluster.VolumeName)).Volume(ctx, "")
		require.NoError(t, err)
		require.NoError(t, volume.CreateSnapshot(ctx, "earlier"))
		snapshot, err := volume.OpenSnapshot(ctx, "earlier")
		require.NoError(t, err)
		require.NoError(t, tree.WriteAt(ctx, info.ID, []byte{1}, int64(format.GetBlockCount(length))*format.BlockSize-2))
		recordCall("Diff", func() error { return snapshot.Diff(ctx, volume, "/", func(blindfs.Difference) error { return nil }) })
	})
	return trace
}

// traceCopies uploads and restores a file of the given length, and returns the commit of each that has the edge block.
func traceCopies(t *testing.T, length int64) (trace [2]string) {
	var lastCommit atomic.Pointer[string]
	takeLastCommit := func() string { return *lastCommit.Swap(nil) }
	options := simcluster.Options{MetaCount: 1, StorageCount: 3, Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, isCommit := request.(*wire.CommitRequest); isCommit {
			commit = proto.CloneOf(commit)
			commit.Operation, commit.Lease = nil, 0 // These depend on the order of the earlier, parallel writes.
			lastCommit.Store(new(describeMessage(commit.ProtoReflect())))
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx := t.Context()
		volume, err := (*blindfs.Client)(vfs.NewClient(cluster.Dial("client", nil), simcluster.VolumeName)).Volume(ctx, "")
		require.NoError(t, err)
		_, err = volume.Put(ctx, "/file", bytes.NewReader(make([]byte, length)), blindfs.PutOptions{})
		require.NoError(t, err)
		trace[0] = takeLastCommit()
		require.NoError(t, volume.CreateSnapshot(ctx, "earlier"))
		snapshot, err := volume.OpenSnapshot(ctx, "earlier")
		require.NoError(t, err)
		require.NoError(t, volume.Restore(ctx, snapshot, "/file", "/copy"))
		trace[1] = takeLastCommit()
	})
	return trace
}

func TestCopiesHideLengthWithinEdgeBlock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, edge := range []int64{format.StripeBlocks, format.StripeBlocks + 1, 2*format.StripeBlocks - 1} {
		expected := traceCopies(t, edge*format.BlockSize)
		for _, remainder := range []int64{1, format.BlockSize - 1} {
			assert.Equal(t, expected, traceCopies(t, edge*format.BlockSize+remainder), "edge block %d with %d bytes", edge, remainder)
		}
	}
}

func TestRequestsHideLengthsOfTwoVersions(t *testing.T) {
	t.Parallel()
	expected := traceVersions(t, 2*format.BlockSize)
	for name, actual := range traceVersions(t, 3*format.BlockSize-1) {
		assert.NotEmpty(t, actual, name)
		assert.Equal(t, expected[name], actual, name)
	}
}

func TestRequestsHideLengthWithinEdgeBlock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	for _, edge := range []int64{1, 2, 16, 32, 64, format.FragmentBlocks, format.StripeBlocks} {
		expected := traceLength(t, edge*format.BlockSize)
		for _, remainder := range []int64{1, random.Int64N(format.BlockSize), format.BlockSize - 1} {
			for name, actual := range traceLength(t, edge*format.BlockSize+remainder) {
				assert.Equal(t, expected[name], actual, "%s: edge block %d with %d bytes", name, edge, remainder)
			}
		}
	}
}
