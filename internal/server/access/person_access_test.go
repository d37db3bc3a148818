package access_test

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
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

// inviteAndEnrol makes a device a member of the volume by an invitation, and then the first device of its person.
func (f *firm) inviteAndEnrol(name string, role wire.Role) *client.Client {
	device, config := f.cluster.AddMember(f.administrator, volumeName, name, role)
	require.NoError(f, f.administrator.EnrolFirstDevice(f.Context(), keyring.NewDevice(name, wire.Role_NONE, config.Identity)))
	return device
}

// joinDevice returns a device that has redeemed an invitation of its person, and a function that approves it.
func (f *firm) joinDevice(inviter *client.Client, name, host string) (*client.Config, func() error) {
	invitation, err := inviter.InvitePerson(f.Context(), name, time.Hour)
	require.NoError(f, err)
	config, err := f.cluster.Join(host, invitation)
	require.NoError(f, err)
	return &config, func() error {
		_, err := inviter.ApprovePerson(f.Context(), name, config.Identity.Fingerprint())
		return err
	}
}

func (f *firm) dialDevice(host string, config *client.Config) *client.Client {
	return f.cluster.Dial(host+"-unused", func(dialed *client.Config) { *dialed = *config })
}

func TestNewDeviceGetsInvitedVolumesOrNamesThem(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		owner, writer := f.inviteAndEnrol("olga", wire.Role_ADMIN), f.inviteAndEnrol("walter", wire.Role_WRITER)
		ownerDesktop, _ := f.cluster.AddPersonDevice(owner, "olga", "olga-desktop")
		f.requireShared(ownerDesktop, f.alice)

		config, approve := f.joinDevice(writer, "walter", "walter-desktop")
		require.ErrorContains(f, approve(), `device "walter-desktop" of "walter" has role none in "`+volumeName)
		desktop := f.dialDevice("walter-desktop", config)
		f.requireRefused(desktop)

		require.NoError(f, ownerDesktop.GrantPerson(f.Context(), volumeName, "walter", wire.Role_WRITER))
		require.NoError(f, approve())
		tablet, _ := f.cluster.AddPersonDevice(writer, "walter", "walter-tablet")
		f.requireShared(tablet, desktop, writer)

		require.NoError(f, owner.GrantPerson(f.Context(), volumeName, "olga", wire.Role_ADMIN), "a device can replace its own approval")
		require.NoError(f, ownerDesktop.RotateKey(f.Context(), volumeName))
	})
}

func TestMoveBetweenGroupsKeepsKey(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		f.enrolPerson("dave")
		require.NoError(f, f.administrator.CreateGroup(ctx, "tax"))
		require.NoError(f, f.administrator.AddToGroup(ctx, "tax", []string{"dave"}, false))
		require.NoError(f, f.administrator.GrantGroup(ctx, volumeName, "tax", wire.Role_WRITER))
		disableMember(f.T, f.operator, "dave")
		f.requireShared(f.bob, f.alice) // The renewal expands the other group.

		require.NoError(f, f.administrator.AddToGroup(ctx, "tax", []string{"bob"}, false))
		desktop, _ := f.cluster.AddPersonDevice(f.bob, "bob", "desktop")
		require.NoError(f, f.administrator.RemoveFromGroup(ctx, groupName, []string{"bob"}))
		openVolume(f.T, desktop)
		f.requireShared(f.bob, desktop, f.alice)
	})
}

func TestRepeatedGroupGrantSharesKey(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		owner := f.enrolPerson("olga")
		require.NoError(f, f.administrator.CreateVolume(ctx, matterName))
		require.NoError(f, f.administrator.GrantPerson(ctx, matterName, "olga", wire.Role_ADMIN))
		disableMember(f.T, f.operator, "alice")
		// This is the first step of a GrantGroup that is interrupted.
		current, err := owner.OpenKeyring(ctx, matterName)
		require.NoError(f, err)
		group, err := owner.FetchGroup(ctx, chain.GroupPrefix+groupName)
		require.NoError(f, err)
		approved, err := current.ApproveGroup(group, wire.Role_WRITER)
		require.NoError(f, err)
		_, err = session.CallCluster(ctx, owner.Client, wire.AddMembers, &wire.AddMembersRequest{Volume: current.VolumeID(), Members: []*wire.Member{approved}})
		require.NoError(f, err)
		f.requireShared(f.bob) // It renews the key of the group.

		require.NoError(f, owner.GrantGroup(ctx, matterName, groupName, wire.Role_WRITER))
		f.openMatter(f.bob)
	})
}

