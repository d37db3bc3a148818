package meta_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

var recoverySeedCount = flag.Uint64("recovery-seeds", 12, "the number of seeds of TestForceRejoin")

const otherVolumeName = "other"

// recoveryScenario makes random changes while a metadata server is down, erases two others, and forces a rejoin.
type recoveryScenario struct {
	*testing.T
	cluster *simcluster.Cluster
	random  *rand.Rand
	admin   *client.Client
	volume  *client.Volume
	// files has the current contents by name, and versions all that each name has had.
	files    map[string][]byte
	versions map[string][][]byte
	// seenGenerations has each ID and generation that a change has produced.
	seenGenerations map[string]bool
	snapshotNames   []string
	lastSessionID   uint64
	lastSnapshotID  uint64
	nameCount       int
}

func (s *recoveryScenario) newName(prefix string) string {
	s.nameCount++
	return fmt.Sprint(prefix, s.nameCount)
}

func (s *recoveryScenario) connect() {
	s.admin = s.cluster.Dial(s.newName("admin"), nil)
	s.volume = s.openVolume(simcluster.VolumeName)
	sessionID, err := s.admin.GetSessionID(s.Context())
	require.NoError(s, err)
	require.Greater(s, sessionID, s.lastSessionID)
	s.lastSessionID = sessionID
}

func (s *recoveryScenario) openVolume(name string) *client.Volume {
	volume, err := s.admin.OpenVolume(s.Context(), name)
	require.NoError(s, err)
	return volume
}

func (s *recoveryScenario) writeFile(name string) {
	data := clienttest.NewRandomBytes(s.random.Uint64(), 3*format.BlockSize)
	info, err := s.volume.Lookup(s.Context(), format.RootID, name)
	if errors.Is(err, errcode.NotFound) {
		info, err = s.volume.Create(s.Context(), format.RootID, name, namespace.NewInode{Data: data})
	} else if err == nil {
		err = s.volume.WriteAt(s.Context(), info.ID, data, 0)
	}
	require.NoError(s, err)
	s.files[name], s.versions[name] = data, append(s.versions[name], data)

	info, err = s.volume.Stat(s.Context(), info.ID)
	require.NoError(s, err)
	s.recordNewGeneration(info)
}

func (s *recoveryScenario) recordNewGeneration(info namespace.Info) {
	tag := fmt.Sprint(info.ID, "-", info.PlaintextGeneration)
	require.False(s, s.seenGenerations[tag], "generation %s names two contents", tag)
	s.seenGenerations[tag] = true
}

func (s *recoveryScenario) removeFile(name string) {
	require.NoError(s, s.volume.Unlink(s.Context(), format.RootID, name))
	delete(s.files, name)
	root, err := s.volume.Stat(s.Context(), format.RootID)
	require.NoError(s, err)
	s.recordNewGeneration(root)
}

func (s *recoveryScenario) createSnapshot(volume *client.Volume, name string) {
	info, err := volume.CreateSnapshot(s.Context(), name)
	require.NoError(s, err)
	require.Greater(s, info.Id, s.lastSnapshotID)
	s.lastSnapshotID = info.Id
}

// runRandomStep leaves the files in untouchedNames and the snapshot "old" alone.
func (s *recoveryScenario) runRandomStep(untouchedNames []string) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.files)), func(name string) bool { return slices.Contains(untouchedNames, name) })
	switch choice := s.random.IntN(12); {
	case choice < 3 || len(names) == 0:
		s.writeFile(s.newName("file"))
	case choice < 6:
		s.writeFile(names[s.random.IntN(len(names))])
	case choice < 8:
		s.removeFile(names[s.random.IntN(len(names))])
	case choice == 8:
		s.snapshotNames = append(s.snapshotNames, s.newName("snapshot"))
		s.createSnapshot(s.volume, s.snapshotNames[len(s.snapshotNames)-1])
	case choice == 9 && len(s.snapshotNames) > 0:
		require.NoError(s, s.volume.DeleteSnapshot(s.Context(), s.snapshotNames[0]))
		s.snapshotNames = s.snapshotNames[1:]
	case choice == 10:
		name := s.newName("volume")
		require.NoError(s, s.admin.CreateVolume(s.Context(), name))
		require.NoError(s, s.admin.DeleteVolume(s.Context(), name))
		require.NoError(s, s.admin.PurgeVolume(s.Context(), name))
	default:
		require.NoError(s, s.admin.Close())
		time.Sleep(time.Duration(s.random.IntN(20)) * time.Second) // Garbage is collected.
		s.connect()
	}
}

