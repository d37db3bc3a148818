package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestRevocationOfEnrolledDeviceNamesDisabling(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		require.ErrorContains(f, f.administrator.RevokeInAllVolumes(ctx, "bob", "bob", func(string) {}), "person disable")
		f.requireRefused(f.bob)

		require.NoError(f, f.administrator.GrantPerson(ctx, volumeName, "bob", wire.Role_WRITER))
		require.ErrorContains(f, f.administrator.Revoke(ctx, volumeName, "bob", "bob"), "person disable")
		f.requireRefused(f.bob)

		require.NoError(f, f.administrator.GrantPerson(ctx, volumeName, "bob", wire.Role_WRITER))
		_, err := f.operator.Disable(ctx, "bob", member.DisableOptions{Device: "bob"})
		require.NoError(f, err)
		require.NoError(f, f.administrator.RevokeInAllVolumes(ctx, "bob", "bob", func(string) {}))
	})
}
