package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRoleChangeCancelsInvitationsWithHigherRole(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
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

func TestRefusedMemberChangeKeepsInvitations(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		bob, _ := cluster.AddMember(administrator, volumeName, "bob", wire.Role_ADMIN)
		for _, isApproved := range []bool{true, true, false} {
			invitation, err := administrator.Invite(ctx, volumeName, "bob", wire.Role_ADMIN, time.Hour)
			require.NoError(t, err)
			joined, err := cluster.Join("laptop", invitation)
			require.NoError(t, err)
			if isApproved {
				_, err = administrator.Approve(ctx, volumeName, "bob", joined.Identity.Fingerprint())
				require.NoError(t, err)
			}
		}
		requireRefusal := func(err error, expectedText string) {
			require.ErrorContains(t, err, expectedText)
			require.NotErrorIs(t, err, errcode.OutcomeUnknown)
			_, applicants, err := administrator.ListMembers(ctx, volumeName)
			require.NoError(t, err)
			require.Len(t, applicants, 1)
		}
		requireRefusal(bob.SetRole(ctx, volumeName, "bob", "", wire.Role_READER), "its own role")
		requireRefusal(bob.Revoke(ctx, volumeName, "bob", ""), "its own role")
		requireRefusal(bob.RevokeInAllVolumes(ctx, "bob", "", func(string) {}), "its own role")
		requireRefusal(administrator.Revoke(ctx, volumeName, "bob", "laptop"), "several devices")
	})
}

func TestFailureAfterCancellationIsNotDefinite(t *testing.T) {
	runModified(t, func(t *testing.T, cluster *simcluster.Cluster, m *modifiedServers) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		cluster.AddMember(administrator, volumeName, "bob", wire.Role_WRITER)
		m.stageGrants = func(*wire.StageGrantsRequest) error { return errcode.TooLarge }
		refused, err := client.Dial(ctx, m.config)
		require.NoError(t, err)
		defer refused.Close()
		for _, changeMember := range []func() error{
			func() error { return refused.SetRole(ctx, volumeName, "bob", "", wire.Role_READER) },
			func() error { return refused.Revoke(ctx, volumeName, "bob", "") },
		} {
			_, err := administrator.Invite(ctx, volumeName, "bob", wire.Role_WRITER, time.Hour)
			require.NoError(t, err)
			require.ErrorIs(t, changeMember(), errcode.OutcomeUnknown)
			err = changeMember()
			require.ErrorIs(t, err, errcode.TooLarge)
			require.NotErrorIs(t, err, errcode.OutcomeUnknown, "no invitation was left")
		}
	})
}
