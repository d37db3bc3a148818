package access_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func callRealServers[Request any](m *modifiedServers, method *rpc.Method[Request, wire.Empty], request *Request) error {
	_, err := metaclient.Call(m.Context(), m.meta, format.ClusterGroup, method, request)
	return err
}

// The server refuses the first attempt of a revocation. In one of the two attempts it lists a device
// that the leaving administrator has signed, and it commits the record of the other attempt.
func TestEpochKeyIsWrappedOnlyToListedDevices(t *testing.T) {
	for listingAttempt := range 2 {
		t.Run(fmt.Sprint("listed in attempt ", listingAttempt), func(t *testing.T) {
			runModified(t, func(t *testing.T, cluster *simcluster.Cluster, m *modifiedServers) {
				ctx, administrator := t.Context(), cluster.Dial("first", nil)
				leaver, _ := cluster.AddMember(administrator, volumeName, "leaver", wire.Role_ADMIN)
				retained, err := leaver.OpenKeyring(ctx, volumeName)
				require.NoError(t, err)
				identity, err := keyring.GenerateIdentity()
				require.NoError(t, err)
				hidden := keyring.NewDevice("hidden", wire.Role_READER, identity)
				member, err := retained.Approve(hidden)
				require.NoError(t, err)
				devices, _, err := administrator.ListMembers(ctx, volumeName)
				require.NoError(t, err)
				index, _ := slices.BinarySearchFunc(devices, hidden, func(a, b keyring.Device) int { return bytes.Compare(a.Key[:], b.Key[:]) })

				var attempts []*wire.StartEpochRequest
				var disclosedCommitments [][]byte
				setHook(m, func(list *wire.ListMembersResponse) {
					if len(attempts) == listingAttempt {
						list.Members = slices.Insert(list.Members, index, member)
					}
				})
				m.stageGrants = func(request *wire.StageGrantsRequest) error {
					for _, grant := range request.Grants {
						if bytes.Equal(grant.DeviceKey, hidden.Key[:]) {
							disclosedCommitments = append(disclosedCommitments, bytes.Clone(request.KeyCommitment))
						}
					}
					return callRealServers(m, wire.StageGrants, request)
				}
				m.startEpoch = func(request *wire.StartEpochRequest) error {
					if attempts = append(attempts, proto.CloneOf(request)); len(attempts) == 1 {
						return errcode.Conflict
					}
					return callRealServers(m, wire.StartEpoch, attempts[1-listingAttempt])
				}
				err = m.dial().Revoke(ctx, volumeName, "leaver", "")
				if listingAttempt == 0 {
					assert.NoError(t, err)
				} else {
					assert.ErrorIs(t, err, errcode.Corrupt, "the server committed a record that it had refused")
				}

				volume, err := administrator.FetchVolume(ctx, volumeName)
				require.NoError(t, err)
				require.EqualValues(t, 2, volume.KeyEpoch)
				require.Len(t, disclosedCommitments, 1)
				require.NotEqual(t, volume.KeyCommitment, disclosedCommitments[0], "the hidden device has the key of the new epoch")
			})
		})
	}
}

func TestRevocationFailsIfServerCommitsAnotherRecord(t *testing.T) {
	runModified(t, func(t *testing.T, cluster *simcluster.Cluster, m *modifiedServers) {
		leaver, _ := cluster.AddMember(cluster.Dial("first", nil), volumeName, "leaver", wire.Role_ADMIN)
		m.stageGrants = func(*wire.StageGrantsRequest) error { return nil }
		m.startEpoch = func(*wire.StartEpochRequest) error { return leaver.RotateKey(t.Context(), volumeName) }
		require.ErrorIs(t, m.dial().Revoke(t.Context(), volumeName, "leaver", ""), errcode.Corrupt)
	})
}

// The server shows an approved device, which holds the key, as still waiting for its approval.
func TestRevocationOfAnInvitationStartsAnEpoch(t *testing.T) {
	runModified(t, func(t *testing.T, cluster *simcluster.Cluster, m *modifiedServers) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		cluster.AddMember(administrator, volumeName, "leaver", wire.Role_READER)
		_, err := administrator.Invite(ctx, volumeName, "leaver", wire.Role_READER, time.Hour)
		require.NoError(t, err)
		setHook(m, func(list *wire.ListMembersResponse) {
			list.Members = slices.DeleteFunc(list.Members, func(member *wire.Member) bool { return bytes.Contains(member.Approval, []byte("leaver")) })
		})
		m.stageGrants = func(*wire.StageGrantsRequest) error { return nil }
		m.startEpoch = func(*wire.StartEpochRequest) error { return nil }
		require.ErrorIs(t, m.dial().Revoke(ctx, volumeName, "leaver", ""), errcode.Corrupt, "the keyring has no new epoch")
	})
}

func TestKeyringOfDeletedVolumeIsRefusedUnderReusedName(t *testing.T) {
	for _, source := range []string{"opened both", "opened", "created", "invited"} {
		t.Run(source, func(t *testing.T) {
			runModified(t, func(t *testing.T, cluster *simcluster.Cluster, m *modifiedServers) {
				ctx, administrator := t.Context(), cluster.Dial("first", nil)
				deleted, err := administrator.FetchVolume(ctx, volumeName)
				require.NoError(t, err)
				switch source {
				case "opened both":
					openVolume(t, m.dial())
				case "created":
					administrator = cluster.Dial("creator", func(config *client.Config) { config.Trust = m.config.Trust })
				}
				require.NoError(t, administrator.DeleteVolume(ctx, volumeName))
				require.NoError(t, administrator.PurgeVolume(ctx, volumeName))
				require.NoError(t, administrator.CreateVolume(ctx, volumeName))
				switch source {
				case "opened both", "opened":
					openVolume(t, m.dial())
				case "invited":
					invitation, err := administrator.Invite(ctx, volumeName, "victim", wire.Role_WRITER, time.Hour)
					require.NoError(t, err)
					require.NoError(t, keyring.StoreInvitedHead(m.config.Trust.HeadDirectory, invitation))
				}

				setHook(m, func(volume *wire.Volume) { proto.Reset(volume); proto.Merge(volume, deleted) })
				_, err = m.dial().OpenVolume(ctx, volumeName)
				require.ErrorIs(t, err, errcode.Corrupt)
				require.ErrorContains(t, err, "rolled back")
				m.hook.Store(nil)
				openVolume(t, m.dial())
			})
		})
	}
}
