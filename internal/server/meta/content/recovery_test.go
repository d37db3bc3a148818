package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func TestRestartedFeedKeepsOnlyNewRecords(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.createFile(1)
	}
	lostCursor := f.readChanges(0).Cursor + 10
	f.update(func(b *Batch) { RestartFeed(b.tx, 1) })
	f.createFile(1)
	require.True(t, f.readChanges(lostCursor).Trimmed)

	sequences := view(f, func(reader kv.Reader) []uint64 { return ListTrimmedSequences(reader, 0) })
	mustApply(f, (*Batch).Repair, &wire.RepairCommand{TrimmedSequences: sequences})
	require.Equal(t, 1, f.countKeys(prefixFeed, prefixFeed))
	require.Len(t, f.readChanges(format.GetRecoveryBase(1)).Changes, 1)
}

func TestRepairKeepsFenceOfLaterEpoch(t *testing.T) {
	f := newFixture(t)
	mustApply(f, (*Batch).FollowAccess, &wire.FollowAccessCommand{Changes: []*wire.AccessChange{{Version: 5, Volume: 9, KeyEpoch: 2}}})
	for accessVersion, expectedEpoch := range []uint64{2, 2, 2, 2, 2, 1} {
		mustApply(f, (*Batch).Repair, &wire.RepairCommand{AccessVersion: uint64(accessVersion), Volume: 9, KeyEpoch: 1})
		require.Equal(t, expectedEpoch, view(f, func(reader kv.Reader) uint64 { return GetKeyEpochFence(reader, 9) }))
	}
}
