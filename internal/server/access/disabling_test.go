package access_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// requestLog has every grant and ciphertext that a server has received, which is more than the disks hold.
type requestLog struct {
	mutex          sync.Mutex
	grants, sealed [][]byte
}

func (l *requestLog) observe(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, sealed := range listSealed(request) {
		if seal.GetEpoch(sealed) > 0 {
			l.sealed = append(l.sealed, bytes.Clone(sealed))
		}
	}
	if staged, ok := request.(*wire.StageGrantsRequest); ok {
		for _, grant := range staged.Grants {
			l.grants = append(l.grants, bytes.Clone(grant.Grant))
		}
	}
	if added, ok := request.(*wire.AddGrantsRequest); ok {
		for _, grant := range added.Grants {
			l.grants = append(l.grants, bytes.Clone(grant.Grant))
		}
	}
	if added, ok := request.(interface{ GetMembers() []*wire.Member }); ok {
		for _, added := range added.GetMembers() {
			l.grants = append(l.grants, bytes.Clone(added.Grant))
		}
	}
}

func (l *requestLog) listGrants() [][]byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.grants)
}

// takeSealed returns the ciphertexts since the last call.
func (l *requestLog) takeSealed() (sealed [][]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sealed, l.sealed = l.sealed, nil
	return sealed
}

// findNewestEpoch returns the newest epoch of a volume whose key the identity, or group, can decrypt from any grant.
func (l *requestLog) findNewestEpoch(t *testing.T, operator *client.Client, name string, config client.Config, group *keyring.Keyring) uint32 {
	volume, err := operator.FetchVolume(t.Context(), name)
	require.NoError(t, err)
	grants := l.listGrants()
	for _, signed := range slices.Backward(volume.Keyring) {
		record, err := chain.DecodeRecord(signed)
		require.NoError(t, err)
		if slices.ContainsFunc(grants, func(grant []byte) bool { return keyring.IsGrantOf(record, grant, config.Identity, group) }) {
			return record.Epoch
		}
	}
	return 0
}

// requireUnreadable checks that the disks hold some ciphertext of sealed, and none of an epoch through newestEpoch.
func requireUnreadable(t *testing.T, cluster *simcluster.Cluster, sealed [][]byte, newestEpoch uint32) {
	require.NotZero(t, newestEpoch, "the device could decrypt an earlier key")
	disks, storedCount := readDisks(t, cluster), 0
	for _, value := range sealed {
		if bytes.Contains(disks, value[4:28]) {
			storedCount++
			require.Greater(t, seal.GetEpoch(value), newestEpoch)
		}
	}
	require.NotZero(t, storedCount)
}

func dialOperator(cluster *simcluster.Cluster) *client.Client {
	return cluster.Dial("operator", func(config *client.Config) { config.Identity, config.Trust = nil, keyring.Trust{} })
}

func disableMember(t *testing.T, caller *client.Client, name string) {
	_, err := caller.Disable(t.Context(), name, member.DisableOptions{})
	require.NoError(t, err)
}