func TestDisablingSelectsNoEarlierNamesake(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		desktop, _ := f.cluster.AddPersonDevice(f.bob, "bob", "desktop")
		_, err := desktop.Disable(ctx, "bob", member.DisableOptions{Device: "bob"})
		require.NoError(f, err)
		_, err = f.operator.Disable(ctx, "bob", member.DisableOptions{Device: "bob"})
		require.ErrorContains(f, err, `device "desktop", which descends from it, stays enabled`)
		_, err = f.operator.Disable(ctx, "bob", member.DisableOptions{Device: "bob", KeptDevices: []string{"desktop"}})
		require.NoError(f, err)

		invitation, err := desktop.InvitePerson(ctx, "bob", time.Hour)
		require.NoError(f, err)
		invitee := rpc.NewMemberPeer(ed25519.NewKeyFromSeed(invitation.Seed).Public().(ed25519.PublicKey))
		identity, err := keyring.GenerateIdentity()
		require.NoError(f, err)
		_, err = member.Redeem(ctx, f.cluster.Net.NewHost("namesake", invitee), invitation, identity, "bob")
		require.NoError(f, err)
		_, err = desktop.ApprovePerson(ctx, "bob", identity.Fingerprint())
		require.NoError(f, err)
		disabled, err := f.operator.Disable(ctx, "bob", member.DisableOptions{Device: "bob"})
		require.NoError(f, err)
		require.Len(f, disabled, 1)
		require.Equal(f, identity.VerifyingKey(), disabled[0].Key)
		f.requireShared(desktop, f.alice)
	})
}

func (f *firm) planSync(text string, options member.SyncOptions) ([]member.GroupChange, member.SyncRemainder, error) {
	rows, err := member.ParseDirectory(strings.NewReader("person,group\n" + text))
	require.NoError(f, err)
	return f.administrator.PlanSync(f.Context(), rows, options)
}

func TestSyncRefusesOtherSpellings(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		require.NoError(f, f.administrator.CreateGroup(f.Context(), "caf\u00e9"))
		require.ErrorIs(f, f.administrator.CreateGroup(f.Context(), "TEAM"), errcode.Exists)
		for _, text := range []string{"alice,Team", "alice,cafe\u0301", "alice,new\nbob,NEW", "alice,team\nBob,team"} {
			_, _, err := f.planSync(text, member.SyncOptions{SkipsUnenrolled: true})
			require.ErrorContains(f, err, "only in case or Unicode normalization", text)
		}
	})
}

func TestSyncNamesOrEmptiesGroupWithoutRows(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		_, remainder, err := f.planSync("alice,partners", member.SyncOptions{})
		require.NoError(f, err)
		require.Equal(f, []string{groupName}, remainder.UnlistedGroups)

		changes, _, err := f.planSync(",team", member.SyncOptions{})
		require.NoError(f, err)
		require.NoError(f, f.administrator.ApplySync(f.Context(), changes))
		f.requireRefused(f.alice)
		f.requireRefused(f.bob)
		_, remainder, err = f.planSync("alice,partners", member.SyncOptions{})
		require.NoError(f, err)
		require.Empty(f, remainder.UnlistedGroups)
	})
}

func TestSyncNamesDeviceOutsideItsPersonsGroup(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		f.cluster.AddPersonDevice(f.bob, "bob", "desktop")
		require.ErrorContains(f, f.administrator.RevokeInAllVolumes(f.Context(), "bob", "desktop", func(string) {}), "person disable")
		changes, remainder, err := f.planSync("alice,team\nbob,team", member.SyncOptions{})
		require.NoError(f, err)
		require.Empty(f, changes)
		require.ErrorContains(f, remainder.Err, `device "desktop" of "bob" has role none in "group:team"`)
	})
}

func TestDemotionNamesGroupWithHigherRole(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		require.NoError(f, f.administrator.GrantPerson(f.Context(), volumeName, "bob", wire.Role_ADMIN))
		require.NoError(f, f.administrator.SetRole(f.Context(), volumeName, "bob", "", wire.Role_WRITER))
		require.ErrorContains(f, f.administrator.SetRole(f.Context(), volumeName, "bob", "", wire.Role_READER), `through "group:team"`)
	})
}

func TestRemovalFromGroupEndsOnlyLocksInLostVolumes(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, exclusive := f.Context(), lock.Lock{Mode: lock.Exclusive, Last: 9}
		matterFile := f.createMatter(wire.Role_WRITER)
		require.NoError(f, f.alice.GrantPerson(ctx, matterName, "bob", wire.Role_WRITER))
		file := createFile(f.T, openVolume(f.T, f.alice), "brief", nil)
		_, err := f.openMatter(f.bob).SetLock(ctx, matterFile, exclusive)
		require.NoError(f, err)
		_, err = openVolume(f.T, f.dialDevice("second-session", f.bob.Config())).SetLock(ctx, file, exclusive)
		require.NoError(f, err)

		require.NoError(f, f.administrator.RemoveFromGroup(ctx, groupName, []string{"bob"}))
		time.Sleep(2 * time.Second)
		conflict, err := f.openMatter(f.alice).SetLock(ctx, matterFile, exclusive)
		require.NoError(f, err)
		require.NotNil(f, conflict)
		conflict, err = openVolume(f.T, f.alice).SetLock(ctx, file, exclusive)
		require.NoError(f, err)
		require.Nil(f, conflict)
	})
}

