package access_test

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const groupName = "team"

// firm has a group that writes the volume, with the people alice and bob.
type firm struct {
	*testing.T
	cluster                             *simcluster.Cluster
	log                                 *requestLog
	administrator, operator, alice, bob *client.Client
	fileCount                           int
}

func runWithFirm(t *testing.T, run func(f *firm)) {
	log := &requestLog{}
	simcluster.Run(t, simcluster.Options{Observe: log.observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		f := &firm{T: t, cluster: cluster, log: log, administrator: cluster.Dial("first", nil), operator: dialOperator(cluster)}
		require.NoError(t, f.administrator.CreateGroup(t.Context(), groupName))
		f.alice, f.bob = f.addToGroup("alice"), f.addToGroup("bob")
		require.NoError(t, f.administrator.GrantGroup(t.Context(), volumeName, groupName, wire.Role_WRITER))
		run(f)
	})
}

func (f *firm) enrolPerson(name string) *client.Client {
	device, _ := f.cluster.AddPersonDevice(f.administrator, name, name)
	return device
}

func (f *firm) addToGroup(name string) *client.Client {
	device := f.enrolPerson(name)
	require.NoError(f, f.administrator.AddToGroup(f.Context(), groupName, []string{name}, false))
	return device
}

// requireShared checks that each reader reads what writer writes.
func (f *firm) requireShared(writer *client.Client, readers ...*client.Client) {
	f.Helper()
	f.fileCount++
	data := newRandomBytes(100)
	file := createFile(f.T, openVolume(f.T, writer), fmt.Sprint("file", f.fileCount), data)
	for _, reader := range readers {
		contents, err := readFile(f.T, openVolume(f.T, reader), file)
		require.NoError(f, err)
		require.Equal(f, data, contents)
	}
}

func (f *firm) requireRefused(device *client.Client) {
	f.Helper()
	_, err := device.OpenVolume(f.Context(), volumeName)
	require.ErrorIs(f, err, errcode.PermissionDenied)
}

// openNewestGroupKeyring returns the newest epoch of the group that the device can decrypt from any grant.
func (f *firm) openNewestGroupKeyring(device *client.Client) *keyring.Keyring {
	config, name := device.Config(), chain.GroupPrefix+groupName
	group, err := f.operator.FetchVolume(f.Context(), name)
	require.NoError(f, err)
	if epoch := f.log.findNewestEpoch(f.T, f.operator, name, *config, nil); epoch < group.KeyEpoch {
		group.KeyEpoch, group.Keyring, group.Delegations = epoch, group.Keyring[:epoch], nil
	}
	for _, group.Grant = range f.log.listGrants() {
		if opened, err := keyring.Open(name, group, config.Identity, config.Trust); err == nil {
			return opened
		}
	}
	require.Fail(f, "the device has never had the group's key")
	return nil
}

// requireLockedOut checks that nothing that writer seals next decrypts with the keys of device and of its group.
func (f *firm) requireLockedOut(device, writer *client.Client, readers ...*client.Client) {
	f.Helper()
	f.requireRefused(device)
	f.log.takeSealed()
	f.requireShared(writer, readers...)
	requireUnreadable(f.T, f.cluster, f.log.takeSealed(), f.log.findNewestEpoch(f.T, f.operator, volumeName, *device.Config(), f.openNewestGroupKeyring(device)))
}

func (f *firm) getGrantGroup(device *client.Client) string {
	volume, err := device.FetchVolume(f.Context(), volumeName)
	require.NoError(f, err)
	return volume.GrantGroup
}

