package readlease

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const testVolume, currentVersion = 7, 5

var (
	testEntry  = consensus.Entry{Index: 10, Term: 3}
	testObject = Object{File: format.RootID}
)

func runUpdate(t *testing.T, test func(kv.Writer)) {
	database, err := kv.Open(vfs.NewMem(), "db", kv.Options{MemoryBytes: 1 << 20})
	require.NoError(t, err)
	defer database.Close()
	require.NoError(t, database.Store(1).Update(testEntry.Index, testEntry.Term, test))
}

func readTestVersion(kv.Reader, format.VolumeID, Object) (Version, bool) {
	return Version{Number: currentVersion}, true
}

func newTestLeases(token, version uint64) []*wire.ReadLease {
	return []*wire.ReadLease{{File: testObject.File[:], Token: token, Version: version}}
}

func tryAcquire(t *testing.T, tx kv.Writer, holderID, token, version uint64) bool {
	request := &wire.AcquireReadLeasesRequest{Holder: &wire.LeaseHolder{Volume: testVolume, Id: holderID}, Requested: newTestLeases(token, version)}
	response, err := ApplyAcquisition(tx, testEntry, readTestVersion, request)
	require.NoError(t, err)
	return len(response.GrantedTokens) == 1
}

func TestDelayedRequestsKeepTheLatestLease(t *testing.T) {
	runUpdate(t, func(tx kv.Writer) {
		require.False(t, tryAcquire(t, tx, 1, 2, currentVersion-1))
		require.True(t, tryAcquire(t, tx, 1, 2, currentVersion))
		require.True(t, tryAcquire(t, tx, 1, 2, currentVersion))
		require.False(t, tryAcquire(t, tx, 1, 1, currentVersion))

		revokeLease := func(token, term uint64) error {
			return ApplyRevocation(tx, testEntry, &wire.RevokeReadLeasesCommand{Holder: &wire.LeaseHolder{Volume: testVolume, Id: 1}, Leases: newTestLeases(token, 0), Term: term})
		}
		require.NoError(t, revokeLease(1, testEntry.Term))
		require.ErrorIs(t, revokeLease(2, testEntry.Term-2), errcode.NotLeader)
		require.ErrorIs(t, revokeLease(2, 0), errcode.Conflict)
		for _, own := range []*wire.OwnReadLeases{nil, {HolderId: 1, Tokens: []uint64{1}}, {HolderId: 2, Tokens: []uint64{2}}} {
			require.ErrorAs(t, Check(tx, testVolume, own, testObject), new(*ConflictError))
		}
		require.NoError(t, Check(tx, testVolume, &wire.OwnReadLeases{HolderId: 1, Tokens: []uint64{2}}, testObject))
		require.NoError(t, revokeLease(2, testEntry.Term))
		tx.Scan([]byte{prefixVolume}, nil, func(key, _ []byte) bool {
			t.Errorf("key %x outlives the last lease", key)
			return true
		})
	})
}

// A sweep can apply between a read and the request for its lease.
func TestOutdatedStoredBlockCountGetsNoLease(t *testing.T) {
	runUpdate(t, func(tx kv.Writer) {
		request := &wire.AcquireReadLeasesRequest{Holder: &wire.LeaseHolder{Volume: testVolume, Id: 1}, Requested: newTestLeases(1, currentVersion)}
		request.Requested[0].StoredBlockCount++
		response, err := ApplyAcquisition(tx, testEntry, readTestVersion, request)
		require.NoError(t, err)
		require.Empty(t, response.GrantedTokens)
	})
}

func TestLeasesOfOneObjectAreBounded(t *testing.T) {
	runUpdate(t, func(tx kv.Writer) {
		for holderID := uint64(1); holderID <= maxLeasesPerObject+1; holderID++ {
			require.Equal(t, holderID <= maxLeasesPerObject, tryAcquire(t, tx, holderID, 1, currentVersion))
		}
		require.True(t, tryAcquire(t, tx, 1, 2, currentVersion))
		require.EqualValues(t, maxLeasesPerObject, CountLeases(tx, testVolume))
	})
}

// FuzzCommands checks that the counts and both indexes agree after any acquisition and revocation.
func FuzzCommands(f *testing.F) {
	holder, leases := &wire.LeaseHolder{Volume: testVolume, Id: 1}, newTestLeases(1, currentVersion)
	f.Add(wire.MustMarshal(&wire.AcquireReadLeasesRequest{Holder: holder, Requested: append(leases, &wire.ReadLease{File: testObject.File[:], IsContents: true, Token: 2, Version: currentVersion})}),
		wire.MustMarshal(&wire.RevokeReadLeasesCommand{Holder: holder, Leases: leases, Term: testEntry.Term}))
	f.Fuzz(func(t *testing.T, encodedAcquisition, encodedRevocation []byte) {
		var acquisition wire.AcquireReadLeasesRequest
		var revocation wire.RevokeReadLeasesCommand
		if acquisition.UnmarshalVTUnsafe(encodedAcquisition) != nil || revocation.UnmarshalVTUnsafe(encodedRevocation) != nil {
			return
		}
		runUpdate(t, func(tx kv.Writer) {
			_, _ = ApplyAcquisition(tx, testEntry, readTestVersion, &acquisition)
			_ = ApplyRevocation(tx, testEntry, &revocation)
			holder := getHolderKey(acquisition.Holder)
			leases := holder.listLeases(tx, wire.MaxReadLeasesPerRequest)
			require.EqualValues(t, len(leases), holder.loadRecord(tx).GetLeaseCount())
			require.EqualValues(t, len(leases), CountLeases(tx, holder.volume))
			for _, lease := range leases {
				require.Error(t, Check(tx, holder.volume, nil, getObject(lease)))
			}
		})
	})
}