func (s *recoveryScenario) waitForStatus(description string, condition func(*wire.ClusterStatus) bool) {
	s.Helper()
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(time.Second) {
		ctx, cancel := context.WithTimeout(s.Context(), 10*time.Second)
		status, err := metaclient.Call(ctx, s.admin.Meta(), format.ClusterGroup, wire.GetStatus, &wire.Empty{})
		if cancel(); err == nil && condition(status) {
			return
		}
		require.True(s, time.Now().Before(deadline), "timeout waiting until %s: %v, %v", description, err, status)
	}
}

// replaceStorage moves every placement group to new storage servers.
func (s *recoveryScenario) replaceStorage() {
	previous := slices.Clone(s.cluster.Storage)
	for range previous {
		s.cluster.AddStorage()
	}
	time.Sleep(5 * time.Second)
	for _, node := range previous {
		_, err := metaclient.Call(s.Context(), s.admin.Meta(), format.ClusterGroup, wire.DrainServer, &wire.DrainServerRequest{Name: node.Name})
		require.NoError(s, err)
	}
	time.Sleep(30 * time.Second)
}

// forceRejoin erases the servers in lost, except those in absent, which stay down.
func (s *recoveryScenario) forceRejoin(lost []*simcluster.Node, absent ...*simcluster.Node) {
	request := &wire.ForceRejoinRequest{}
	for _, node := range lost {
		if request.LostMembers = append(request.LostMembers, node.Name); !slices.Contains(absent, node) {
			node.Disk = vfs.NewCrashableMem()
		}
	}
	running := slices.DeleteFunc(slices.Clone(s.cluster.Meta), func(node *simcluster.Node) bool { return slices.Contains(absent, node) })
	for _, node := range running {
		node.Start()
	}
	// The pool of s.admin may still report a dial that has failed during the outage.
	pool := rpc.NewPool(s.cluster.NewClientConfig(fmt.Sprint("rejoin", time.Now().UnixNano())).Network)
	defer pool.Close()
	for _, index := range s.random.Perm(len(running)) {
		time.Sleep(time.Duration(s.random.IntN(1000)) * time.Millisecond)
		_, err := wire.ForceRejoin.Call(s.Context(), pool, running[index].GetAddress(), request)
		require.NoError(s, err)
	}
	time.Sleep(30 * time.Second)
	s.connect()
}

func (s *recoveryScenario) runFsck() *fsck.Report {
	pool := rpc.NewPool(s.cluster.NewClientConfig(s.newName("fsck")).Network)
	defer pool.Close()
	report, err := fsck.Check(s.Context(), pool, s.admin.Meta(), fsck.Options{})
	require.NoError(s, err)
	return report
}

// readFiles returns the contents of the files that are intact, and the entries of the others.
func (s *recoveryScenario) readFiles(volume *client.Volume) (files map[string][]byte, damaged []namespace.Entry) {
	entries, next, err := volume.ReadDirectory(s.Context(), format.RootID, nil)
	require.NoError(s, err)
	require.Nil(s, next)
	files = map[string][]byte{}
	for _, entry := range entries {
		buffer := make([]byte, 4*format.BlockSize)
		if count, err := volume.ReadAt(s.Context(), entry.Info.ID, buffer, 0); err == nil {
			files[entry.Name] = buffer[:count]
		} else {
			damaged = append(damaged, entry)
		}
	}
	return files, damaged
}

func (s *recoveryScenario) requireFiles(volume *client.Volume, expected map[string][]byte) {
	s.Helper()
	actual, damaged := s.readFiles(volume)
	require.Empty(s, damaged)
	require.ElementsMatch(s, slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(actual)))
	require.True(s, maps.EqualFunc(expected, actual, bytes.Equal), "the contents differ")
}