func TestWritersReplaceKeyOfDisabledDevice(t *testing.T) {
	large := newRandomBytes(300 << 10)
	for name, change := range map[string]func(context.Context, *client.Volume, format.FileID) error{
		"write": func(ctx context.Context, v *client.Volume, file format.FileID) error {
			return v.WriteAt(ctx, file, []byte("new"), 1)
		},
		"large write": func(ctx context.Context, v *client.Volume, file format.FileID) error {
			return v.WriteAt(ctx, file, large, 5)
		},
		"truncate": func(ctx context.Context, v *client.Volume, file format.FileID) error { return v.Truncate(ctx, file, 2) },
		"mkdir": func(ctx context.Context, v *client.Volume, _ format.FileID) error {
			_, err := v.Create(ctx, format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir | 0o755})
			return err
		},
		"lock": func(ctx context.Context, v *client.Volume, file format.FileID) error {
			_, err := v.SetLock(ctx, file, lock.Lock{Mode: lock.Exclusive, First: 7, Last: 99})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			log := &requestLog{}
			simcluster.Run(t, simcluster.Options{Observe: log.observe}, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx, administrator, operator := t.Context(), cluster.Dial("first", nil), dialOperator(cluster)
				leaver, leaverConfig := cluster.AddMember(administrator, volumeName, "leaver", wire.Role_ADMIN)
				writer, _ := cluster.AddMember(leaver, volumeName, "writer", wire.Role_WRITER)
				reader, _ := cluster.AddMember(administrator, volumeName, "reader", wire.Role_READER)
				leaverVolume, writerVolume := openVolume(t, leaver), openVolume(t, writer)
				file := createFile(t, leaverVolume, "brief", large[:100])
				_, err := leaverVolume.SetLock(ctx, file, lock.Lock{Mode: lock.Exclusive, Last: 99})
				require.NoError(t, err)

				disableMember(t, operator, "leaver")
				log.takeSealed()
				_, err = readFile(t, leaverVolume, file)
				require.ErrorIs(t, err, errcode.PermissionDenied)
				readerVolume := openVolume(t, reader)
				_, err = readerVolume.Resolve(ctx, []string{"brief"})
				require.NoError(t, err, "a reader needs no renewal")
				require.Empty(t, log.takeSealed())
				for first := int64(200); first < 400; first += 100 { // The second request finds the gate's cache filled.
					conflict, err := readerVolume.SetLock(ctx, file, lock.Lock{Mode: lock.Shared, First: first, Last: first + 9})
					require.NoError(t, err, "a reader cannot renew, so its locks stay under the exposed key")
					require.Nil(t, conflict)
				}
				log.takeSealed()

				time.Sleep(2 * time.Second) // The shard releases the lock of the ended session.
				require.NoError(t, change(ctx, writerVolume, file))
				requireUnreadable(t, cluster, log.takeSealed(), log.findNewestEpoch(t, operator, volumeName, leaverConfig, nil))
				_, err = readFile(t, openVolume(t, reader), file)
				require.NoError(t, err)
				time.Sleep(2 * time.Second) // A renewal waits for no gate.
				_, err = readerVolume.SetLock(ctx, file, lock.Lock{Mode: lock.Shared, First: 400, Last: 409})
				require.NoError(t, err)
				requireUnreadable(t, cluster, log.takeSealed(), log.findNewestEpoch(t, operator, volumeName, leaverConfig, nil))
			})
		})
	}
}

func TestAdministratorContinuesKeyringAfterRenewals(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator, operator := t.Context(), cluster.Dial("first", nil), dialOperator(cluster)
		writer, writerConfig := cluster.AddMember(administrator, volumeName, "writer", wire.Role_WRITER)
		volume := openVolume(t, writer)
		var files []format.FileID
		for _, name := range []string{"first", "second"} {
			leaver, _ := cluster.AddMember(administrator, volumeName, name, wire.Role_ADMIN)
			cluster.AddMember(leaver, volumeName, "invitee-of-"+name, wire.Role_READER)
			disableMember(t, operator, name)
			files = append(files, createFile(t, volume, name, []byte(name)))
		}
		listStates := func() (states []string) {
			devices, _, err := administrator.ListMembers(ctx, volumeName)
			require.NoError(t, err)
			for _, device := range devices {
				states = append(states, fmt.Sprint(device.MemberName, " ", device.IsDisabled))
			}
			return states
		}
		enabled := []string{"admin false", "recovery false", "writer false", "invitee-of-first false", "invitee-of-second false"}
		require.ElementsMatch(t, append([]string{"first true", "second true"}, enabled...), listStates())

		key := writerConfig.Identity.VerifyingKey()
		_, err := session.CallCluster(ctx, writer.Client, wire.GetVolume, &wire.GetVolumeRequest{Name: volumeName, DeviceKey: key[:]})
		require.ErrorContains(t, err, "upgrade this client", "the request of the previous release")

		cluster.AddMember(administrator, volumeName, "third", wire.Role_READER)
		disableMember(t, operator, "third") // No renewal records it.
		var stream bytes.Buffer
		_, err = backup.Write(ctx, operator, backup.Source{VolumeName: volumeName}, &stream)
		require.NoError(t, err)
		require.NoError(t, administrator.SupersedeRenewals(ctx, volumeName))
		require.ElementsMatch(t, enabled, listStates())

		target, keys := simcluster.Start(t, simcluster.Options{}), administrator.Config()
		administrator = target.Dial("creator", nil)
		require.NoError(t, administrator.DeleteVolume(ctx, volumeName))
		require.NoError(t, administrator.PurgeVolume(ctx, volumeName))
		administrator = target.Dial("first", func(config *client.Config) { config.Identity, config.Trust = keys.Identity, keys.Trust })
		_, err = backup.Restore(ctx, administrator, &stream)
		require.NoError(t, err)
		require.NoError(t, backup.ConfirmMembers(ctx, administrator, volumeName, func([]*wire.Approval) error { return nil }))
		require.ElementsMatch(t, enabled, listStates())
		restored := target.Dial("writer", func(config *client.Config) { config.Identity, config.Trust = writerConfig.Identity, writerConfig.Trust })
		contents, err := readFile(t, openVolume(t, restored), files[1])
		require.NoError(t, err)
		require.Equal(t, "second", string(contents))
	})
}

