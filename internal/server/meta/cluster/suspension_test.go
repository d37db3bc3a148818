package cluster

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// A recovery may have lost a revocation, whose device holds the recovered key.
func TestRecoveredKeySealsNoNewData(t *testing.T) {
	db, err := kv.Open(vfs.NewMem(), "db", kv.Options{})
	require.NoError(t, err)
	defer db.Close()
	const volume, recoveredEpoch = 7, uint32(1)
	var creationErr, confirmationErr error
	var suspended, confirmed *wire.ReadAccessResponse
	require.NoError(t, db.Store(0).Update(1, 1, func(tx kv.Writer) {
		creationErr = applyCreateVolume(&auditWriter{Writer: tx}, &wire.Volume{Id: volume, Name: "legal", Keyring: [][]byte{{1}}})
		StateMachine{}.Recover(tx, consensus.Entry{})
		suspended = readAccess(tx, &wire.ReadAccessRequest{Volume: volume})
		confirmationErr = confirmMembers(tx, volume, true)
		confirmed = readAccess(tx, &wire.ReadAccessRequest{Volume: volume})
	}))
	require.NoError(t, creationErr)
	require.NoError(t, confirmationErr)
	require.Equal(t, recoveredEpoch+1, confirmed.KeyEpoch)
	require.Greater(t, suspended.KeyEpoch, recoveredEpoch)
}
