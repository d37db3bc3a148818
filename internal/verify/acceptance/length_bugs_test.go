package acceptance

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/history"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// Client 0 takes its write for an interior one, but client 1 has truncated the file, so the write sets the length.
func TestWriteAfterTruncateHidesAlignedLength(t *testing.T) {
	t.Parallel()
	traceWrite := func(length int64) []string {
		return traceRequests(t, 2, [][]call{
			{{kind: history.Truncate, offset: 8 * format.BlockSize}},
			{{clientIndex: 1, kind: history.Truncate}},
			{{kind: history.Write, size: length}},
		})
	}
	unaligned, aligned := traceWrite(2*format.BlockSize+1), traceWrite(2*format.BlockSize)
	require.Equal(t, unaligned, traceWrite(3*format.BlockSize-1))
	knownbug.ExpectFailure(t, "known2", func(t require.TestingT) {
		require.True(t, slices.Equal(unaligned, aligned), "the requests differ for lengths with the same block count")
	})
}

// holdToken matches the random token with which Close releases a file.
var holdToken = regexp.MustCompile(`token\[0\]=\d+`)

// traceSequentialRead reads a file until io.EOF, and returns the requests before Close and those of Close.
func traceSequentialRead(t *testing.T, length, bufferSize int) (trace [2]string) {
	options, takeRequests := recordRequests()
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, err := (*blindfs.Client)(vfs.NewClient(cluster.Dial("client", nil), simcluster.VolumeName)).Volume(t.Context(), "")
		require.NoError(t, err)
		require.NoError(t, volume.WriteFile(t.Context(), "/file", make([]byte, length), 0o600))
		file, err := volume.OpenFile(t.Context(), "/file", os.O_RDONLY, 0)
		require.NoError(t, err)
		time.Sleep(5 * time.Second) // The client registers the open file.
		takeRequests()
		for buffer := make([]byte, bufferSize); err == nil; {
			_, err = file.Read(buffer)
		}
		require.ErrorIs(t, err, io.EOF)
		trace[0] = takeRequests()
		require.NoError(t, file.Close())
		trace[1] = holdToken.ReplaceAllString(takeRequests(), "")
	})
	require.NotEmpty(t, trace[0])
	return trace
}

func TestSequentialReadsHideLengthWithinEdgeBlock(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ bufferSize, firstLength, secondLength int }{
		{512, 100, 4000},
		// The read that evens out the number waits for Close.
		{format.BlockSize, format.BlockSize, format.BlockSize + 1},
	} {
		t.Run(fmt.Sprint(test.bufferSize), func(t *testing.T) {
			first := traceSequentialRead(t, test.firstLength, test.bufferSize)
			require.Equal(t, first, traceSequentialRead(t, test.firstLength, test.bufferSize))
			second := traceSequentialRead(t, test.secondLength, test.bufferSize)
			knownbug.ExpectFailure(t, "known2", func(t require.TestingT) {
				require.True(t, first == second, "the requests differ for lengths %d and %d", test.firstLength, test.secondLength)
			})
		})
	}
}
