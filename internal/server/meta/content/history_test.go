package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// A commit can arrive between a recovery and the repair that marks the file.
func TestCommitAfterRecoveryDoesNotReplaceLostGeneration(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(2)
	getHistory := func() *wire.ContentsHistory {
		return view(f, func(reader kv.Reader) *wire.ContentsHistory { return GetHistory(reader, key) })
	}
	isComplete := func(generation uint64) bool {
		return view(f, func(reader kv.Reader) bool {
			return GetCompleteState(reader, key, &wire.ContentsVersion{Generation: generation}, false) != nil
		})
	}
	require.False(t, getHistory().SpansRecovery)
	f.update(func(b *Batch) { RestartFeed(b.tx, 1) })
	require.True(t, getHistory().SpansRecovery)
	require.False(t, isComplete(2))

	f.update(func(b *Batch) {
		b.RecoveryNumber = 1
		_, err := b.Commit(f.newWrite(key, 0, 1))
		require.NoError(t, err)
	})
	require.True(t, getHistory().SpansRecovery)
	require.True(t, isComplete(1))
	require.False(t, isComplete(2))
	require.True(t, isComplete(getHistory().Current.Generation))
}

// A recovered shard accepts the old sessions for a while, so their clients cannot know of the recovery.
func TestCommitRequiresGenerationThatRecoveryHasKept(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(2)
	commit := func(requiredGeneration uint64) (err error) {
		f.update(func(b *Batch) {
			request := f.newWrite(key, 0, 1)
			b.RecoveryNumber, request.RequiredGeneration = 1, requiredGeneration
			_, err = b.Commit(request)
		})
		return err
	}
	require.ErrorIs(t, commit(2), errcode.DataMissing)
	require.NoError(t, commit(1))
	require.ErrorIs(t, commit(2), errcode.DataMissing, "generation 2 was skipped")
	require.NoError(t, commit(1))
}
