package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

type scanCounter struct {
	kv.Reader
	scanCount int
}

func (c *scanCounter) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	c.scanCount++
	c.Reader.Scan(lower, upper, visit)
}

func TestFingerprintsSpareScansUntilPageIsFull(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(pageBlocks + 1)
	newRequest := func(block uint64) *wire.CommitRequest {
		request := f.newWrite(key, block, block+1)
		request.RefuseReusedWriteIds, request.ListFingerprints = true, true
		return request
	}
	countScans := func() int {
		return view(f, func(reader kv.Reader) int {
			counter := &scanCounter{Reader: reader}
			checked := f.loadFile(counter, key)
			require.NoError(t, checked.checkWriteIDsUnused(newRequest(0)))
			return counter.scanCount
		})
	}
	var pins []*wire.UnpinRequest
	for len(pins) <= maxPageFingerprints/pageBlocks {
		require.Zero(t, countScans(), "%d pins", len(pins))
		pins = append(pins, f.pin(key, testSession))
		retained := f.readVersion(key, 7)
		for block := range uint64(pageBlocks) {
			f.commit(newRequest(block))
		}
		reuse := newRequest(7)
		reuse.Extents[0].WriteId = retained.WriteId
		f.requireFailure(reuse, errcode.InvalidArgument)
	}
	require.NotZero(t, countScans())
	for _, pin := range pins {
		mustApply(f, (*Batch).Unpin, pin)
	}
	f.finishSweeps()
	require.Zero(t, f.countKeys(prefixFingerprints, prefixFingerprints))
	f.pin(key, testSession)
	f.commit(newRequest(0))
	require.Zero(t, countScans())
}
