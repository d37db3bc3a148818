package vfs_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// listRoles returns whether each volume of set is read-only.
func listRoles(t *testing.T, set *vfs.VolumeSet) map[string]bool {
	entries, err := set.List(t.Context())
	require.NoError(t, err)
	roles := map[string]bool{}
	for _, entry := range entries {
		roles[entry.Name] = entry.IsReadOnly
	}
	return roles
}

func TestVolumeSetFollowsAccess(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		alice, _ := cluster.AddPersonDevice(administrator, "alice", "laptop")
		set := vfs.NewClient(alice, "").NewVolumeSet(nil)
		require.NoError(t, administrator.CreateVolume(ctx, ".."))
		require.Empty(t, listRoles(t, set))
		for _, name := range []string{"..:", "..", "a/b/c", "default:", "missing", "", "\xff", "group:tax", strings.Repeat("x", 300)} {
			_, err := set.Open(ctx, name)
			require.ErrorIs(t, err, errcode.NotFound, name)
		}

		require.NoError(t, administrator.CreateGroup(ctx, "tax"))
		require.NoError(t, administrator.AddToGroup(ctx, "tax", []string{"alice"}, false))
		require.NoError(t, administrator.GrantGroup(ctx, "..", "tax", wire.Role_WRITER))
		require.NoError(t, administrator.GrantPerson(ctx, simcluster.VolumeName, "alice", wire.Role_READER))
		require.Equal(t, map[string]bool{"..:": false, simcluster.VolumeName: true}, listRoles(t, set))
		first, err := set.Open(ctx, "..:")
		require.NoError(t, err)
		require.NoError(t, first.Volume.WriteFile(ctx, "/file", []byte("text"), 0o644))

		_, err = administrator.Deny(ctx, "..", "alice")
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Equal(t, map[string]bool{simcluster.VolumeName: true}, listRoles(t, set))
		_, err = set.Open(ctx, "..:")
		require.ErrorIs(t, err, errcode.NotFound)

		require.NoError(t, administrator.Allow(ctx, "..", "alice"))
		time.Sleep(time.Minute)
		second, err := set.Open(ctx, "..:")
		require.NoError(t, err)
		require.Same(t, first.Volume, second.Volume)

		require.NoError(t, administrator.DeleteVolume(ctx, ".."))
		require.NoError(t, administrator.PurgeVolume(ctx, ".."))
		time.Sleep(time.Minute)
		require.NoError(t, administrator.CreateVolume(ctx, ".."))
		require.NoError(t, administrator.GrantPerson(ctx, "..", "alice", wire.Role_WRITER))
		recreated, err := set.Open(ctx, "..:")
		require.NoError(t, err)
		require.NotEqual(t, first.ID, recreated.ID)

		_, err = administrator.Disable(ctx, "alice", member.DisableOptions{})
		require.NoError(t, err)
		_, err = set.Open(ctx, "..:")
		require.Error(t, err)
	})
}

func TestVolumeSetOfMemberAndAdministrator(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		require.NoError(t, administrator.CreateVolume(ctx, "other"))
		bob, _ := cluster.AddMember(administrator, "other", "bob", wire.Role_ADMIN)
		require.Equal(t, map[string]bool{"other": false}, listRoles(t, vfs.NewClient(bob, "").NewVolumeSet(nil)))
		devices, _, err := bob.ListMembers(ctx, "other")
		require.NoError(t, err)
		for _, device := range devices {
			if device.MemberName != "bob" && device.MemberName != keyring.RecoveryName {
				require.NoError(t, bob.Revoke(ctx, "other", device.MemberName, ""))
			}
		}
		require.Equal(t, map[string]bool{simcluster.VolumeName: false}, listRoles(t, vfs.NewClient(administrator, "").NewVolumeSet(nil)))
	})
}

func TestVolumeSetClosesOnlyUnusedVolumes(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		openCount := 0
		set := vfs.NewClient(administrator, "").NewVolumeSet(func(*vfs.Volume) { openCount++ })
		useVolume := func(name string) {
			reference, err := set.Open(ctx, name)
			require.NoError(t, err)
			reference.Release()
			reference.Release()
		}
		_, err := set.Open(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		useVolume(simcluster.VolumeName)
		for index := range 40 {
			require.NoError(t, administrator.CreateVolume(ctx, fmt.Sprint(index)))
			useVolume(fmt.Sprint(index))
		}
		useVolume(simcluster.VolumeName)
		useVolume("39")
		require.Equal(t, 41, openCount)
		useVolume("0")
		require.Equal(t, 42, openCount)
	})
}

// Each spare file keeps its volume in memory, even after the set has closed that.
func TestVolumeSetCommitsSpareFilesOnlyAfterSeveralCreations(t *testing.T) {
	var createdFiles sync.Map
	var createdCount atomic.Int32
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, ok := request.(*wire.CommitRequest); ok && commit.Create {
			if _, isRepeated := createdFiles.LoadOrStore(string(commit.File), true); !isRepeated {
				createdCount.Add(1)
			}
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		set := vfs.NewClient(cluster.Dial("administrator", nil), "").NewVolumeSet(func(volume *vfs.Volume) { volume.Inodes().EnableSpareFiles() })
		reference, err := set.Open(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		defer reference.Release()
		for index, expectedCount := range []int{1, 2, 3, 4, 9} {
			_, err := reference.Volume.Inodes().Create(t.Context(), reference.Root, fmt.Sprint(index), namespace.NewInode{Mode: 0o644})
			require.NoError(t, err)
			time.Sleep(time.Second)
			require.EqualValues(t, expectedCount, createdCount.Load())
		}
	})
}
