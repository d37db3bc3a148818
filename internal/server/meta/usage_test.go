package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

func TestPinsAndLocksStopAtTheShareOfTheirVolume(t *testing.T) {
	store, file := openTestDatabase(t, 1<<20).Store(1), format.FileID{1}
	var index uint64
	update := func(apply func(kv.Writer)) {
		index++
		require.NoError(t, store.Update(index, 1, apply))
	}
	apply := func(command []byte) error {
		results := make([]any, 1)
		update(func(tx kv.Writer) {
			testMachine.Apply(tx, consensus.Entry{Index: index, Time: time.Unix(1, 0)}, [][]byte{command}, results)
		})
		err, _ := results[0].(error)
		return err
	}
	newOperation := func() *wire.OperationID { return &wire.OperationID{Session: 1, Sequence: index + 1} }
	pin := func() error {
		return apply(mustEncodeCommand(t, kindPin, &wire.PinRequest{Volume: testVolume, File: file[:], Operation: newOperation()}))
	}
	setLocks := func(volume uint64, size int) error {
		return apply(mustEncodeCommand(t, kindUpdateLocks, &wire.UpdateLocksRequest{Volume: volume, File: file[:], Operation: newOperation(), SealedLocks: make([]byte, size)}))
	}
	require.NoError(t, apply(mustEncodeCommand(t, kindCommit, newCreation(file, newOperation(), 1))))
	const share = session.MaxUsageBytes / 4 * 3
	update(func(tx kv.Writer) { session.AddUsage(tx, testVolume, share-2*session.RecordBytes-100) })

	pinID := &wire.PinID{Session: 1, Sequence: index + 1}
	require.NoError(t, pin())
	require.NoError(t, setLocks(testVolume, 100))
	require.ErrorIs(t, pin(), errcode.TooLarge)
	require.ErrorIs(t, setLocks(testVolume, 101), errcode.TooLarge)
	require.NoError(t, setLocks(testVolume+1, 1000), "another volume has its own share")

	require.NoError(t, setLocks(testVolume, 50), "a record can shrink above the limit")
	require.NoError(t, setLocks(testVolume, 0))
	require.NoError(t, apply(mustEncodeCommand(t, kindUnpin, &wire.UnpinRequest{Volume: testVolume, File: file[:], Pin: pinID})))
	update(func(tx kv.Writer) {
		require.EqualValues(t, share-2*session.RecordBytes-100, session.GetUsage(tx, testVolume))
	})
}
