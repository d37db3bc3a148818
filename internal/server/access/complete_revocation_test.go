package access_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// deleteWithSnapshot leaves the volume deleted and not yet purged, and returns the request that undeletes it.
func deleteWithSnapshot(t *testing.T, administrator *client.Client) *wire.EndDeletionRequest {
	_, err := openVolume(t, administrator).CreateSnapshot(t.Context(), "monday")
	require.NoError(t, err)
	require.NoError(t, administrator.DeleteVolume(t.Context(), volumeName))
	page, err := session.CallCluster(t.Context(), administrator.Client, wire.ListVolumes, &wire.ListVolumesRequest{Deleted: true})
	require.NoError(t, err)
	return &wire.EndDeletionRequest{Volume: page.Volumes[0].Id, PurgeTime: page.Volumes[0].PurgeTime}
}

// addToNewVolume creates a volume, in which identity is a reader called memberName.
func addToNewVolume(t *testing.T, administrator *client.Client, volume, memberName string, identity *keyring.Identity) {
	require.NoError(t, administrator.CreateVolume(t.Context(), volume))
	require.NoError(t, administrator.AddDevices(t.Context(), volume, keyring.NewDevice(memberName, wire.Role_READER, identity)))
}

func TestRevocationReachesDeletedVolume(t *testing.T) {
	for _, isMember := range []bool{false, true} {
		simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
			ctx, administrator := t.Context(), cluster.Dial("first", nil)
			leaver, _ := cluster.AddMember(administrator, volumeName, "leaver", wire.Role_ADMIN)
			revoker := administrator
			if isMember {
				revoker, _ = cluster.AddMember(administrator, volumeName, "owner", wire.Role_ADMIN)
			}
			undeletion := deleteWithSnapshot(t, administrator)
			var reported []string
			require.NoError(t, revoker.RevokeInAllVolumes(ctx, "leaver", "", func(volume string) { reported = append(reported, volume) }))
			require.Equal(t, []string{volumeName}, reported)

			_, err := session.CallCluster(ctx, leaver.Client, wire.EndDeletion, undeletion)
			require.ErrorIs(t, err, errcode.PermissionDenied)
			_, err = session.CallCluster(ctx, revoker.Client, wire.EndDeletion, undeletion)
			require.NoError(t, err)
			_, err = leaver.OpenVolume(ctx, volumeName)
			require.ErrorIs(t, err, errcode.PermissionDenied)
			createFile(t, openVolume(t, revoker), "later", []byte("data"))
		})
	}
}

func TestRevocationNamesWhatIsLeft(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		owner, _ := cluster.AddMember(administrator, volumeName, "owner", wire.Role_ADMIN)
		for name, revoker := range map[string]*client.Client{"alice": administrator, "bob": owner} {
			_, config := cluster.AddMember(administrator, volumeName, name, wire.Role_WRITER)
			addToNewVolume(t, administrator, "matter-"+name, name+".smith", config.Identity)
			err := revoker.RevokeInAllVolumes(ctx, name, "", func(string) {})
			require.ErrorContains(t, err, "in 1 volumes")
			require.Equal(t, revoker == administrator, strings.Contains(err.Error(), "matter-"+name), "%v", err)
		}
	})
}

func TestRevocationOverridesConcurrentApproval(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, revoker, approver := t.Context(), cluster.Dial("first", nil), cluster.Dial("second", nil)
		cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		for index := range 16 {
			name := fmt.Sprint("member", index)
			invitation, err := approver.Invite(ctx, volumeName, name, wire.Role_WRITER, time.Hour)
			require.NoError(t, err)
			config, err := cluster.Join(name, invitation)
			require.NoError(t, err)
			// The approval has read the open invitation, and commits at some step of the revocation.
			opened, err := approver.OpenKeyring(ctx, volumeName)
			require.NoError(t, err)
			approved, err := opened.Approve(keyring.NewDevice(name, wire.Role_WRITER, config.Identity))
			require.NoError(t, err)
			var approval sync.WaitGroup
			approval.Go(func() {
				time.Sleep(time.Duration(index) * 2 * time.Millisecond)
				_, _ = session.CallCluster(ctx, approver.Client, wire.AddMembers, &wire.AddMembersRequest{Volume: opened.VolumeID(), Members: []*wire.Member{approved}})
			})
			assert.NoError(t, revoker.Revoke(ctx, volumeName, name, ""))
			approval.Wait()
			devices, _, err := revoker.ListMembers(ctx, volumeName)
			require.NoError(t, err)
			require.Len(t, devices, 2, name)
		}
	})
}