func TestDisableSelectsOnlyTheMembersDevices(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator, operator := t.Context(), cluster.Dial("first", nil), dialOperator(cluster)
		_, aliceConfig := cluster.AddMember(administrator, volumeName, "alice", wire.Role_WRITER)
		bob, bobConfig := cluster.AddMember(administrator, volumeName, "bob", wire.Role_WRITER)
		addToNewVolume(t, administrator, "other", "alice", bobConfig.Identity)
		invitation, err := administrator.Invite(ctx, "other", "alice", wire.Role_READER, time.Hour)
		require.NoError(t, err)

		for name, expected := range map[string]errcode.Code{"nobody": errcode.NotFound, keyring.RecoveryName: errcode.InvalidArgument} {
			_, err = operator.Disable(ctx, name, member.DisableOptions{})
			require.ErrorIs(t, err, expected)
		}
		_, err = bob.Disable(ctx, "alice", member.DisableOptions{})
		require.ErrorIs(t, err, errcode.PermissionDenied)

		disabled, err := operator.Disable(ctx, "alice", member.DisableOptions{})
		require.ErrorContains(t, err, `also has the member name "bob"`)
		require.Len(t, disabled, 1)
		require.Equal(t, aliceConfig.Identity.VerifyingKey(), disabled[0].Key)
		createFile(t, openVolume(t, bob), "brief", nil)
		_, err = cluster.Join("late", invitation)
		require.ErrorIs(t, err, errcode.PermissionDenied)
		require.ErrorIs(t, administrator.AddDevices(ctx, "other", keyring.NewDevice("carol", wire.Role_READER, aliceConfig.Identity)), errcode.PermissionDenied)

		_, err = operator.Disable(ctx, "alice", member.DisableOptions{Device: bobConfig.Identity.Fingerprint().String()})
		require.NoError(t, err)
		_, err = bob.OpenVolume(ctx, volumeName)
		require.ErrorIs(t, err, errcode.PermissionDenied)
	})
}

func TestDisableIsRefusedAtFeatureLevel2(t *testing.T) {
	simcluster.Run(t, simcluster.Options{FeatureLevel: format.FeatureLevel2}, func(t *testing.T, cluster *simcluster.Cluster) {
		_, err := dialOperator(cluster).Disable(t.Context(), keyring.AdministratorName, member.DisableOptions{})
		require.ErrorIs(t, err, errcode.UnsupportedVersion)
	})
}

