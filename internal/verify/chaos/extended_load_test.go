package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/history"
)

func TestTwoHoldersOfALockAreReported(t *testing.T) {
	makeWrite := func(file string, offset int64) history.Operation {
		return history.Operation{File: file, Kind: history.Write, Method: lockedWriteMethod, Offset: offset, Outcome: history.Succeeded}
	}
	writes := []history.Operation{makeWrite("a", 0), makeWrite("b", 0), makeWrite("a", 8)}
	require.NoError(t, checkLockedWrites(writes))
	require.ErrorContains(t, checkLockedWrites(append(writes, makeWrite("a", 8))), "has overwritten")
}