func TestRemovedPersonCannotDecryptLaterData(t *testing.T) {
	for name, remove := range map[string]func(f *firm) error{
		"group remove": func(f *firm) error { return f.administrator.RemoveFromGroup(f.Context(), groupName, []string{"bob"}) },
		"person disable": func(f *firm) error {
			_, err := f.operator.Disable(f.Context(), "bob", member.DisableOptions{})
			return err
		},
		"member deny": func(f *firm) error {
			_, err := f.administrator.Deny(f.Context(), volumeName, "bob")
			return err
		},
	} {
		for _, isWriterInGroup := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ",isWriterInGroup=", isWriterInGroup), func(t *testing.T) {
				runWithFirm(t, func(f *firm) {
					writer := f.alice
					if !isWriterInGroup {
						writer, _ = f.cluster.AddMember(f.administrator, volumeName, "outsider", wire.Role_WRITER)
					}
					bobVolume := openVolume(f.T, f.bob)
					file := createFile(f.T, bobVolume, "brief", []byte("old"))
					_, err := bobVolume.SetLock(f.Context(), file, lock.Lock{Mode: lock.Exclusive, Last: 9})
					require.NoError(f, err)

					require.NoError(f, remove(f))
					_, err = readFile(f.T, bobVolume, file)
					require.ErrorIs(f, err, errcode.PermissionDenied, "the gates had cached the role")
					f.requireLockedOut(f.bob, writer, f.alice, f.administrator)
					time.Sleep(2 * time.Second)
					conflict, err := openVolume(f.T, writer).SetLock(f.Context(), file, lock.Lock{Mode: lock.Exclusive, Last: 9})
					require.NoError(f, err)
					require.Nil(f, conflict)

					isExpanded := name == "member deny" || name == "person disable" && !isWriterInGroup
					require.Equal(f, isExpanded, f.getGrantGroup(f.alice) == "")
					carol := f.addToGroup("carol")
					desktop, _ := f.cluster.AddPersonDevice(f.alice, "alice", "desktop")
					f.requireLockedOut(f.bob, carol, desktop, writer)
					require.NoError(f, f.administrator.RotateKey(f.Context(), volumeName))
					f.requireLockedOut(f.bob, desktop, carol, writer)
				})
			})
		}
	}
}

func TestWallOutlastsLaterGrants(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		require.NoError(f, f.administrator.GrantPerson(ctx, volumeName, "bob", wire.Role_ADMIN))
		_, err := f.administrator.Deny(ctx, volumeName, "bbo")
		require.ErrorIs(f, err, errcode.NotFound)
		_, err = f.alice.Deny(ctx, volumeName, "bob")
		require.ErrorIs(f, err, errcode.PermissionDenied)
		_, err = f.administrator.Deny(ctx, volumeName, "bob")
		require.NoError(f, err)

		require.ErrorIs(f, f.administrator.GrantPerson(ctx, volumeName, "bob", wire.Role_READER), errcode.PermissionDenied)
		require.ErrorIs(f, f.administrator.AddDevices(ctx, volumeName, keyring.NewDevice("robert", wire.Role_READER, f.bob.Config().Identity)), errcode.PermissionDenied)
		require.NoError(f, f.administrator.CreateGroup(ctx, "second"))
		carol := f.enrolPerson("carol")
		require.NoError(f, f.administrator.AddToGroup(ctx, "second", []string{"bob", "carol"}, false))
		require.NoError(f, f.administrator.GrantGroup(ctx, volumeName, "second", wire.Role_WRITER))
		desktop, _ := f.cluster.AddPersonDevice(f.bob, "bob", "desktop")
		disableMember(f.T, f.operator, "alice")
		f.requireLockedOut(f.bob, carol, f.administrator)
		f.requireRefused(desktop)
		require.NoError(f, desktop.VisitVolumes(ctx, func(volume *wire.Volume) error { return fmt.Errorf("listed %q", volume.Name) }))
		current, err := carol.OpenKeyring(ctx, volumeName)
		require.NoError(f, err)
		key := desktop.Config().Identity.VerifyingKey()
		_, err = session.CallCluster(ctx, carol.Client, wire.AddGrants, &wire.AddGrantsRequest{
			Volume: current.VolumeID(), KeyEpoch: current.Epoch(), Grants: []*wire.AddGrantsRequest_Grant{{DeviceKey: key[:], Grant: []byte("key")}},
		})
		require.ErrorIs(f, err, errcode.PermissionDenied)

		require.NoError(f, f.administrator.Allow(ctx, volumeName, "bob"))
		f.requireShared(desktop, f.bob, carol)
		require.NotEmpty(f, f.getGrantGroup(carol))
	})
}

