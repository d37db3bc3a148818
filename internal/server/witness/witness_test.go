package witness

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func claimLineage(t *testing.T, m *Memory, lineage ...uint64) (vouches bool) {
	record, err := m.RecordClaim(&wire.IncarnationClaim{Name: "meta-1", Lineage: lineage})
	require.NoError(t, err)
	return record.Value == lineage[len(lineage)-1]
}

// registerIncarnation returns its second request.
func registerIncarnation(t *testing.T, m *Memory, incarnation uint64) *wire.IncarnationClaim {
	claim := &wire.IncarnationClaim{Name: "meta-1", Lineage: []uint64{incarnation}, LogPosition: 7}
	record, err := m.RecordClaim(claim)
	require.NoError(t, err)
	claim.ExpectedValue = record.Value
	record, err = m.RecordClaim(claim)
	require.NoError(t, err)
	require.Equal(t, []uint64{incarnation, incarnation, 7}, []uint64{record.Value, record.LastVoter, record.LastLogPosition})
	return claim
}

func TestWitnessVouchesForOneSuccessor(t *testing.T) {
	m := &Memory{}
	require.False(t, claimLineage(t, m, 1))
	registerIncarnation(t, m, 1)
	require.True(t, claimLineage(t, m, 1, 2))
	require.True(t, claimLineage(t, m, 1, 2), "a repeated claim")
	require.False(t, claimLineage(t, m, 1, 3), "a copy of the first incarnation's disk")
	require.False(t, claimLineage(t, m, 1, 2, 4), "incarnation 3 may have voted")
}

func TestLateRegistrationRestoresNoValue(t *testing.T) {
	m := &Memory{}
	registration := registerIncarnation(t, m, 1)
	require.False(t, claimLineage(t, m, 2))
	_, err := m.RecordClaim(registration)
	require.NoError(t, err)
	require.False(t, claimLineage(t, m, 1, 3))
}

func TestRevokeAllEndsVouching(t *testing.T) {
	m := &Memory{}
	registerIncarnation(t, m, 1)
	require.NoError(t, m.RevokeAll())
	require.False(t, claimLineage(t, m, 1, 2))
	registerIncarnation(t, m, 2)
	require.True(t, claimLineage(t, m, 2, 3))
}

func TestMalformedLineageIsRefused(t *testing.T) {
	for _, lineage := range [][]uint64{nil, {0}, make([]uint64, MaxLineageLength+1)} {
		_, err := new(Memory).RecordClaim(&wire.IncarnationClaim{Lineage: lineage})
		require.ErrorIs(t, err, errcode.InvalidArgument)
	}
}

func TestValuesOutlastTheProcessOfOneServer(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a boot ID")
	}
	directory := t.TempDir()
	openMemory := func(serverName string) *Memory {
		m, err := OpenMemory(directory, serverName)
		require.NoError(t, err)
		return m
	}
	registerIncarnation(t, openMemory("storage-1"), 1)
	require.False(t, claimLineage(t, openMemory("storage-2"), 1, 2))
	require.True(t, claimLineage(t, openMemory("storage-1"), 1, 2))
}
