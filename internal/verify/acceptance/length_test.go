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
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/sdkclient"
	"github.com/blindfs/blindfs/internal/frontend/dav"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// traceLength makes calls that start or end at the end of a file of the given length, and returns the requests of each.
func traceLength(t *testing.T, length int64) map[string]string {
	trace := map[string]string{}
	options, takeRequests := recordRequests()
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, data := t.Context(), bytes.Repeat([]byte{1}, int(length))
		volume, err := (*blindfs.Client)(sdkclient.New(cluster.Dial("client", nil), simcluster.VolumeName)).Volume(ctx, "")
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
		recordCall("Get")(volume.Get(ctx, "/file", io.Discard))

		request, response := httptest.NewRequestWithContext(ctx, http.MethodGet, "/file", nil), httptest.NewRecorder()
		request.SetBasicAuth(dav.UserName, "password")
		dav.NewHandler(volume, "password", slog.New(slog.DiscardHandler)).ServeHTTP(response, request)
		require.Equal(t, data, response.Body.Bytes())
		recordCall("WebDAV GET")(nil, nil)
	})
	return trace
}

func TestRequestsHideLengthWithinEdgeBlock(t *testing.T) {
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