func TestDeniedGroupAdministratorAddsNobody(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		require.NoError(f, f.administrator.AddToGroup(ctx, groupName, []string{"bob"}, true))
		_, err := f.administrator.Deny(ctx, volumeName, "bob")
		require.NoError(f, err)
		carol := f.enrolPerson("carol")
		for _, isAdministrator := range []bool{false, true} {
			require.ErrorContains(f, f.bob.AddToGroup(ctx, groupName, []string{"carol"}, isAdministrator), `"bob" is denied in volume`)
		}
		require.NoError(f, f.administrator.RotateKey(ctx, volumeName))
		f.requireRefused(carol)

		f.cluster.AddPersonDevice(f.bob, "bob", "desktop")
		require.NoError(f, f.bob.AddToGroup(ctx, groupName, []string{"alice"}, true))
		require.NoError(f, f.alice.AddToGroup(ctx, groupName, []string{"carol"}, false))
		f.requireShared(f.alice, carol)
	})
}

func TestRepeatedSyncSharesMissingKeys(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		_, err := f.administrator.Deny(ctx, volumeName, "bob")
		require.NoError(f, err)
		carol := f.enrolPerson("carol")
		// This is the first step of an AddToGroup that is interrupted.
		require.ErrorContains(f, f.administrator.GrantPerson(ctx, chain.GroupPrefix+groupName, "carol", wire.Role_WRITER), "but not its key")

		rows := []member.Membership{{Line: 2, Person: "alice", Group: groupName}, {Line: 3, Person: "bob", Group: groupName}, {Line: 4, Person: "carol", Group: groupName}}
		changes, _, err := f.administrator.PlanSync(ctx, rows, member.SyncOptions{})
		require.NoError(f, err)
		require.Equal(f, []member.GroupChange{{Group: groupName, Added: []string{"carol"}}}, changes)
		require.NoError(f, f.administrator.ApplySync(ctx, changes))
		f.requireShared(f.alice, carol)
		changes, _, err = f.administrator.PlanSync(ctx, rows, member.SyncOptions{})
		require.NoError(f, err)
		require.Empty(f, changes)
	})
}

func TestGroupRoleIsEnforcedAndRevoked(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, volume := f.Context(), openVolume(f.T, f.alice)
		file := createFile(f.T, volume, "brief", nil)
		require.ErrorIs(f, f.administrator.GrantGroup(ctx, volumeName, groupName, wire.Role_ADMIN), errcode.InvalidArgument)
		require.ErrorContains(f, f.administrator.Revoke(ctx, volumeName, "bob", ""), "still has access through")
		require.ErrorIs(f, f.alice.RemoveFromGroup(ctx, groupName, []string{"bob"}), errcode.PermissionDenied)
		require.ErrorIs(f, f.administrator.DeleteVolume(ctx, chain.GroupPrefix+groupName), errcode.InvalidArgument)

		require.NoError(f, f.administrator.DeleteVolume(ctx, volumeName))
		_, err := readFile(f.T, volume, file)
		require.ErrorIs(f, err, errcode.PermissionDenied)
		require.NoError(f, f.administrator.UndeleteVolume(ctx, volumeName))
		require.NoError(f, volume.WriteAt(ctx, file, []byte("new"), 0))

		require.NoError(f, f.administrator.GrantGroup(ctx, volumeName, groupName, wire.Role_READER))
		require.ErrorIs(f, volume.WriteAt(ctx, file, []byte("new"), 0), errcode.PermissionDenied)
		require.NoError(f, f.administrator.GrantPerson(ctx, volumeName, "bob", wire.Role_WRITER))
		f.requireShared(f.bob, f.alice)

		require.NoError(f, f.administrator.Revoke(ctx, volumeName, chain.GroupPrefix+groupName, ""))
		_, err = readFile(f.T, volume, file)
		require.ErrorIs(f, err, errcode.PermissionDenied)
		f.requireLockedOut(f.alice, f.bob)
	})
}

