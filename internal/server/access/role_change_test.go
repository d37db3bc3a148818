package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRoleChangeCancelsInvitationsWithHigherRole(t *testing.T) {
	for _, isAtFeatureLevel1 := range []bool{false, true} {
		simcluster.Run(t, simcluster.Options{IsAtFeatureLevel1: isAtFeatureLevel1}, func(t *testing.T, cluster *simcluster.Cluster) {
			ctx, administrator := t.Context(), cluster.Dial("first", nil)
			_, approved := cluster.AddMember(administrator, volumeName, "bob", wire.Role_ADMIN)
			invitation, err := administrator.Invite(ctx, volumeName, "bob", wire.Role_WRITER, time.Hour)
			require.NoError(t, err)
			pending, err := cluster.Join("laptop", invitation)
			require.NoError(t, err)
			requireInvitationCount := func(expected int) {
				_, applicants, err := administrator.ListMembers(ctx, volumeName)
				require.NoError(t, err)
				require.Len(t, applicants, expected)
			}

			require.NoError(t, administrator.SetRole(ctx, volumeName, "bob", "", wire.Role_WRITER))
			require.NoError(t, administrator.SetRole(ctx, volumeName, "bob", approved.Identity.Fingerprint().String(), wire.Role_READER))
			require.ErrorIs(t, administrator.SetRole(ctx, volumeName, "bob", "laptop", wire.Role_READER), errcode.NotFound)
			requireInvitationCount(1)

			require.NoError(t, administrator.SetRole(ctx, volumeName, "bob", "", wire.Role_READER))
			_, err = administrator.Approve(ctx, volumeName, "bob", pending.Identity.Fingerprint())
			require.ErrorIs(t, err, errcode.NotFound)

			_, err = administrator.Invite(ctx, volumeName, "bob", wire.Role_ADMIN, time.Hour)
			require.NoError(t, err)
			require.NoError(t, administrator.SetRole(ctx, volumeName, "bob", "", wire.Role_WRITER))
			requireInvitationCount(0)
		})
	}
}