func (s *recoveryScenario) requireOldSnapshot(expected map[string][]byte) {
	s.Helper()
	snapshot, err := s.volume.OpenSnapshot(s.Context(), "old")
	require.NoError(s, err)
	s.requireFiles(snapshot, expected)
}

// removeLostFiles checks that each file has one of its versions or is named by fsck, and removes the latter.
func (s *recoveryScenario) removeLostFiles(untouchedNames []string) (removedCount int) {
	report := s.runFsck()
	files, damaged := s.readFiles(s.volume)
	require.Subset(s, slices.Collect(maps.Keys(files)), untouchedNames)
	for name, data := range files {
		require.True(s, slices.ContainsFunc(s.versions[name], func(version []byte) bool { return bytes.Equal(version, data) }), "%s never had its contents", name)
	}
	s.files = files
	for _, entry := range damaged {
		isReported := slices.ContainsFunc(report.Unreadable, func(problem fsck.Problem) bool { return problem.File == entry.Info.ID.String() })
		require.True(s, isReported || entry.Info.CheckContents() != nil, "fsck does not name %s", entry.Name)
		s.removeFile(entry.Name)
	}
	return len(damaged)
}

// deleteSnapshots deletes all of a volume's snapshots but the one called kept.
func (s *recoveryScenario) deleteSnapshots(volume *client.Volume, kept string) {
	snapshots, err := volume.ListSnapshots(s.Context())
	require.NoError(s, err)
	for _, info := range snapshots {
		if info.Name != kept {
			require.NoError(s, volume.DeleteSnapshot(s.Context(), info.Name))
		}
	}
	s.snapshotNames = nil
}

// readAudit returns the entries of the audit log after sequence. There must be some.
func (s *recoveryScenario) readAudit(sequence uint64) []*wire.AuditEntry {
	page, err := metaclient.Call(s.Context(), s.admin.Meta(), format.ClusterGroup, wire.ReadAudit, &wire.ReadAuditRequest{AfterSequence: sequence})
	require.NoError(s, err)
	require.NotEmpty(s, page.Entries)
	return page.Entries
}

func (s *recoveryScenario) listHolders() (holders [][]string) {
	info, err := s.admin.Meta().RefreshCluster(s.Context())
	require.NoError(s, err)
	holders = make([][]string, len(info.Groups))
	for index, group := range info.Groups {
		for _, server := range group.Servers {
			holders[index] = append(holders[index], info.MetaNames[server])
		}
	}
	return holders
}

