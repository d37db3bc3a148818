package mount

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

func TestBaselinesLastUntilTheirPagesAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, opened := newMappingTable(), &openHandle{fileID: format.RootID}
		table.addHandle(opened)
		pages := table.findPages(format.RootID)
		hasBaseline := func(index uint64) bool { _, _, ok := pages.getBaseline(index); return ok }
		pages.recordRead(0, 3*format.BlockSize, []byte("short"), pageSource{kernelSize: 5})
		dropped := make(chan struct{})
		pages.limitBaselines(2, func() { <-dropped })
		pages.recordRead(0, format.BlockSize, []byte("short"), pageSource{kernelSize: 5})
		require.True(t, hasBaseline(2))
		close(dropped)
		synctest.Wait()
		require.False(t, hasBaseline(2))
		require.True(t, hasBaseline(0))
		table.removeHandle(opened)
		require.Nil(t, table.findPages(format.RootID))
	})
}

func TestKernelZerosAreNoStores(t *testing.T) {
	original := new(blockContents)
	copy(original[:], "head,record")
	block := dirtyBlock{baseline{intactSize: 5}, original, []byte("\x00ead,\x00\x00\x00\x00\x00\x00")}
	current := []byte("head,record,next")
	require.True(t, block.mergeStores(current))
	require.Equal(t, "\x00ead,record,next", string(current))
}

func TestZerosPastCutAreRefused(t *testing.T) {
	original := new(blockContents)
	copy(original[:], "head,record")
	for data, expected := range map[string]bool{"head,\x00\x00\x00\x00\x00\x00": false, "head,\x00\x00\x00\x00\x00D": false, "\x00ead,recorD": true} {
		block := dirtyBlock{baseline{intactSize: format.BlockSize, cutOffset: 5}, original, []byte(data)}
		require.Equal(t, expected, block.mergeStores([]byte("head,record")), "data %q", data)
	}
}
