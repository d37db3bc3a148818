package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newKernelInode(size uint64) *kernelInode {
	k := new(kernelInode)
	k.recordReport(newOrigin(1), size, permissions{})
	return k
}

func (k *kernelInode) answerWrite(t *testing.T, offset, end uint64) {
	k.beginWrite(requestOrigin{}, offset, end)
	require.True(t, k.recordWrite(sizeRange{k.getMinimumSize(), end, advanceClock()}, false))
}

func TestWriteCanBeAppliedAfterASmallerReport(t *testing.T) {
	k := newKernelInode(7000)
	k.answerWrite(t, 100, 101)
	require.False(t, k.mayEqual(requestOrigin{}, 101))
	k.recordReport(newOrigin(2), 0, permissions{})
	require.True(t, k.mayEqual(requestOrigin{}, 101))
	require.False(t, k.mayEqual(requestOrigin{}, 100))
}

func TestRaisedSizeIsAmbiguousOnlyForEarlierCalls(t *testing.T) {
	k, earlier := newKernelInode(10), newOrigin(2)
	k.endRaise(k.beginRaise(newOrigin(1), 20), true)
	require.True(t, k.mayEqual(earlier, 10))
	require.False(t, k.mayEqual(newOrigin(2), 10))
}

func TestSetAttrCanBeAppliedAfterAProbe(t *testing.T) {
	k := newKernelInode(10)
	k.recordSetAttr(newOrigin(1), 20, permissions{}, false)
	probeTime := advanceClock()
	k.recordExclusiveLock()
	k.recordProbe(probeTime, 10, permissions{})
	require.True(t, k.mayEqual(newOrigin(2), 20))
}

func TestOlderProbeKeepsTheSizeOfARaise(t *testing.T) {
	k := newKernelInode(8)
	raise, olderProbeTime := k.beginRaise(newOrigin(1), 15), advanceClock()
	k.recordProbe(advanceClock(), 15, permissions{})
	k.endRaise(raise, true)
	k.recordProbe(olderProbeTime, 8, permissions{})
	require.True(t, k.mayEqual(newOrigin(2), 15))
}

func TestSizeSetStaysABoundedSuperset(t *testing.T) {
	var sizes sizeSet
	for size := range uint64(100) {
		sizes.add(newSingleSize(10 * size))
	}
	require.Len(t, sizes, maxSizeRanges)
	for size := range uint64(100) {
		require.True(t, sizes.containsSince(10*size, 0))
	}
	require.False(t, sizes.containsSince(985, 0))
}

func TestReportStaysOutdatedAfterProbe(t *testing.T) {
	for _, isRaisePending := range []bool{false, true} {
		var k kernelInode
		k.recordReport(newOrigin(1), 10, permissions{})
		slowFetch := newOrigin(2)
		if raise := k.beginRaise(newOrigin(1), 20); !isRaisePending {
			k.endRaise(raise, true)
		}
		k.recordProbe(advanceClock(), 20, permissions{})
		require.True(t, k.recordReport(slowFetch, 10, permissions{}))
	}
}

func TestSetAttrCanZeroPagesFromTheOldSizeUntilItIsConfirmed(t *testing.T) {
	k := newKernelInode(10)
	k.recordSetAttr(newOrigin(1), 30, permissions{}, false)
	k.recordProbe(advanceClock(), 30, permissions{})
	require.EqualValues(t, 30, k.getMinimumSize())
	require.EqualValues(t, 10, k.getStableSize())
	k.recordExclusiveLock()
	require.EqualValues(t, 30, k.getStableSize())
}