func TestPersonAddsAndReplacesDevices(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		for name, role := range map[string]wire.Role{"read": wire.Role_READER, "owned": wire.Role_ADMIN} {
			require.NoError(f, f.administrator.CreateVolume(ctx, name))
			require.NoError(f, f.administrator.GrantPerson(ctx, name, "alice", role))
		}
		for _, other := range []*client.Client{f.administrator, f.bob} {
			_, err := other.InvitePerson(ctx, "alice", time.Hour)
			require.ErrorIs(f, err, errcode.PermissionDenied)
		}
		desktop, _ := f.cluster.AddPersonDevice(f.alice, "alice", "desktop")
		tablet, _ := f.cluster.AddPersonDevice(f.alice, "alice", "tablet")
		intruder, _ := f.cluster.AddPersonDevice(f.alice, "alice", "intruder")
		second, _ := f.cluster.AddPersonDevice(intruder, "alice", "second-intruder")
		_, err := f.bob.Disable(ctx, "alice", member.DisableOptions{Device: "desktop"})
		require.ErrorIs(f, err, errcode.PermissionDenied)
		_, err = second.Disable(ctx, "alice", member.DisableOptions{Device: "intruder"})
		require.NoError(f, err)

		disabled, err := desktop.Disable(ctx, "alice", member.DisableOptions{Device: "alice", KeptDevices: []string{"tablet"}})
		require.NoError(f, err)
		require.Len(f, disabled, 2)
		f.requireLockedOut(second, desktop, tablet, f.bob)
		f.requireLockedOut(f.alice, tablet, desktop)
		access, err := desktop.DescribeAccess(ctx, "alice")
		require.NoError(f, err)
		require.Equal(f, map[string]wire.Role{volumeName: wire.Role_WRITER, "group:team": wire.Role_WRITER, "read": wire.Role_READER, "owned": wire.Role_ADMIN}, access.Roles)
		require.NoError(f, f.administrator.RotateKey(ctx, "read"))
		require.NoError(f, tablet.GrantPerson(ctx, "owned", "bob", wire.Role_READER))
		_, err = tablet.OpenVolume(ctx, "read")
		require.NoError(f, err)

		// Whoever enrols the name again gets nothing of it.
		disableMember(f.T, f.operator, "alice")
		again, _ := f.cluster.AddPersonDevice(f.administrator, "alice", "again")
		f.requireRefused(again)
		rows := []member.Membership{{Line: 2, Person: "alice", Group: groupName}}
		changes, remainder, err := f.administrator.PlanSync(ctx, rows, member.SyncOptions{})
		require.NoError(f, err)
		require.ErrorContains(f, remainder.Err, "was enrolled again")
		require.Equal(f, []member.GroupChange{{Group: groupName, Added: []string{}, Removed: []string{"bob"}}}, changes, "the removal does not wait")
		changes, _, err = f.administrator.PlanSync(ctx, rows, member.SyncOptions{AcceptedNames: []string{"alice"}})
		require.NoError(f, err)
		require.Equal(f, []member.GroupChange{{Group: groupName, Added: []string{"alice"}, Removed: []string{"bob"}}}, changes)
		require.NoError(f, f.administrator.ApplySync(ctx, changes))
		f.requireLockedOut(f.bob, again)
	})
}

