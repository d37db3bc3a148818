package access_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/access"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func openVolume(t *testing.T, c *client.Client) *client.Volume {
	volume, err := c.OpenVolume(t.Context(), volumeName)
	require.NoError(t, err)
	return volume
}

func createFile(t *testing.T, volume *client.Volume, name string, data []byte) format.FileID {
	info, err := volume.Create(t.Context(), format.RootID, name, namespace.NewInode{Mode: 0o644, Data: data})
	require.NoError(t, err)
	return info.ID
}

func readFile(t *testing.T, volume *client.Volume, file format.FileID) ([]byte, error) {
	buffer := make([]byte, 8<<20)
	count, err := volume.ReadAt(t.Context(), file, buffer, 0)
	return buffer[:count], err
}

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// readDisks returns the concatenated files of all servers.
func readDisks(t *testing.T, cluster *simcluster.Cluster) []byte {
	var contents bytes.Buffer
	var visit func(disk vfs.FS, path string)
	visit = func(disk vfs.FS, path string) {
		info, err := disk.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			names, err := disk.List(path)
			require.NoError(t, err)
			for _, name := range names {
				visit(disk, disk.PathJoin(path, name))
			}
			return
		}
		file, err := disk.Open(path)
		require.NoError(t, err)
		_, err = contents.ReadFrom(file)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	for _, node := range cluster.GetNodes() {
		visit(node.CopyDisk(), simcluster.DataDirectory)
	}
	return contents.Bytes()
}

// listSealed returns the ciphertexts in a request.
func listSealed(request rpc.Message) [][]byte {
	switch r := request.(type) {
	case *wire.PutRequest:
		return [][]byte{r.SealedBlocks}
	case *wire.CommitRequest:
		return [][]byte{r.SealedBlocks, r.Edge.GetSealedLength()}
	case *wire.SubmitRequest:
		return [][]byte{r.Queued.SealedOperation}
	case *wire.UpdateLocksRequest:
		return [][]byte{r.SealedLocks}
	case *wire.ChangeNamespaceRequest:
		return [][]byte{r.GetCreate().GetSealedName(), r.GetCreate().GetSealedAttributes()}
	}
	return nil
}