func TestDeviceRevocationCancelsOnlyItsJoin(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		fingerprints := map[string]keyring.Fingerprint{}
		for _, device := range []string{"laptop", "desktop"} {
			invitation, err := administrator.Invite(ctx, volumeName, "alice", wire.Role_WRITER, time.Hour)
			require.NoError(t, err)
			config, err := cluster.Join(device, invitation)
			require.NoError(t, err)
			fingerprints[device] = config.Identity.Fingerprint()
		}
		require.NoError(t, administrator.RevokeInAllVolumes(ctx, "alice", "laptop", func(string) {}))
		_, err := administrator.Approve(ctx, volumeName, "alice", fingerprints["laptop"])
		require.ErrorIs(t, err, errcode.PermissionDenied)
		_, err = administrator.Approve(ctx, volumeName, "alice", fingerprints["desktop"])
		require.NoError(t, err)
	})
}

func TestRevocationEndsOnlySessionsWithRecordsInTheVolume(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		volume := openVolume(t, administrator)
		file, exclusive := createFile(t, volume, "file", []byte("data")), clienttest.NewByteLock(lock.Exclusive, 0)
		locker, config := cluster.AddMember(administrator, volumeName, "leaver", wire.Role_WRITER)
		addToNewVolume(t, administrator, "other", "leaver", config.Identity)
		dialAgain := func(host string) *client.Client {
			return cluster.Dial(host, func(dialed *client.Config) { *dialed = config })
		}
		pinner, holder, bystander := dialAgain("pinner"), dialAgain("holder"), dialAgain("bystander")
		require.True(t, clienttest.TryLock(t, openVolume(t, locker), file, exclusive))
		pin, err := openVolume(t, pinner).Pin(ctx, file)
		require.NoError(t, err)
		defer pin.Close()
		defer openVolume(t, holder).Open(file).Close()
		other, err := bystander.OpenVolume(ctx, "other")
		require.NoError(t, err)
		require.True(t, clienttest.TryLock(t, other, format.RootID, exclusive))
		time.Sleep(5 * time.Second) // The hold is registered.
		sessionIDs := map[*client.Client]uint64{}
		for _, c := range []*client.Client{locker, pinner, holder, bystander} {
			sessionIDs[c], err = c.GetSessionID(ctx)
			require.NoError(t, err)
		}

		require.NoError(t, administrator.Revoke(ctx, volumeName, "leaver", ""))
		for c, id := range sessionIDs {
			_, err := session.CallCluster(ctx, c.Client, wire.RenewSession, &wire.SessionRequest{Id: id})
			require.Equal(t, c != bystander, errors.Is(err, errcode.SessionExpired), "session %d: %v", id, err)
		}
		time.Sleep(3 * time.Second)
		require.True(t, clienttest.TryLock(t, volume, file, exclusive))
	})
}

func TestNextLeaderEndsSessionsOfInterruptedRevocation(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		volume := openVolume(t, administrator)
		file, exclusive := createFile(t, volume, "file", []byte("data")), clienttest.NewByteLock(lock.Exclusive, 0)
		locker, config := cluster.AddMember(administrator, volumeName, "leaver", wire.Role_WRITER)
		addToNewVolume(t, administrator, "other", "leaver", config.Identity)
		require.True(t, clienttest.TryLock(t, openVolume(t, locker), file, exclusive))

		// After its commit, the revocation waits for the lease of the stopped server.
		cluster.Storage[0].Stop()
		interrupted, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		require.Error(t, administrator.Revoke(interrupted, volumeName, "leaver", ""))
		require.False(t, clienttest.TryLock(t, volume, file, exclusive))
		cluster.CrashAll()
		for _, node := range cluster.GetNodes() {
			node.Start()
		}
		time.Sleep(30 * time.Second)
		require.ErrorIs(t, administrator.Revoke(ctx, volumeName, "leaver", ""), errcode.NotFound)
		require.True(t, clienttest.TryLock(t, volume, file, exclusive))
	})
}

func TestNewFileIsNotUnderRetiredKey(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator, volume := cluster.Dial("first", nil), openVolume(t, cluster.Dial("mount", nil))
		volume.EnableSpareFiles()
		createFile(t, volume, "earlier", nil)
		time.Sleep(time.Second) // The spare files are committed.
		countResealedBlocks := func() int64 {
			var progress namespace.RekeyProgress
			_, err := openVolume(t, administrator).Rekey(t.Context(), &progress)
			require.NoError(t, err)
			return progress.BlockCount.Load()
		}
		require.NoError(t, administrator.RotateKey(t.Context(), volumeName))
		require.EqualValues(t, 1, countResealedBlocks())
		for index := range 3 {
			createFile(t, volume, fmt.Sprint(index), nil)
		}
		require.Zero(t, countResealedBlocks())
	})
}