// The claims keep the client from releasing its reservations.
func TestRemovalDeletesReservationOfQuotaAndEndsNoLock(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, exclusive := f.Context(), lock.Lock{Mode: lock.Exclusive, Last: 9}
		matterFile := f.createMatter(wire.Role_WRITER)
		require.NoError(f, f.alice.GrantPerson(ctx, matterName, "bob", wire.Role_WRITER))
		file := createFile(f.T, openVolume(f.T, f.alice), "brief", nil)
		getUsedBlocks := func(name string) uint64 {
			volume, err := session.CallCluster(ctx, f.operator.Client, wire.GetVolume, &wire.GetVolumeRequest{Name: name})
			require.NoError(f, err)
			quota, err := session.CallCluster(ctx, f.operator.Client, wire.GetQuota, &wire.Quota{Volume: volume.Id})
			require.NoError(f, err)
			return quota.UsedBlocks
		}
		keptVolume, lostVolume := f.openMatter(f.bob), openVolume(f.T, f.bob)
		_, err := keptVolume.SetLock(ctx, matterFile, exclusive)
		require.NoError(f, err)
		unreservedBlocks := getUsedBlocks(volumeName)
		require.True(f, keptVolume.ClaimQuota(ctx, matterFile, 1))
		require.True(f, lostVolume.ClaimQuota(ctx, file, 1))
		require.Greater(f, getUsedBlocks(volumeName), unreservedBlocks)
		keptBlocks := getUsedBlocks(matterName)

		require.NoError(f, f.administrator.RemoveFromGroup(ctx, groupName, []string{"bob"}))
		require.Equal(f, unreservedBlocks, getUsedBlocks(volumeName))
		time.Sleep(sessionEndDelay)
		require.Equal(f, keptBlocks, getUsedBlocks(matterName))
		conflict, err := f.openMatter(f.alice).SetLock(ctx, matterFile, exclusive)
		require.NoError(f, err)
		require.NotNil(f, conflict)
	})
}

func TestLockIsReleasedInDeletedVolume(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, volume, exclusive := f.Context(), openVolume(f.T, f.bob), lock.Lock{Mode: lock.Exclusive, Last: 9}
		file := createFile(f.T, volume, "brief", nil)
		_, err := volume.SetLock(ctx, file, exclusive)
		require.NoError(f, err)
		require.NoError(f, f.administrator.DeleteVolume(ctx, volumeName))
		_, err = volume.SetLock(ctx, file, lock.Lock{Mode: lock.Unlocked, Last: 9})
		require.NoError(f, err)
		require.NoError(f, f.administrator.UndeleteVolume(ctx, volumeName))
		conflict, err := openVolume(f.T, f.alice).SetLock(ctx, file, exclusive)
		require.NoError(f, err)
		require.Nil(f, conflict)
	})
}

// Each group loses one person and gains the other.
func TestSyncKeepsLocksOfPeopleWhoSwapGroups(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, exclusive := f.Context(), lock.Lock{Mode: lock.Exclusive, Last: 9}
		synchronize := func(text string) {
			changes, _, err := f.planSync(text, member.SyncOptions{})
			require.NoError(f, err)
			require.NoError(f, f.administrator.ApplySync(ctx, changes))
		}
		synchronize("alice,team\nbob,tax")
		require.NoError(f, f.administrator.GrantGroup(ctx, volumeName, "tax", wire.Role_WRITER))
		var files []format.FileID
		for index, device := range []*client.Client{f.alice, f.bob} {
			volume := openVolume(f.T, device)
			files = append(files, createFile(f.T, volume, fmt.Sprint(index), nil))
			_, err := volume.SetLock(ctx, files[index], exclusive)
			require.NoError(f, err)
		}

		synchronize("alice,tax\nbob,team")
		time.Sleep(sessionEndDelay)
		for _, file := range files {
			conflict, err := openVolume(f.T, f.administrator).TestLock(ctx, file, exclusive)
			require.NoError(f, err)
			require.NotNil(f, conflict)
		}
	})
}

func TestRoleChangeOutlastsCrashOfLeader(t *testing.T) {
	var crash atomic.Pointer[func(*simcluster.Node)]
	observe := func(server *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isAddition := request.(*wire.AddMembersRequest); isAddition {
			if run := crash.Swap(nil); run != nil {
				(*run)(server)
			}
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		bob, _ := cluster.AddPersonDevice(administrator, "bob", "bob")
		require.NoError(t, administrator.GrantPerson(t.Context(), volumeName, "bob", wire.Role_READER))
		var crashing sync.WaitGroup
		defer crashing.Wait()
		crash.Store(new(func(server *simcluster.Node) {
			crashing.Go(func() { server.Crash(); server.Start() })
			time.Sleep(time.Millisecond) // The request gets no answer.
		}))
		require.NoError(t, administrator.GrantPerson(t.Context(), volumeName, "bob", wire.Role_WRITER))
		createFile(t, openVolume(t, bob), "brief", nil)
	})
}