// A writer that has not heard of the revocation seals new data under the old key. The shard's fence
// alone would refuse the commit only after the blocks and the Raft entry are on disk.
func TestTrapRetiredCiphertextReachesNoDisk(t *testing.T) {
	for _, isRelayed := range []bool{true, false} {
		var mutex sync.Mutex
		noncesByEpoch := map[uint32][][]byte{}
		options := simcluster.Options{
			AreClientsDistant: isRelayed,
			Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
				mutex.Lock()
				defer mutex.Unlock()
				for _, sealed := range listSealed(request) {
					if epoch := seal.GetEpoch(sealed); epoch > 0 {
						noncesByEpoch[epoch] = append(noncesByEpoch[epoch], bytes.Clone(sealed[4:28]))
					}
				}
			},
		}
		simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
			administrator := cluster.Dial("first", nil)
			leaver, _ := cluster.AddMember(administrator, volumeName, "leaver", wire.Role_WRITER)
			leaverVolume := openVolume(t, leaver)
			large := newRandomBytes(300 << 10)
			changes := []func(*client.Volume, format.FileID) error{
				func(v *client.Volume, file format.FileID) error {
					return v.WriteAt(t.Context(), file, []byte("new"), 1)
				},
				func(v *client.Volume, file format.FileID) error { return v.WriteAt(t.Context(), file, large, 5) },
				func(v *client.Volume, file format.FileID) error { return v.Truncate(t.Context(), file, 2) },
				func(v *client.Volume, _ format.FileID) error {
					_, err := v.Create(t.Context(), format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir | 0o755})
					return err
				},
				func(v *client.Volume, file format.FileID) error {
					_, err := v.Append(t.Context(), file, []byte("queued"))
					return err
				},
				func(v *client.Volume, file format.FileID) error {
					_, err := v.SetLock(t.Context(), file, lock.Lock{Mode: lock.Exclusive, First: 7, Last: 99})
					return err
				},
			}
			var volumes []*client.Volume
			var files []format.FileID
			for index := range changes {
				member, _ := cluster.AddMember(administrator, volumeName, fmt.Sprint("writer", index), wire.Role_WRITER)
				volumes, files = append(volumes, openVolume(t, member)), append(files, createFile(t, leaverVolume, fmt.Sprint(index), large[:100]))
			}
			time.Sleep(time.Second)

			start := time.Now()
			require.NoError(t, administrator.Revoke(t.Context(), volumeName, "leaver", ""))
			require.Less(t, time.Since(start), time.Second)
			mutex.Lock()
			clear(noncesByEpoch)
			mutex.Unlock()
			for index, change := range changes {
				require.NoError(t, change(volumes[index], files[index]))
			}
			data, err := readFile(t, volumes[0], files[1])
			require.NoError(t, err)
			require.Equal(t, large, data[5:])
			_, err = readFile(t, leaverVolume, files[0])
			require.ErrorIs(t, err, errcode.PermissionDenied)
			require.ErrorIs(t, leaverVolume.WriteAt(t.Context(), files[0], []byte("late"), 0), errcode.PermissionDenied)
			require.ErrorIs(t, leaverVolume.Unlink(t.Context(), format.RootID, "0"), errcode.PermissionDenied)

			time.Sleep(time.Second)
			disks := readDisks(t, cluster)
			mutex.Lock()
			defer mutex.Unlock()
			require.GreaterOrEqual(t, len(noncesByEpoch[1]), len(changes), "each writer first tried the old key")
			for _, nonce := range noncesByEpoch[1] {
				require.False(t, bytes.Contains(disks, nonce), "a value under the retired key is on a disk")
			}
			require.True(t, bytes.Contains(disks, noncesByEpoch[2][0]), "the scan finds a value under the new key")
		})
	}
}

func TestRevocationClosesConnectionsAndOutlastsPartition(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		_, config := cluster.AddMember(administrator, volumeName, "leaver", wire.Role_READER)
		volume, err := administrator.FetchVolume(t.Context(), volumeName)
		require.NoError(t, err)
		c, file, writeID := newCaller(t, cluster, config), format.NewFileID(), format.NewWriteID()
		get := func() error {
			blocks := &wire.FragmentRange{Volume: volume.Id, File: file[:], WriteId: writeID[:], BlockCount: 1}
			_, err := wire.Get.Call(t.Context(), c.pool, cluster.Storage[0].GetAddress(), &wire.GetRequest{Ranges: []*wire.FragmentRange{blocks}})
			return err
		}
		require.ErrorIs(t, get(), errcode.DataMissing)

		var closedCount atomic.Int32
		for _, node := range append([]*simcluster.Node{cluster.Storage[1]}, cluster.Meta...) {
			conn, err := config.Network.Dial(t.Context(), node.GetAddress())
			require.NoError(t, err)
			defer conn.Close()
			_, err = conn.Handshake(t.Context())
			require.NoError(t, err)
			go func() {
				for buffer := make([]byte, 64); ; {
					if _, err := conn.Read(buffer); err != nil {
						closedCount.Add(1)
						return
					}
				}
			}()
		}
		time.Sleep(time.Second)
		require.Zero(t, closedCount.Load())

		cluster.Net.Partition([]string{cluster.Storage[0].Name}, []string{"meta1", "meta2", "meta3"})
		start := time.Now()
		require.NoError(t, administrator.Revoke(t.Context(), volumeName, "leaver", ""))
		require.Less(t, time.Since(start), 2*access.LeaseTimeout)
		require.EqualValues(t, 4, closedCount.Load())
		require.ErrorIs(t, get(), errcode.Unavailable, "the server that missed the revocation has lost its lease")
		cluster.Net.Heal()
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, get(), errcode.PermissionDenied)
	})
}

