package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const (
	matterName = "matter"
	// sessionEndDelay is the time in which the shards learn that a session has ended.
	sessionEndDelay = 2 * time.Second
)

// createMatter lets alice administer the group and create a volume, which the cluster's administrator has only through the group.
func (f *firm) createMatter(groupRole wire.Role) format.FileID {
	ctx := f.Context()
	require.NoError(f, f.administrator.SetCreationAllowed(ctx, groupName, true))
	require.NoError(f, f.administrator.AddToGroup(ctx, groupName, []string{"alice"}, true))
	require.NoError(f, f.alice.CreateVolumeAsPerson(ctx, matterName, naming.Folding(0)))
	require.NoError(f, f.alice.GrantGroup(ctx, matterName, groupName, groupRole))
	return createFile(f.T, f.openMatter(f.alice), "advice", []byte("privileged"))
}

func (f *firm) openMatter(device *client.Client) *client.Volume {
	volume, err := device.OpenVolume(f.Context(), matterName)
	require.NoError(f, err)
	return volume
}

var administratorRemovals = map[string]func(f *firm) error{
	"group remove": func(f *firm) error {
		return f.alice.RemoveFromGroup(f.Context(), groupName, []string{keyring.AdministratorName})
	},
	"member deny": func(f *firm) error {
		_, err := f.alice.Deny(f.Context(), matterName, keyring.AdministratorName)
		return err
	},
	"person disable": func(f *firm) error {
		_, err := f.operator.Disable(f.Context(), keyring.AdministratorName, member.DisableOptions{Device: "primary"})
		return err
	},
}

func TestAdministratorLosesFilesWithItsRole(t *testing.T) {
	for name, remove := range administratorRemovals {
		t.Run(name, func(t *testing.T) {
			runWithFirm(t, func(f *firm) {
				ctx := f.Context()
				file := f.createMatter(wire.Role_WRITER)
				_, err := f.alice.Deny(ctx, matterName, "bob") // The administrator's device gets a grant of its own.
				require.NoError(f, err)
				opened, leased := f.openMatter(f.administrator), f.openMatter(f.administrator)
				clienttest.EnableReadLeases(leased)
				for _, volume := range []*client.Volume{opened, leased, leased} {
					_, err = readFile(f.T, volume, file)
					require.NoError(f, err)
				}

				require.NoError(f, remove(f))
				_, err = readFile(f.T, opened, file)
				require.ErrorIs(f, err, errcode.PermissionDenied)
				time.Sleep(wire.ReadLeaseDuration + wire.MaxRecallDelay)
				_, err = readFile(f.T, leased, file)
				require.ErrorIs(f, err, errcode.PermissionDenied)
				restarted := f.cluster.Dial("restarted", nil)
				_, err = restarted.OpenVolume(ctx, matterName)
				require.ErrorIs(f, err, errcode.PermissionDenied)

				_, err = session.CallCluster(ctx, restarted.Client, wire.CreateSnapshot, &wire.CreateSnapshotRequest{Volume: uint64(opened.GetID()), Name: "keyless", Token: 1})
				require.NoError(f, err)
				_, err = session.Call(ctx, restarted.Client, format.GetVolumeShard(opened.GetID(), restarted.ShardCount()), wire.GetInode, &wire.GetInodeRequest{Volume: uint64(opened.GetID()), File: file[:]})
				require.NoError(f, err, "work without keys needs no role")
			})
		})
	}
}

func TestAdministratorLosesVolumeOpenedBeforeUpgrade(t *testing.T) {
	maxLevel := uint32(format.FeatureLevel3)
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.Cluster.MaxFeatureLevel = new(maxLevel) }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, f := t.Context(), &firm{T: t, cluster: cluster, administrator: cluster.Dial("first", nil)}
		require.NoError(t, f.administrator.CreateGroup(ctx, groupName))
		f.alice = f.addToGroup("alice")
		file := f.createMatter(wire.Role_WRITER)
		openedBefore, exclusive := f.openMatter(f.administrator), lock.Lock{Mode: lock.Exclusive, Last: 9}
		conflict, err := openedBefore.SetLock(ctx, file, exclusive)
		require.NoError(t, err)
		require.Nil(t, conflict)

		maxLevel = format.FeatureLevel4
		for _, node := range cluster.Meta {
			node.Stop()
			node.Start()
		}
		time.Sleep(time.Minute)
		openedAfter := f.openMatter(cluster.Dial("restarted", nil))
		conflict, err = f.openMatter(f.alice).SetLock(ctx, file, exclusive)
		require.NoError(t, err)
		require.NotNil(t, conflict, "the session outlasts the upgrade")
		require.NoError(t, f.alice.RemoveFromGroup(ctx, groupName, []string{keyring.AdministratorName}))
		_, err = readFile(t, openedAfter, file)
		require.ErrorIs(t, err, errcode.PermissionDenied)
		_, err = readFile(t, openedBefore, file)
		require.ErrorIs(t, err, errcode.PermissionDenied)
		time.Sleep(sessionEndDelay)
		conflict, err = f.openMatter(f.alice).SetLock(ctx, file, exclusive)
		require.NoError(t, err)
		require.Nil(t, conflict)
	})
}