func TestAdministratorCannotReadDeletedVolume(t *testing.T) {
	for _, hasSnapshot := range []bool{false, true} {
		simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
			administrator := cluster.Dial("first", nil)
			volume := openVolume(t, administrator)
			file := createFile(t, volume, "file", []byte("data"))
			if hasSnapshot {
				deleteWithSnapshot(t, administrator)
			} else {
				require.NoError(t, administrator.DeleteVolume(t.Context(), volumeName))
				require.NoError(t, administrator.PurgeVolume(t.Context(), volumeName))
			}
			time.Sleep(10 * time.Second)
			_, _, err := volume.ReadDirectory(t.Context(), format.RootID, nil)
			require.ErrorContains(t, err, "was deleted")
			_, err = volume.Lookup(t.Context(), format.RootID, "file")
			require.ErrorContains(t, err, "was deleted")
			_, err = readFile(t, volume, file)
			require.ErrorContains(t, err, "was deleted")
		})
	}
}

func TestAdministratorRevocationNamesSilentServers(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		time.Sleep(time.Second) // The storage servers register.
		cluster.Storage[0].Stop()
		response, err := session.CallCluster(t.Context(), administrator.Client, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "bob"})
		require.NoError(t, err)
		require.Equal(t, []string{cluster.Storage[0].Name}, response.UnconfirmedServers)
	})
}

// In a volume that is not live, a role admits only the listed methods of those that name the volume.
func TestEveryMethodEnforcesVolumeState(t *testing.T) {
	revocationMethods := []string{"ListInvitations", "CancelInvitations", "AddMembers", "ListMembers", "StageGrants", "StartEpoch", "EndDeletion", "DeleteVolume"}
	for _, state := range []string{"deleted", "restored"} {
		simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
			ctx, administrator := t.Context(), cluster.Dial("first", nil)
			var configs []client.Config
			for index, role := range []wire.Role{wire.Role_ADMIN, wire.Role_READER, wire.Role_WRITER, wire.Role_ADMIN} {
				_, config := cluster.AddMember(administrator, volumeName, fmt.Sprint("member", index), role)
				configs = append(configs, config)
			}
			const revokedIndex, ownerIndex = 0, 3
			require.NoError(t, administrator.Revoke(ctx, volumeName, "member0", ""))
			volume, err := administrator.FetchVolume(ctx, volumeName)
			require.NoError(t, err)
			if state == "deleted" {
				deleteWithSnapshot(t, administrator)
			} else {
				var stream bytes.Buffer
				_, err := backup.Write(ctx, administrator, backup.Source{VolumeName: volumeName}, &stream)
				require.NoError(t, err)
				cluster = simcluster.Start(t, simcluster.Options{})
				administrator = cluster.Dial("first", nil)
				require.NoError(t, administrator.DeleteVolume(ctx, volumeName))
				require.NoError(t, administrator.PurgeVolume(ctx, volumeName))
				_, err = backup.Restore(ctx, administrator, &stream)
				require.NoError(t, err)
			}
			for index, config := range configs {
				addToNewVolume(t, administrator, fmt.Sprint("other", index), "member", config.Identity)
				key := config.Identity.VerifyingKey()
				config.Network, config.MetaAddresses = cluster.Net.NewHost(fmt.Sprint("caller", index), rpc.NewMemberPeer(key[:])), administrator.Config().MetaAddresses
				c := newCaller(t, cluster, config)
				for _, p := range listProbes(volume.Id) {
					if p.lowest >= reader {
						isAdmitted := state == "deleted" && (index == ownerIndex && slices.Contains(revocationMethods, p.methodName) || index != revokedIndex && p.methodName == "AddGrants")
						if p.isRelease {
							isAdmitted = state == "deleted" && reader+level(index-1) >= p.lowest // Members 1 to 3 are in the order of the levels.
						}
						err := p.send(c, c.session)
						isDenied := errors.Is(err, errcode.PermissionDenied) || p.methodName == "GetVolume" && errors.Is(err, errcode.NotFound) && index != revokedIndex
						assert.Equal(t, !isAdmitted, isDenied, "%s by member %d of a %s volume: %v", p.methodName, index, state, err)
					}
				}
			}
		})
	}
}