func TestConcurrentChangesOfMembers(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		var changes sync.WaitGroup
		joined := make([]*client.Client, 4)
		for index := range joined {
			cluster.AddMember(administrator, volumeName, fmt.Sprint("leaver", index), wire.Role_ADMIN)
		}
		cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 5 * time.Millisecond, DuplicationRate: 0.1})
		for index := range joined {
			changes.Go(func() {
				assert.NoError(t, administrator.Revoke(t.Context(), volumeName, fmt.Sprint("leaver", index), ""))
			})
			changes.Go(func() {
				joined[index], _ = cluster.AddMember(administrator, volumeName, fmt.Sprint("joined", index), wire.Role_ADMIN)
			})
		}
		changes.Wait()
		for _, member := range joined {
			devices, applicants, err := member.ListMembers(t.Context(), volumeName)
			require.NoError(t, err)
			require.Len(t, devices, 2+len(joined))
			require.Empty(t, applicants)
		}
	})
}

func TestInvitationExpiresAndCanBeCancelled(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		inviter, _ := cluster.AddMember(administrator, volumeName, "inviter", wire.Role_ADMIN)
		invite := func(name string, lifetime time.Duration) *wire.InvitationSecret {
			invitation, err := inviter.Invite(t.Context(), volumeName, name, wire.Role_ADMIN, lifetime)
			require.NoError(t, err)
			return invitation
		}
		expired, cancelled, orphaned := invite("expired", time.Second), invite("cancelled", time.Hour), invite("orphaned", time.Hour)
		time.Sleep(3 * time.Second)
		_, err := cluster.Join("expired", expired)
		require.ErrorContains(t, err, "expired")
		require.NoError(t, administrator.Revoke(t.Context(), volumeName, "cancelled", ""))
		_, err = cluster.Join("cancelled", cancelled)
		require.ErrorContains(t, err, "cancelled")

		config, err := cluster.Join("orphaned", orphaned)
		require.NoError(t, err)
		require.NoError(t, administrator.Revoke(t.Context(), volumeName, "inviter", ""))
		_, err = administrator.Approve(t.Context(), volumeName, "orphaned", config.Identity.Fingerprint())
		require.ErrorIs(t, err, errcode.NotFound)
	})
}

