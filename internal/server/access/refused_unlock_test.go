package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Front ends unlock once, when a file is closed. Bob's client has not yet learned that the wall has ended its session.
func TestRefusedUnlockLeavesNoLostLock(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, exclusive := f.Context(), lock.Lock{Mode: lock.Exclusive, Last: 9}
		file, walled, other := f.createMatter(wire.Role_WRITER), f.openMatter(f.bob), openVolume(f.T, f.bob)
		require.NoError(f, clienttest.WaitForLock(ctx, walled, file, exclusive))
		_, err := f.alice.Deny(ctx, matterName, "bob")
		require.NoError(f, err)
		_, err = walled.SetLock(ctx, file, lock.Lock{Last: lock.MaxOffset})
		require.ErrorIs(f, err, errcode.PermissionDenied)
		time.Sleep(time.Minute)

		require.False(f, other.HasLostLocks())
		createFile(f.T, other, "draft", []byte("data"))
		require.NoError(f, f.alice.Allow(ctx, matterName, "bob"))
		conflict, err := f.openMatter(f.bob).SetLock(ctx, file, exclusive)
		require.NoError(f, err)
		require.Nil(f, conflict)
	})
}