// sendRenewal starts a renewal as a modified client would. It returns the error of the first step that fails.
func sendRenewal(t *testing.T, c, administrator *client.Client, changeDevices func([]keyring.Device), getGrant func([]byte) []byte) error {
	ctx := t.Context()
	current, err := c.OpenKeyring(ctx, volumeName)
	require.NoError(t, err)
	listed, err := session.CallCluster(ctx, administrator.Client, wire.ListMembers, &wire.ListMembersRequest{Volume: current.VolumeID(), KeyEpoch: current.Epoch(), IncludeRecipients: true})
	require.NoError(t, err)
	devices, err := current.VerifyMembers(listed.Members)
	require.NoError(t, err)
	changeDevices(devices)
	rotation := keyring.NewRotation()
	staged := &wire.StageGrantsRequest{Volume: current.VolumeID(), KeyEpoch: current.Epoch(), KeyCommitment: rotation.Commitment(), IsRenewal: true}
	for _, device := range devices {
		grant, err := current.BuildGrant(rotation, device)
		require.NoError(t, err)
		if !device.IsDisabled {
			grant = getGrant(grant)
		}
		staged.Grants = append(staged.Grants, &wire.StageGrantsRequest_Grant{DeviceKey: device.Key[:], Grant: grant})
	}
	if _, err := session.CallCluster(ctx, administrator.Client, wire.StageGrants, staged); err != nil {
		return err
	}
	request, err := current.Renew(rotation, devices)
	require.NoError(t, err)
	_, err = session.CallCluster(ctx, administrator.Client, wire.StartEpoch, request)
	return err
}

func TestServersRefuseFalseRenewalOrAdministratorVoidsIt(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		writer, _ := cluster.AddMember(administrator, volumeName, "writer", wire.Role_WRITER)
		reader, _ := cluster.AddMember(administrator, volumeName, "reader", wire.Role_READER)
		cluster.AddMember(administrator, volumeName, "first-leaver", wire.Role_WRITER)
		cluster.AddMember(administrator, volumeName, "second-leaver", wire.Role_WRITER)
		keepDevices := func([]keyring.Device) {}
		setDisabled := func(name string, isDisabled bool) func([]keyring.Device) {
			return func(devices []keyring.Device) {
				devices[slices.IndexFunc(devices, func(d keyring.Device) bool { return d.MemberName == name })].IsDisabled = isDisabled
			}
		}

		require.ErrorIs(t, sendRenewal(t, writer, administrator, keepDevices, bytes.Clone), errcode.Conflict, "the key is not exposed")
		disableMember(t, administrator, "first-leaver")
		require.ErrorIs(t, sendRenewal(t, reader, administrator, keepDevices, bytes.Clone), errcode.PermissionDenied)
		require.ErrorIs(t, sendRenewal(t, writer, administrator, setDisabled("first-leaver", false), bytes.Clone), errcode.Conflict)
		require.ErrorIs(t, sendRenewal(t, writer, administrator, setDisabled("admin", true), bytes.Clone), errcode.Conflict)
		file := createFile(t, openVolume(t, writer), "brief", []byte("kept"))
		require.ErrorContains(t, administrator.RepairKeyring(ctx, volumeName), "is intact")

		disableMember(t, administrator, "second-leaver")
		require.NoError(t, sendRenewal(t, writer, administrator, keepDevices, func([]byte) []byte { return []byte("false") }))
		_, err := administrator.OpenVolume(ctx, volumeName)
		require.ErrorIs(t, err, errcode.Corrupt)
		require.NoError(t, administrator.RepairKeyring(ctx, volumeName))
		contents, err := readFile(t, openVolume(t, reader), file)
		require.NoError(t, err)
		require.Equal(t, "kept", string(contents))
		createFile(t, openVolume(t, administrator), "later", nil)
	})
}