// run makes stale miss the changes. Unless dropsAppends is nil, it is set for that time.
func (s *recoveryScenario) run(stale *simcluster.Node, lost []*simcluster.Node, dropsAppends *atomic.Bool) {
	s.connect()
	require.NoError(s, s.admin.CreateVolume(s.Context(), otherVolumeName))
	clienttest.CreateFile(s.T, s.openVolume(otherVolumeName), make([]byte, 3*format.BlockSize))
	member, _ := s.cluster.AddMember(s.admin, simcluster.VolumeName, "member", wire.Role_WRITER)
	memberVolume, err := member.OpenVolume(s.Context(), simcluster.VolumeName)
	require.NoError(s, err)
	useAsMember := func() error { _, _, err := memberVolume.ReadDirectory(s.Context(), format.RootID, nil); return err }
	require.NoError(s, useAsMember())
	for range 8 {
		s.writeFile(s.newName("file"))
	}
	s.createSnapshot(s.volume, "old")
	oldFiles := maps.Clone(s.files)
	for range 8 {
		s.writeFile(s.newName("file"))
	}
	untouchedNames := slices.DeleteFunc(slices.Sorted(maps.Keys(s.files)), func(string) bool { return s.random.IntN(2) == 0 })
	for range 10 {
		s.runRandomStep(untouchedNames)
	}
	s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
	time.Sleep(5 * time.Second)
	holders := s.listHolders()
	isLost := func(name string) bool {
		return slices.ContainsFunc(lost, func(node *simcluster.Node) bool { return node.Name == name })
	}
	isRecovered := func(servers []string) bool { return len(slices.DeleteFunc(slices.Clone(servers), isLost)) == 1 }
	losesFiles := slices.ContainsFunc(holders[1:], func(servers []string) bool { return isRecovered(servers) && slices.Contains(servers, stale.Name) })

	stale.Crash()
	time.Sleep(10 * time.Second)
	if dropsAppends != nil {
		dropsAppends.Store(true)
		time.Sleep(10 * time.Second)
	}
	for range 30 {
		s.runRandomStep(untouchedNames)
	}
	if s.random.IntN(2) == 0 {
		s.replaceStorage()
	}
	require.NoError(s, s.admin.RotateKey(s.Context(), simcluster.VolumeName))
	if len(s.cluster.Meta) > 3 && dropsAppends == nil {
		_, err := s.openVolume(simcluster.VolumeName).Rekey(s.Context(), &namespace.RekeyProgress{})
		require.NoError(s, err)
		if losesFiles {
			untouchedNames = nil
		}
	}
	archived := s.readAudit(0)
	time.Sleep(time.Second)
	for _, node := range lost {
		node.Crash()
	}
	if dropsAppends != nil {
		dropsAppends.Store(false)
	}
	s.forceRejoin(lost)

	if !losesFiles {
		s.requireFiles(s.volume, s.files)
	}
	s.requireOldSnapshot(oldFiles)
	removedCount := s.removeLostFiles(untouchedNames)
	if isRecovered(holders[0]) {
		require.ErrorIs(s, useAsMember(), errcode.PermissionDenied)
		recovered, err := s.admin.FetchVolume(s.Context(), simcluster.VolumeName)
		require.NoError(s, err)
		require.Equal(s, removedCount == 0, recovered.IsKeyRetired)
		require.NoError(s, backup.ConfirmMembers(s.Context(), s.admin, simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
		var expected, actual []string
		describe := func(action wire.AuditEntry_Action, volume uint64, keyEpoch uint32) string {
			return fmt.Sprintf("%v of volume %x at epoch %d", action, volume, keyEpoch)
		}
		if removedCount > 0 { // The first removal starts a private epoch.
			expected = append(expected, describe(wire.AuditEntry_ROTATE_KEY, recovered.Id, recovered.KeyEpoch))
		}
		expected = append(expected, describe(wire.AuditEntry_CONFIRM_MEMBERS, recovered.Id, 0), describe(wire.AuditEntry_ROTATE_KEY, recovered.Id, recovered.KeyEpoch+1))
		for _, entry := range s.readAudit(archived[len(archived)-1].Sequence) {
			actual = append(actual, describe(entry.Action, entry.Volume, entry.KeyEpoch))
		}
		require.Equal(s, expected, actual)
	}
	require.NoError(s, useAsMember())
	s.deleteSnapshots(s.volume, "old")
	require.NoError(s, s.volume.EmptyTrash(s.Context()))
	time.Sleep(time.Minute)
	require.Zero(s, s.runFsck().UnreadableBlockCount)
	s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)

	for _, name := range slices.Sorted(maps.Keys(s.files)) {
		s.writeFile(name)
	}
	other := s.openVolume(otherVolumeName)
	for range 3 {
		s.createSnapshot(other, s.newName("snapshot"))
	}
	s.deleteSnapshots(other, "")
	require.NoError(s, s.admin.Revoke(s.Context(), simcluster.VolumeName, "member", ""))
	require.ErrorIs(s, useAsMember(), errcode.PermissionDenied)
	for range 10 {
		s.runRandomStep(nil)
	}
	time.Sleep(10 * time.Second)
	s.requireFiles(s.volume, s.files)
	s.requireOldSnapshot(oldFiles)

	s.deleteSnapshots(s.volume, "")
	for name := range maps.Clone(s.files) {
		s.removeFile(name)
	}
	require.NoError(s, s.volume.EmptyTrash(s.Context()))
	require.NoError(s, s.admin.DeleteVolume(s.Context(), otherVolumeName))
	require.NoError(s, s.admin.PurgeVolume(s.Context(), otherVolumeName))
	s.waitForStatus("nothing is stored", func(status *wire.ClusterStatus) bool { return status.Healthy && status.StoredBytes == 0 })
}

func newRecoveryScenario(t *testing.T, cluster *simcluster.Cluster, seed uint64) *recoveryScenario {
	return &recoveryScenario{
		T: t, cluster: cluster, random: rand.New(rand.NewPCG(seed, 1)),
		files: map[string][]byte{}, versions: map[string][][]byte{}, seenGenerations: map[string]bool{},
	}
}

// TestForceRejoin searches for a history in which force-rejoin loses more than the commits that only the lost servers
// had, in which fsck misses a lost file, or after which something does not work.
func TestForceRejoin(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range *recoverySeedCount / 2 {
		t.Run(fmt.Sprint("drain", seed), func(t *testing.T) {
			t.Parallel()
			runRecoveryAfterDrain(t, seed)
		})
	}
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := simcluster.Options{Seed: seed, MetaCount: 5, StorageCount: 3, ConfigureMeta: func(config *meta.Config) { config.ReplicaCount = 3 }}
			if seed%3 == 0 {
				options.MetaCount = 3
			}
			simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
				s := newRecoveryScenario(t, cluster, seed)
				s.connect()
				s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
				holders := s.listHolders()
				names := holders[s.random.IntN(len(holders))]
				nodes := slices.DeleteFunc(slices.Clone(cluster.Meta), func(node *simcluster.Node) bool { return !slices.Contains(names, node.Name) })
				s.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
				s.run(nodes[0], nodes[1:], nil)
			})
		})
	}
}