func TestRekeyIsOnlineAndResumable(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		volume, model := openVolume(t, administrator), newRandomBytes(5<<20)
		busy, idle := createFile(t, volume, "busy", model), createFile(t, volume, "idle", []byte("idle"))
		dated, modifyTime := createFile(t, volume, "dated", []byte("dated")), time.Unix(1e9, 0)
		require.NoError(t, volume.WriteAt(ctx, idle, []byte("between holes"), 1<<50))
		require.NoError(t, volume.Truncate(ctx, idle, 1<<55))
		require.NoError(t, volume.SetExtendedAttribute(ctx, idle, "user.client", []byte("value"), 0))
		_, err := volume.SetAttributes(ctx, dated, namespace.AttributeChange{ModifyTime: &modifyTime})
		require.NoError(t, err)
		before, err := volume.Stat(ctx, idle)
		require.NoError(t, err)
		require.NoError(t, administrator.RotateKey(ctx, volumeName))

		for _, host := range []string{"first", "interrupted", "resumed"} {
			cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 3 * time.Millisecond})
		}
		var isDone atomic.Bool
		var writing sync.WaitGroup
		writing.Go(func() {
			for offset := 0; !isDone.Load(); offset = (offset + 1_000_003) % (len(model) - 100) {
				data := newRandomBytes(100)
				assert.NoError(t, volume.WriteAt(ctx, busy, data, int64(offset)))
				copy(model[offset:], data)
			}
		})
		var progress namespace.RekeyProgress
		interruptible, interrupt := context.WithCancel(ctx)
		go func() {
			for progress.BlockCount.Load() < 50 && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			interrupt()
		}()
		_, err = cluster.OpenVolume("interrupted").Rekey(interruptible, &progress)
		require.Error(t, err)
		_, err = cluster.OpenVolume("resumed").Rekey(ctx, &progress)
		require.NoError(t, err)
		isDone.Store(true)
		writing.Wait()
		require.LessOrEqual(t, progress.BlockCount.Load(), int64(len(model)/format.BlockSize+4), "no block was resealed twice")

		fresh := cluster.OpenVolume("fresh")
		data, err := readFile(t, fresh, busy)
		require.NoError(t, err)
		require.True(t, bytes.Equal(model, data))
		after, err := fresh.Lookup(ctx, format.RootID, "idle")
		require.NoError(t, err)
		require.Equal(t, []any{before.Size, before.ModifyTime}, []any{after.Size, after.ModifyTime})
		after, err = fresh.Stat(ctx, dated)
		require.NoError(t, err)
		require.True(t, modifyTime.Equal(after.ModifyTime))

		record, err := administrator.FetchVolume(ctx, volumeName)
		require.NoError(t, err)
		listing, err := metaclient.Call(ctx, administrator.Meta(), 1, wire.ListDirectory, &wire.ListDirectoryRequest{Volume: record.Id, Directory: format.RootID[:]})
		require.NoError(t, err)
		require.Len(t, listing.Views, 3)
		for _, view := range listing.Views {
			for _, sealed := range [][]byte{view.SealedName, view.Inode.Attributes.Sealed, view.State.SealedLength} {
				require.EqualValues(t, 2, seal.GetEpoch(sealed))
			}
			ranges := []*wire.BlockRange{{BlockCount: 4096}, {FirstBlock: 1 << 38, BlockCount: 1}}
			blockMap, err := metaclient.Call(ctx, administrator.Meta(), 1, wire.Lookup, &wire.LookupRequest{Volume: record.Id, File: view.File, Ranges: ranges})
			require.NoError(t, err)
			for _, extent := range blockMap.Extents {
				require.EqualValues(t, 2, extent.KeyEpoch)
			}
		}
		inode, err := metaclient.Call(ctx, administrator.Meta(), 1, wire.GetInode, &wire.GetInodeRequest{Volume: record.Id, File: idle[:], IncludeExtendedAttributes: true})
		require.NoError(t, err)
		require.EqualValues(t, 2, seal.GetEpoch(inode.ExtendedAttributes.Sealed))
	})
}

func TestDeletedVolumeIsCollected(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		require.NoError(t, administrator.CreateVolume(ctx, "kept"))
		kept, err := administrator.OpenVolume(ctx, "kept")
		require.NoError(t, err)
		keptFile, volumeToDelete := createFile(t, kept, "file", []byte("kept")), openVolume(t, administrator)
		for index := range 150 {
			createFile(t, volumeToDelete, fmt.Sprint(index), newRandomBytes(index*100))
		}
		record, err := administrator.FetchVolume(ctx, volumeName)
		require.NoError(t, err)
		require.NoError(t, administrator.DeleteVolume(ctx, volumeName))
		require.NoError(t, administrator.PurgeVolume(ctx, volumeName))
		_, err = volumeToDelete.Create(ctx, format.RootID, "late", namespace.NewInode{Mode: 0o644, Data: []byte("late")})
		require.ErrorContains(t, err, "was deleted")

		time.Sleep(time.Minute)
		status, err := metaclient.Call(ctx, administrator.Meta(), format.ClusterGroup, wire.GetStatus, &wire.Empty{})
		require.NoError(t, err)
		require.EqualValues(t, 3*format.SealedBlockSize, status.StoredBytes)
		inodes, err := metaclient.Call(ctx, administrator.Meta(), 1, wire.ListInodes, &wire.ListInodesRequest{Volume: record.Id})
		require.NoError(t, err)
		require.Empty(t, inodes.Files)
		data, err := readFile(t, kept, keptFile)
		require.NoError(t, err)
		require.Equal(t, "kept", string(data))

		require.NoError(t, administrator.CreateVolume(ctx, volumeName))
		entries, _, err := openVolume(t, administrator).ReadDirectory(ctx, format.RootID, nil)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}