func TestSharedLogKeepsEveryRecordAcrossRenewals(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		const writerCount, recordCount, leaverCount = 8, 30, 3
		administrator, operator := cluster.Dial("first", nil), dialOperator(cluster)
		file := createFile(t, openVolume(t, administrator), "log", nil)
		var volumes []*client.Volume
		for index := range writerCount + leaverCount {
			writer, _ := cluster.AddMember(administrator, volumeName, fmt.Sprint("writer", index), wire.Role_WRITER)
			volumes = append(volumes, openVolume(t, writer))
		}
		var writers sync.WaitGroup
		var expected []string
		for index, volume := range volumes[:writerCount] {
			for sequence := range recordCount {
				expected = append(expected, fmt.Sprint(index, "-", sequence))
			}
			writers.Go(func() {
				for sequence := range recordCount {
					_, err := volume.Append(t.Context(), file, fmt.Append(nil, index, "-", sequence, " "))
					assert.NoError(t, err)
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		for index := range leaverCount {
			time.Sleep(50 * time.Millisecond)
			disableMember(t, operator, fmt.Sprint("writer", writerCount+index))
		}
		writers.Wait()
		contents, err := readFile(t, volumes[0], file)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, strings.Fields(string(contents)))
		renewed, err := administrator.OpenKeyring(t.Context(), volumeName)
		require.NoError(t, err)
		require.True(t, renewed.IsRenewed())
	})
}

// The exposure takes several commands.
func TestNextLeaderFinishesExposure(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{MetaCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		const volumeCount = 2100
		administrator, operator := cluster.Dial("first", nil), dialOperator(cluster)
		for index := range volumeCount {
			require.NoError(t, administrator.CreateVolume(t.Context(), fmt.Sprint("matter", index)))
		}
		cluster.Net.SetFaults(simnet.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 20 * time.Millisecond})
		isRenewable := func(name string) bool {
			volume, err := operator.FetchVolume(t.Context(), name)
			require.NoError(t, err)
			return volume.IsKeyRenewable
		}
		ctx, cancel := context.WithCancel(t.Context())
		var call sync.WaitGroup
		call.Go(func() {
			_, err := operator.Disable(ctx, keyring.AdministratorName, member.DisableOptions{})
			assert.Error(t, err)
		})
		for isMarked := false; !isMarked; {
			page, err := session.CallCluster(t.Context(), operator.Client, wire.FindMemberDevices, &wire.FindMemberDevicesRequest{MemberName: keyring.AdministratorName})
			require.NoError(t, err)
			isMarked = page.Devices[0].IsDisabled
		}
		cancel()
		for _, node := range cluster.Meta {
			node.Crash()
		}
		call.Wait()
		for _, node := range cluster.Meta {
			node.Start()
		}
		time.Sleep(time.Minute)
		for index := range volumeCount {
			require.True(t, isRenewable(fmt.Sprint("matter", index)), index)
		}
	})
}

func TestDisablingCoversDeviceApprovedUnderOtherName(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		owner := f.inviteAndEnrol("olga", wire.Role_ADMIN)
		secondDevice, _ := f.cluster.AddMember(owner, volumeName, "scanner", wire.Role_READER)
		disableMember(f.T, f.operator, "olga")
		f.requireRefused(owner)
		f.requireShared(f.alice, f.bob) // The writer renews the key.

		_, err := secondDevice.OpenVolume(f.Context(), volumeName)
		knownbug.ExpectFailure(f, "wall1", func(t require.TestingT) { require.Error(t, err) })
	})
}

func TestWallCoversDeviceApprovedUnderOtherName(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, owner := f.Context(), f.inviteAndEnrol("olga", wire.Role_ADMIN)
		secondDevice, _ := f.cluster.AddMember(owner, volumeName, "scanner", wire.Role_READER)
		require.NoError(f, owner.GrantPerson(ctx, volumeName, "bob", wire.Role_READER))
		_, err := f.administrator.Deny(ctx, volumeName, "olga")
		require.NoError(f, err)
		approved, err := f.administrator.ListDevicesApprovedBy(ctx, volumeName, "olga")
		require.NoError(f, err)
		require.Len(f, approved, 1)
		require.Equal(f, "scanner", approved[0].MemberName)

		_, err = secondDevice.OpenVolume(ctx, volumeName)
		knownbug.ExpectFailure(f, "wall1", func(t require.TestingT) { require.Error(t, err) })
	})
}