// runWithLaggingFollowers calls test with a cluster in which meta4 and meta5 hold the only shard, and get no entry of the
// cluster group while dropsAppends is set. edit can change each request that a server receives.
func runWithLaggingFollowers(t *testing.T, seed uint64, edit func(rpc.Message), test func(s *recoveryScenario, dropsAppends *atomic.Bool)) {
	var dropsAppends atomic.Bool
	options := simcluster.Options{Seed: seed, MetaCount: 5, StorageCount: 3}
	options.ConfigureMeta = func(config *meta.Config) { config.ReplicaCount, config.ShardCount = 3, 1 }
	leaderTypes := []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgTransferLeader}
	options.Observe = func(server *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		edit(request)
		if batch, isBatch := request.(*wire.RaftBatch); isBatch && dropsAppends.Load() {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(m *wire.RaftMessage) bool {
				if m.Group == format.ClusterGroup {
					return server.Name >= "meta4" && len(m.Entries) > 0
				}
				return caller.Name >= "meta4" && slices.Contains(leaderTypes, raftpb.MessageType(m.Type)) // So meta3 leads the shard.
			})
		}
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		test(newRecoveryScenario(t, cluster, seed), &dropsAppends)
	})
}

// removePrerequisites makes appends like those of release 3236469. A shard then keeps the effects of commits that the
// cluster group loses.
func removePrerequisites(request rpc.Message) {
	batch, _ := request.(*wire.RaftBatch)
	for _, message := range batch.GetMessages() {
		if raftpb.MessageType(message.Type) != raftpb.MsgApp {
			continue
		}
		for _, entry := range message.Entries {
			if commands := wire.DecodeStored[wire.CommandBatch](entry.Data); commands.GetPrerequisite() != 0 {
				commands.Prerequisite = 0
				entry.Data = wire.MustMarshal(commands)
			}
		}
	}
}

// Without prerequisites the shard keeps more that the cluster group loses, so neither variant covers the other.
func TestForceRejoinWithShardAhead(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, edit := range map[string]func(rpc.Message){"current": func(rpc.Message) {}, "without prerequisites": removePrerequisites} {
		for seed := range *recoverySeedCount / 4 {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				runWithLaggingFollowers(t, seed, edit, func(s *recoveryScenario, dropsAppends *atomic.Bool) {
					s.run(s.cluster.Meta[0], s.cluster.Meta[1:3], dropsAppends)
				})
			})
		}
	}
}