func TestRemovalEndsLocksOfAdministrator(t *testing.T) {
	for name, remove := range administratorRemovals {
		t.Run(name, func(t *testing.T) {
			runWithFirm(t, func(f *firm) {
				ctx, exclusive := f.Context(), lock.Lock{Mode: lock.Exclusive, Last: 9}
				file, keyless, locker := f.createMatter(wire.Role_WRITER), f.cluster.Dial("keyless", nil), f.cluster.Dial("locker", nil)
				keylessSession, err := keyless.GetSessionID(ctx)
				require.NoError(f, err)
				_, err = locker.GetSessionID(ctx) // It precedes the first volume, so it has no device yet.
				require.NoError(f, err)
				conflict, err := f.openMatter(locker).SetLock(ctx, file, exclusive)
				require.NoError(f, err)
				require.Nil(f, conflict)

				require.NoError(f, remove(f))
				time.Sleep(sessionEndDelay)
				conflict, err = f.openMatter(f.alice).SetLock(ctx, file, exclusive)
				require.NoError(f, err)
				require.Nil(f, conflict)
				_, err = session.CallCluster(ctx, keyless.Client, wire.RenewSession, &wire.SessionRequest{Id: keylessSession})
				require.NoError(f, err, "the session of a backup stays")
			})
		})
	}
}

func TestAdministratorThatIsReaderChangesNothing(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		file := f.createMatter(wire.Role_READER)
		volume := f.openMatter(f.administrator)
		require.ErrorIs(f, volume.CheckWritable(ctx), errcode.PermissionDenied)
		require.ErrorIs(f, volume.WriteAt(ctx, file, []byte("forged"), 0), errcode.PermissionDenied)
		require.ErrorIs(f, volume.Truncate(ctx, file, 0), errcode.PermissionDenied)
		require.ErrorIs(f, volume.Unlink(ctx, format.RootID, "advice"), errcode.PermissionDenied)
		contents, err := readFile(f.T, volume, file)
		require.NoError(f, err)
		require.Equal(f, "privileged", string(contents))

		require.NoError(f, f.alice.GrantGroup(ctx, matterName, groupName, wire.Role_WRITER))
		require.NoError(f, volume.WriteAt(ctx, file, []byte("new"), 0))
	})
}

func TestDisablingDeviceNamesAdministratorCertificate(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		f.cluster.Dial("alice-certificate", func(config *client.Config) {
			config.Network = f.cluster.Net.NewHost("alice-operator", rpc.Peer{Role: rpc.RoleClient, Name: "alice"})
		})
		disabled, err := f.operator.Disable(ctx, "alice", member.DisableOptions{Device: "alice"})
		require.Len(f, disabled, 1)
		require.ErrorContains(f, err, "revoke-admin")
	})
}

func TestBackupHasNoGrantOfDisabledDevice(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		disableMember(f.T, f.operator, "bob")
		group, err := f.operator.FetchVolume(f.Context(), chain.GroupPrefix+groupName)
		require.NoError(f, err)
		page, err := session.CallCluster(f.Context(), f.operator.Client, wire.ListMembers, &wire.ListMembersRequest{Volume: group.Id, KeyEpoch: group.KeyEpoch, IncludeGrants: true})
		require.NoError(f, err)
		require.Len(f, page.Members, 4)
		for _, listed := range page.Members {
			approval, err := chain.DecodeApproval(listed.Approval)
			require.NoError(f, err)
			require.Equal(f, approval.MemberName == "bob", string(listed.Grant) == chain.WithheldGrant, approval.MemberName)
		}
	})
}