func TestIndirectlyApprovedDevicesAreListed(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, owner := f.Context(), f.inviteAndEnrol("olga", wire.Role_ADMIN)
		scanner, _ := f.cluster.AddMember(owner, volumeName, "scanner", wire.Role_ADMIN)
		f.cluster.AddMember(scanner, volumeName, "printer", wire.Role_READER)
		f.cluster.AddMember(f.administrator, volumeName, "unrelated", wire.Role_READER)
		require.NoError(f, owner.GrantPerson(ctx, volumeName, "bob", wire.Role_ADMIN))
		f.cluster.AddMember(f.bob, volumeName, "invited-by-bob", wire.Role_READER)
		requireListed := func(expectedNames ...string) {
			approved, err := f.administrator.ListDevicesApprovedBy(ctx, volumeName, "olga")
			require.NoError(f, err)
			var wallNames, disablingNames []string
			for _, device := range approved {
				wallNames = append(wallNames, device.MemberName)
			}
			require.ElementsMatch(f, expectedNames, wallNames)
			signers := []keyring.Device{keyring.NewDevice("olga", wire.Role_ADMIN, owner.Config().Identity)}
			hiddenCount, err := f.operator.VisitApprovedDevices(ctx, signers, func(device keyring.Device, _ string) {
				disablingNames = append(disablingNames, device.MemberName)
			})
			require.NoError(f, err)
			require.Zero(f, hiddenCount)
			require.ElementsMatch(f, expectedNames, disablingNames)
		}
		requireListed("scanner", "printer")
		require.NoError(f, f.administrator.SetRole(ctx, volumeName, "scanner", "", wire.Role_READER))
		requireListed("scanner", "printer")
		require.NoError(f, f.administrator.Revoke(ctx, volumeName, "scanner", ""))
		requireListed("printer")
	})
}

func TestPersonListsDevicesThatLostDeviceApproved(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, lost := f.Context(), f.inviteAndEnrol("olga", wire.Role_ADMIN)
		require.NoError(f, f.administrator.CreateVolume(ctx, matterName))
		require.NoError(f, f.administrator.GrantPerson(ctx, matterName, "olga", wire.Role_ADMIN))
		replacement, _ := f.cluster.AddPersonDevice(lost, "olga", "replacement")
		f.cluster.AddMember(lost, volumeName, "scanner", wire.Role_ADMIN)
		f.cluster.AddMember(lost, matterName, "printer", wire.Role_READER)
		f.cluster.AddMember(replacement, matterName, "unrelated", wire.Role_READER)
		disabled, err := replacement.Disable(ctx, "olga", member.DisableOptions{Device: lost.Config().Identity.Fingerprint().String()})
		require.NoError(f, err)
		requireListed := func(expectedHiddenCount int, expectedNames ...string) {
			var names []string
			hiddenCount, err := replacement.VisitApprovedDevices(ctx, disabled, func(device keyring.Device, _ string) { names = append(names, device.MemberName) })
			require.NoError(f, err)
			require.ElementsMatch(f, expectedNames, names)
			require.Equal(f, expectedHiddenCount, hiddenCount)
		}
		requireListed(0, "scanner", "printer")
		require.NoError(f, f.administrator.SetRole(ctx, volumeName, "olga", "", wire.Role_READER))
		requireListed(1, "printer")
		require.NoError(f, f.administrator.Revoke(ctx, matterName, "olga", ""))
		requireListed(2)

		foreign := keyring.NewDevice("olga", wire.Role_ADMIN, f.administrator.Config().Identity)
		_, err = replacement.VisitApprovedDevices(ctx, []keyring.Device{foreign}, func(keyring.Device, string) {})
		require.ErrorIs(f, err, errcode.PermissionDenied)
	})
}

func TestFalseRenewalLocksNobodyOut(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		writer, _ := cluster.AddMember(administrator, volumeName, "writer", wire.Role_WRITER)
		reader, _ := cluster.AddMember(administrator, volumeName, "reader", wire.Role_READER)
		cluster.AddMember(administrator, volumeName, "leaver", wire.Role_WRITER)
		disableMember(t, administrator, "leaver")
		renewalErr := sendRenewal(t, writer, administrator, func([]keyring.Device) {}, func([]byte) []byte { return []byte("false") })
		_, err := reader.OpenVolume(t.Context(), volumeName)
		knownbug.ExpectFailure(t, "renew1", func(t require.TestingT) { require.NoError(t, err, "the renewal returned %v", renewalErr) })
	})
}