func TestOnlyCurrentPeopleOfAllowedGroupCreateVolumes(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		desktop, _ := f.cluster.AddPersonDevice(f.alice, "alice", "desktop")
		require.ErrorIs(f, f.alice.CreateVolume(ctx, "matter"), errcode.PermissionDenied)
		require.NoError(f, f.administrator.SetCreationAllowed(ctx, groupName, true))
		require.NoError(f, f.alice.CreateVolume(ctx, "matter"))
		devices, _, err := desktop.ListMembers(ctx, "matter")
		require.NoError(f, err)
		require.Len(f, devices, 3)
		_, err = f.administrator.OpenVolume(ctx, "matter")
		require.ErrorIs(f, err, errcode.PermissionDenied)
		require.NoError(f, desktop.GrantGroup(ctx, "matter", groupName, wire.Role_READER))
		require.NoError(f, desktop.RotateKey(ctx, "matter"))
		require.Error(f, f.alice.CreateGroup(ctx, "own"))

		group, err := f.bob.OpenKeyring(ctx, chain.GroupPrefix+groupName)
		require.NoError(f, err)
		volume, err := group.CreateAsMember("late", naming.Exact, keyring.NewDevice("bob", wire.Role_ADMIN, f.bob.Config().Identity), f.bob.Config().Trust)
		require.NoError(f, err)
		require.NoError(f, f.administrator.RemoveFromGroup(ctx, groupName, []string{"bob"}))
		require.ErrorIs(f, f.bob.StoreNewVolume(ctx, volume), errcode.PermissionDenied)
		require.NoError(f, f.alice.CreateVolume(ctx, "second"))
		require.NoError(f, f.administrator.SetCreationAllowed(ctx, groupName, false))
		require.ErrorIs(f, f.alice.CreateVolume(ctx, "third"), errcode.PermissionDenied)
	})
}

func TestGroupsAndWallsSurviveRestore(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, keyringName := f.Context(), chain.GroupPrefix+groupName
		file := createFile(f.T, openVolume(f.T, f.alice), "brief", []byte("kept"))
		_, err := f.administrator.Deny(ctx, volumeName, "bob")
		require.NoError(f, err)
		var groupBackup, volumeBackup bytes.Buffer
		_, err = backup.Write(ctx, f.operator, backup.Source{VolumeName: keyringName}, &groupBackup)
		require.NoError(f, err)
		require.NoError(f, f.administrator.RotateKey(ctx, keyringName)) // The volume pins a head that the group's backup lacks.
		require.NoError(f, f.administrator.RotateKey(ctx, volumeName))
		_, err = backup.Write(ctx, f.operator, backup.Source{VolumeName: volumeName}, &volumeBackup)
		require.NoError(f, err)

		target := simcluster.Start(f.T, simcluster.Options{})
		creator := target.Dial("creator", nil)
		require.NoError(f, creator.DeleteVolume(ctx, volumeName))
		require.NoError(f, creator.PurgeVolume(ctx, volumeName))
		keys := f.administrator.Config()
		administrator := target.Dial("first", func(config *client.Config) { config.Identity, config.Trust = keys.Identity, keys.Trust })
		for _, restored := range []struct {
			name   string
			stream *bytes.Buffer
		}{{keyringName, &groupBackup}, {volumeName, &volumeBackup}} {
			_, err = backup.Restore(ctx, administrator, restored.stream)
			require.NoError(f, err)
			require.NoError(f, backup.ConfirmMembers(ctx, administrator, restored.name, func([]*wire.Approval) error { return nil }))
		}
		dialAs := func(name string, device *client.Client) *client.Client {
			return target.Dial(name+"-unused", func(config *client.Config) {
				key := device.Config().Identity.VerifyingKey()
				config.Identity, config.Trust, config.Network = device.Config().Identity, device.Config().Trust, target.Net.NewHost(name, rpc.NewMemberPeer(key[:]))
			})
		}
		contents, err := readFile(f.T, openVolume(f.T, dialAs("alice", f.alice)), file)
		require.NoError(f, err)
		require.Equal(f, "kept", string(contents))
		f.requireRefused(dialAs("bob", f.bob))
	})
}

