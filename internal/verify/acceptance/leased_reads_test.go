package acceptance

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// holderID matches the random ID of a holder of read leases.
var holderID = regexp.MustCompile(`\bid\[0\]=\d+`)

// traceLeasedReads reads from the edge block of a file until a read is empty, and again once the client has suspended its leases.
// It returns the requests of each pass.
func traceLeasedReads(t *testing.T, length, bufferSize int) (trace []string) {
	options, takeRequests := recordRequests()
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), make([]byte, length))
		cluster.Net.SetHostFaults("reader", simnet.Faults{MinDelay: 100 * time.Microsecond, MaxDelay: 100 * time.Microsecond})
		reader := cluster.OpenVolume("reader")
		clienttest.EnableReadLeases(reader)
		takeRequests()
		for range 2 {
			for offset, byteCount := length-length%format.BlockSize, -1; byteCount != 0; offset += byteCount {
				var err error
				byteCount, err = reader.ReadAt(t.Context(), file, make([]byte, bufferSize), int64(offset))
				require.NoError(t, err)
			}
			time.Sleep(20 * time.Second)
			trace = append(trace, holderID.ReplaceAllString(takeRequests(), ""))
		}
	})
	require.Contains(t, trace[0], "LookupRequest")
	return trace
}

func TestLeasedReadsHideLengthWithinEdgeBlock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	countLookups := func(trace []string) int { return strings.Count(strings.Join(trace, ""), "LookupRequest") }
	for _, bufferSize := range []int{1, 512, 3000, format.BlockSize, 1 << 20} {
		for _, alignedLength := range []int{0, format.BlockSize} {
			expected := traceLeasedReads(t, alignedLength, bufferSize)
			for _, length := range []int{alignedLength + 1, alignedLength + 4000} {
				actual := traceLeasedReads(t, length, bufferSize)
				assert.True(t, slices.Equal(expected, actual), "buffer size %d: the requests differ for lengths %d (%d lookups) and %d (%d lookups)",
					bufferSize, alignedLength, countLookups(expected), length, countLookups(actual))
			}
		}
	}
}
