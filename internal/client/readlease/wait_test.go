package readlease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// No renewal returns in time on this link, so waiting for one would only delay each read.
func TestEdgeReadsDoNotWaitWhileRenewalsFail(t *testing.T) {
	const slowRoundTrip = 1800 * time.Millisecond
	runFixture(t, 1, func(f *fixture) {
		file := clienttest.CreateFile(f.T, f.writer, []byte("data"))
		readFile := func() {
			byteCount, err := f.holder.ReadAt(f.Context(), file, make([]byte, 100), 0)
			require.NoError(f, err)
			require.Equal(f, 4, byteCount)
		}
		readFile()
		f.cluster.Net.SetHostFaults("holder", simnet.Faults{MinDelay: slowRoundTrip / 2, MaxDelay: slowRoundTrip / 2})
		time.Sleep(10 * time.Second) // The lease is suspended.
		for range 2 {
			readFile()
		}
		for range 10 {
			require.InDelta(f, slowRoundTrip, measureDuration(readFile), float64(roundTrip))
		}
	})
}

func TestEdgeReadsSeeEveryAppend(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		file := clienttest.CreateFile(f.T, f.writer, nil)
		for length := range 100 {
			for range 3 {
				duration := measureDuration(func() {
					byteCount, err := f.holder.ReadAt(f.Context(), file, make([]byte, 512), 0)
					require.NoError(f, err)
					require.Equal(f, length, byteCount)
				})
				require.LessOrEqual(f, duration, 3*roundTrip)
			}
			_, err := f.writer.Append(f.Context(), file, []byte{1})
			require.NoError(f, err)
		}
	})
}
