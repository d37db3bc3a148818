package buffered

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func (f *fixture) fillFile(size int) []byte {
	model := f.drawBytes(size)
	require.NoError(f, f.other.WriteAt(f.Context(), f.id, model, 0))
	return model
}

// startReadAhead reads from the start of the file until chunks are prefetched, and returns the offset.
func (f *fixture) startReadAhead(model []byte) (offset int) {
	for ; offset == 0 || len(f.file.readAhead.chunks) == 0; offset += chunkSize / 2 {
		require.Less(f, offset, len(model), "read-ahead did not start")
		f.requireWindow(model, offset, chunkSize/2)
	}
	time.Sleep(time.Second)
	return offset
}

func TestReadAheadSeesEveryAcknowledgedChange(t *testing.T) {
	runFixture(t, simcluster.Options{}, false, func(f *fixture) {
		model := f.fillFile(4*chunkSize + 5)

		offset := f.startReadAhead(model)
		require.NoError(f, f.other.WriteAt(f.Context(), f.id, []byte("other"), int64(offset+9)))
		model = writeModel(model, []byte("other"), offset+9)
		f.requireWindow(model, offset, 100)

		offset = f.startReadAhead(model)
		f.apply(content.NewWrite([]byte("own"), int64(offset)))
		model = writeModel(model, []byte("own"), offset)
		f.requireWindow(model, offset, 100)

		offset = f.startReadAhead(model)
		require.NoError(f, f.other.Truncate(f.Context(), f.id, int64(offset+1)))
		model = model[:offset+1]
		f.requireWindow(model, offset, 100)

		offset = f.startReadAhead(model)
		f.requireWindow(model, offset, 100)
		_, err := f.other.Append(f.Context(), f.id, []byte("appended"))
		require.NoError(f, err)
		f.requireWindow(append(model, "appended"...), offset+1, 100)
	})
}

func TestSequentialReadsOfAnySizeReachTheEnd(t *testing.T) {
	runFixture(t, simcluster.Options{}, false, func(f *fixture) {
		model := f.fillFile(4*chunkSize + 1)
		for _, length := range []int{4*chunkSize + 1, 4 * chunkSize, 4*chunkSize - 1, 3*chunkSize + format.BlockSize} {
			require.NoError(f, f.other.Truncate(f.Context(), f.id, int64(length)))
			for offset := 0; offset < length+2*chunkSize; {
				size := 1 + f.random.IntN([]int{format.BlockSize, chunkSize / 4, 2 * chunkSize}[f.random.IntN(3)])
				f.requireWindow(model[:length], offset, size)
				offset += size
			}
		}
	})
}

// The clock is virtual and only the reader's link has a delay, so elapsed time counts round trips.
func TestPrefetchedReadTakesOneRoundTrip(t *testing.T) {
	runFixture(t, simcluster.Options{}, false, func(f *fixture) {
		const roundTrip = 30 * time.Millisecond
		model := f.fillFile(4 * chunkSize)
		f.cluster.Net.SetHostFaults(localHost, simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
		offset, start := f.startReadAhead(model), time.Now()
		f.requireWindow(model, offset, chunkSize)
		require.Equal(f, roundTrip, time.Since(start).Round(roundTrip))
	})
}

func TestReadAheadDoesNotMixGenerations(t *testing.T) {
	runFixture(t, simcluster.Options{}, false, func(f *fixture) {
		model := f.fillFile(8 * chunkSize)
		offset := f.startReadAhead(model)
		f.requireWindow(model, offset, 100)
		model = f.fillFile(8 * chunkSize)
		destination := make([]byte, 4*chunkSize) // It ends past the prefetched chunks.
		_, err := f.file.ReadAt(f.Context(), destination, int64(offset))
		require.NoError(f, err)
		require.True(f, bytes.HasPrefix(model[offset:], destination), "the read has data of the old generation")
	})
}

func TestReadAheadMemoryIsBoundedAndReleased(t *testing.T) {
	runFixture(t, simcluster.Options{}, false, func(f *fixture) {
		model := f.fillFile(5 * chunkSize)
		require.True(f, f.volume.prefetchedChunks.TryAcquire(maxPrefetchedChunks-1))
		offset := f.startReadAhead(model)
		require.Len(f, f.file.readAhead.chunks, 1)
		f.requireWindow(model, offset, 2*chunkSize)

		f.startReadAhead(model)
		time.Sleep(chunkLifetime)
		synctest.Wait()
		require.True(f, f.volume.prefetchedChunks.TryAcquire(1))
	})
}