// Each change races with the renewals that the previous removal causes.
func TestGroupChangesBesideWriters(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		outsider, _ := f.cluster.AddMember(f.administrator, volumeName, "outsider", wire.Role_WRITER)
		file := createFile(f.T, openVolume(f.T, outsider), "log", nil)
		f.cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 9 * time.Millisecond})
		var isDone atomic.Bool
		var recordCount atomic.Int64
		var writers sync.WaitGroup
		for _, writer := range []*client.Client{outsider, f.alice, f.bob} {
			volume := openVolume(f.T, writer)
			writers.Go(func() {
				for !isDone.Load() {
					_, err := volume.Append(f.Context(), file, []byte("x"))
					if !assert.NoError(f, err) {
						return
					}
					recordCount.Add(1)
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
		defer writers.Wait()
		defer isDone.Store(true)
		for index := range 6 {
			name := fmt.Sprint("joiner", index)
			joiner := f.addToGroup(name)
			_, err := readFile(f.T, openVolume(f.T, joiner), file)
			require.NoError(f, err)
			if index%2 == 0 {
				disableMember(f.T, f.operator, name)
			} else {
				require.NoError(f, f.administrator.RemoveFromGroup(f.Context(), groupName, []string{name}))
			}
			f.requireLockedOut(joiner, outsider, f.alice)
		}
		isDone.Store(true)
		writers.Wait()
		contents, err := readFile(f.T, openVolume(f.T, f.bob), file)
		require.NoError(f, err)
		require.Len(f, contents, int(recordCount.Load()))
	})
}

// The grants of an expansion are staged before a removal from the group, and the epoch starts after it.
func TestExpansionIsRefusedAfterRemovalFromGroup(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		f.enrolPerson("carol")
		_, err := f.administrator.Deny(ctx, volumeName, "carol")
		require.NoError(f, err)
		current, err := f.administrator.OpenKeyring(ctx, volumeName)
		require.NoError(f, err)
		listDevices := func(opened *keyring.Keyring) []keyring.Device {
			page, err := session.CallCluster(ctx, f.administrator.Client, wire.ListMembers, &wire.ListMembersRequest{Volume: opened.VolumeID(), KeyEpoch: opened.Epoch(), IncludeRecipients: true})
			require.NoError(f, err)
			devices, err := opened.VerifyMembers(page.Members)
			require.NoError(f, err)
			return devices
		}
		rotation := keyring.NewRotation()
		request, remaining, err := current.Rotate(rotation, listDevices(current), func(d keyring.Device) wire.Role { return d.Role })
		require.NoError(f, err)
		staged := &wire.StageGrantsRequest{Volume: current.VolumeID(), KeyEpoch: current.Epoch(), KeyCommitment: rotation.Commitment()}
		for _, device := range append(remaining, listDevices(f.openNewestGroupKeyring(f.administrator))...) {
			grant, err := current.BuildGrant(rotation, device)
			require.NoError(f, err)
			staged.Grants = append(staged.Grants, &wire.StageGrantsRequest_Grant{DeviceKey: device.Key[:], Grant: grant})
		}
		_, err = session.CallCluster(ctx, f.administrator.Client, wire.StageGrants, staged)
		require.NoError(f, err)

		require.NoError(f, f.administrator.RemoveFromGroup(ctx, groupName, []string{"bob"}))
		_, err = session.CallCluster(ctx, f.administrator.Client, wire.StartEpoch, request)
		require.ErrorContains(f, err, "has lost its access")
		f.requireLockedOut(f.bob, f.alice)
	})
}

func TestGroupRaisesCachedRole(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		carol := f.enrolPerson("carol")
		require.NoError(f, f.administrator.GrantPerson(f.Context(), volumeName, "carol", wire.Role_READER))
		// The request has no session or key epoch, whose lookup would refresh the role.
		request := &wire.AwaitBatchRequest{Volume: uint64(openVolume(f.T, carol).GetID())}
		_, err := session.Call(f.Context(), carol.Client, 1, wire.AwaitBatch, request)
		require.ErrorIs(f, err, errcode.PermissionDenied)
		require.NoError(f, f.administrator.AddToGroup(f.Context(), groupName, []string{"carol"}, false))
		_, err = session.Call(f.Context(), carol.Client, 1, wire.AwaitBatch, request)
		require.ErrorIs(f, err, errcode.InvalidArgument, "the gate admits it, and it names no file")
	})
}
