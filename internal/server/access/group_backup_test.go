package access_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func (f *firm) writeBackup(name string) []byte {
	var stream bytes.Buffer
	_, err := backup.Write(f.Context(), f.operator, backup.Source{VolumeName: name}, &stream)
	require.NoError(f, err)
	return stream.Bytes()
}

func TestGroupMemberExtractsPurgedVolume(t *testing.T) {
	for _, hasWall := range []bool{false, true} {
		t.Run(fmt.Sprint("hasWall=", hasWall), func(t *testing.T) {
			runWithFirm(t, func(f *firm) {
				ctx, carol := f.Context(), f.addToGroup("carol")
				f.createMatter(wire.Role_WRITER)
				var err error
				if hasWall {
					_, err = f.alice.Deny(ctx, matterName, "carol")
				} else {
					err = f.alice.RemoveFromGroup(ctx, groupName, []string{"carol"})
				}
				require.NoError(f, err)
				stream := bytes.NewReader(f.writeBackup(matterName))
				require.NoError(f, f.alice.DeleteVolume(ctx, matterName))
				require.NoError(f, f.alice.PurgeVolume(ctx, matterName))
				_, err = backup.OpenArchive(ctx, carol, stream)
				require.ErrorIs(f, err, errcode.PermissionDenied)

				knownbug.ExpectFailure(f, "acl7", func(t require.TestingT) {
					archive, err := backup.OpenArchive(ctx, f.bob, stream)
					require.NoError(t, err)
					entries, _, err := archive.ReadDirectory(ctx, format.RootID, nil)
					require.NoError(t, err)
					require.Equal(t, "advice", entries[0].Name)
					require.NoError(t, archive.Close())
				})
			})
		})
	}
}

func TestWalledPersonWhoJoinsGroupExtractsNoEarlierBackup(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		f.createMatter(wire.Role_WRITER)
		stream := bytes.NewReader(f.writeBackup(matterName))
		carol := f.enrolPerson("carol")
		_, err := f.alice.Deny(ctx, matterName, "carol")
		require.NoError(f, err)
		require.NoError(f, f.alice.AddToGroup(ctx, groupName, []string{"carol"}, false))
		archive, err := backup.OpenArchive(ctx, f.bob, stream)
		require.NoError(f, err)
		require.NoError(f, archive.Close())
		_, err = backup.OpenArchive(ctx, carol, stream)
		require.ErrorIs(f, err, errcode.PermissionDenied)

		require.NoError(f, f.alice.DeleteVolume(ctx, matterName))
		require.NoError(f, f.alice.PurgeVolume(ctx, matterName))
		_, err = backup.OpenArchive(ctx, carol, stream)
		require.ErrorIs(f, err, errcode.PermissionDenied, "the purge has deleted the wall")
	})
}

func TestRestoredVolumeNamesGroupKeyThatIsMissing(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, names := f.Context(), []string{chain.GroupPrefix + groupName, matterName}
		f.createMatter(wire.Role_WRITER)
		streams := [][]byte{f.writeBackup(names[0])}
		for _, name := range names {
			require.NoError(f, f.alice.RotateKey(ctx, name))
		}
		streams = append(streams, f.writeBackup(matterName))

		target := simcluster.Start(f.T, simcluster.Options{})
		operator := dialOperator(target)
		for index, name := range names {
			_, err := backup.Restore(ctx, operator, bytes.NewReader(streams[index]))
			require.NoError(f, err)
			require.NoError(f, backup.ConfirmMembers(ctx, operator, name, func([]*wire.Approval) error { return nil }))
		}
		_, err := target.Dial("unused", func(config *client.Config) {
			key := f.bob.Config().Identity.VerifyingKey()
			config.Identity, config.Trust, config.Network = f.bob.Config().Identity, f.bob.Config().Trust, target.Net.NewHost("bob", rpc.NewMemberPeer(key[:]))
		}).OpenVolume(ctx, matterName)
		require.ErrorIs(f, err, errcode.PermissionDenied)
		require.ErrorContains(f, err, "rekey --rotate")
	})
}

func TestRestoreAdmitsOrNamesNewerDeviceOfDirectMember(t *testing.T) {
	checkRestoreWithNewerDevice(t, false)
}

func TestRestoreAdmitsOrNamesReplacementOfDevice(t *testing.T) { checkRestoreWithNewerDevice(t, true) }

// checkRestoreWithNewerDevice disables the device that the backup has if isReplacement is set.
func checkRestoreWithNewerDevice(t *testing.T, isReplacement bool) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		require.NoError(f, f.administrator.CreateVolume(ctx, matterName))
		require.NoError(f, f.administrator.GrantPerson(ctx, matterName, "bob", wire.Role_WRITER))
		stream := bytes.NewReader(f.writeBackup(matterName))
		desktop, _ := f.cluster.AddPersonDevice(f.bob, "bob", "desktop")
		if isReplacement {
			_, err := f.administrator.Disable(ctx, "bob", member.DisableOptions{Device: f.bob.Config().Identity.Fingerprint().String(), KeptDevices: []string{"desktop"}})
			require.NoError(f, err)
		}
		f.openMatter(desktop)
		var people bytes.Buffer
		_, err := backup.WritePeople(ctx, f.operator, &people)
		require.NoError(f, err)

		target := simcluster.Start(f.T, simcluster.Options{})
		dialTarget := func(host string, device *client.Client) *client.Client {
			return target.Dial(host+"-unused", func(config *client.Config) {
				key := device.Config().Identity.VerifyingKey()
				config.Identity, config.Trust, config.Network = device.Config().Identity, device.Config().Trust, target.Net.NewHost(host, rpc.NewMemberPeer(key[:]))
			})
		}
		keys := f.administrator.Config()
		administrator := target.Dial("first", func(config *client.Config) { config.Identity, config.Trust = keys.Identity, keys.Trust })
		for _, restored := range []io.Reader{&people, stream} {
			_, err = backup.Restore(ctx, administrator, restored)
			require.NoError(f, err)
		}
		confirmErr := backup.ConfirmMembers(ctx, administrator, matterName, func([]*wire.Approval) error { return nil })
		if !isReplacement {
			f.openMatter(dialTarget("bob", f.bob))
		}

		rows, err := member.ParseDirectory(strings.NewReader("person,group\nbob,team"))
		require.NoError(f, err)
		_, remainder, err := administrator.PlanSync(ctx, rows, member.SyncOptions{})
		require.NoError(f, err)
		_, openErr := dialTarget("desktop", desktop).OpenVolume(ctx, matterName)
		if openErr != nil {
			require.ErrorContains(f, errors.Join(confirmErr, remainder.Err), `"desktop"`, "OpenVolume returned %v", openErr)
			require.NoError(f, administrator.GrantPerson(ctx, matterName, "bob", wire.Role_WRITER))
			f.openMatter(dialTarget("granted-desktop", desktop))
		}
	})
}
