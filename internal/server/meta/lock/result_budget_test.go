package lock

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestResultsOfOneEntryAreBounded(t *testing.T) {
	refusal := &wire.UpdateLocksResponse{Table: &wire.LockTable{Records: []*wire.LockRecord{{SealedLocks: make([]byte, maxTableBytes-100)}}}}
	var budget ResultBudget
	for range maxResultBytes / maxTableBytes {
		_, err := budget.Admit(refusal, nil)
		require.NoError(t, err)
	}
	response, err := budget.Admit(refusal, nil)
	require.Nil(t, response)
	require.ErrorIs(t, err, errcode.Unavailable)
	response, err = budget.Admit(&wire.UpdateLocksResponse{Stored: true}, nil)
	require.NoError(t, err)
	require.True(t, response.Stored)
}
