package access_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func (f *firm) openPaths(device *client.Client) *vfs.Volume {
	volume, err := vfs.NewClient(device, volumeName).Volume(f.Context(), "")
	require.NoError(f, err)
	return volume
}

// readFileAudit returns a sorted line for each record whose action is one of actions.
func (f *firm) readFileAudit(filter vfs.FileAuditFilter, actions ...string) (lines []string) {
	records, err := f.openPaths(f.administrator).ReadFileAudit(f.Context(), filter)
	require.NoError(f, err)
	for _, record := range records {
		if slices.Contains(actions, record.Action) {
			lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(record.Member, record.Action, record.PreviousPath, record.Path, record.SnapshotName)), " "))
		}
	}
	slices.Sort(lines)
	return lines
}

func (f *firm) readPath(volume *vfs.Volume, path string) {
	_, err := volume.ReadFile(f.Context(), path)
	require.NoError(f, err)
}

func TestFileAuditOutlivesFilesAndMembers(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, alice, bob, administrator := f.Context(), f.openPaths(f.alice), f.openPaths(f.bob), f.openPaths(f.administrator)
		require.NoError(f, administrator.SetTrashPolicy(ctx, vfs.TrashPolicy{MaxEntryCount: 1, MaxBytes: 1 << 20}))
		require.NoError(f, alice.MkdirAll(ctx, "/cases/old", 0o755))
		for _, path := range []string{"/cases/old/brief", "/cases/draft", "/cases/final", "/unread"} {
			require.NoError(f, alice.WriteFile(ctx, path, []byte("text"), 0o644))
		}
		f.readPath(bob, "/cases/old/brief")
		f.readPath(bob, "/cases/final")
		_, err := bob.Stat(ctx, "/unread")
		require.NoError(f, err)
		require.ErrorIs(f, bob.Remove(ctx, "/cases"), errcode.NotEmpty)
		require.NoError(f, alice.Rename(ctx, "/cases/draft", "/cases/final"))
		require.NoError(f, alice.RemoveAll(ctx, "/cases/old"))
		require.NoError(f, alice.Rename(ctx, "/cases", "/closed"))
		require.NoError(f, f.administrator.RemoveFromGroup(ctx, groupName, []string{"bob"}))
		require.NoError(f, f.administrator.RotateKey(ctx, volumeName))
		time.Sleep(time.Minute) // The removed inodes are reclaimed.

		actions := []string{"read", "rename", "remove"}
		require.Equal(f, []string{"bob read /closed/final", "bob read /closed/old/brief"}, f.readFileAudit(vfs.FileAuditFilter{Member: "bob"}, actions...))
		require.Equal(f, []string{"alice remove /closed/old", "alice remove /closed/old/brief"}, f.readFileAudit(vfs.FileAuditFilter{Path: "/closed/old/"}, actions[1:]...))
		require.Equal(f, []string{"alice remove /closed/final", "alice rename /closed/draft /closed/final"}, f.readFileAudit(vfs.FileAuditFilter{Path: "/closed/final"}, actions[1:]...))
		require.Equal(f, []string{"alice create /closed/final"}, f.readFileAudit(vfs.FileAuditFilter{Path: "/closed/draft"}, "create"), "a rename hides no earlier record")
		require.Equal(f, []string{"bob read /closed/old/brief"}, f.readFileAudit(vfs.FileAuditFilter{Path: "/cases/old/brief"}, "read"), "the path precedes its directory's rename")
		require.Equal(f, []string{"bob read /closed/final", "bob read /closed/old/brief"}, f.readFileAudit(vfs.FileAuditFilter{Path: "/cases", Member: "bob"}, "read"), "another member has renamed the directory")
		require.Empty(f, f.readFileAudit(vfs.FileAuditFilter{Path: "/close"}, actions...))
		_, err = alice.ReadFileAudit(ctx, vfs.FileAuditFilter{})
		require.ErrorIs(f, err, errcode.PermissionDenied)
	})
}

func TestRekeyResealsRemovedNamesInFileAudit(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, paths := f.Context(), f.openPaths(f.administrator)
		volume, err := f.administrator.Client.OpenVolume(ctx, volumeName)
		require.NoError(f, err)
		require.NoError(f, paths.WriteFile(ctx, "/draft", nil, 0o644))
		require.NoError(f, paths.Rename(ctx, "/draft", "/brief"))
		require.NoError(f, paths.Remove(ctx, "/brief"))
		// listEpochs reads the names through other methods than a rekey does.
		listEpochs := func() (epochs []uint32) {
			request := &wire.ReadFileAuditRequest{Volume: uint64(volume.ID), DeviceProof: f.administrator.SignDeviceProof(uint64(volume.ID))}
			response, err := session.Call(ctx, f.administrator.Client, volume.Shard, wire.ReadFileAudit, request)
			require.NoError(f, err)
			for _, record := range response.Batches[0].Records {
				if len(record.SealedName) > 0 {
					epochs, request.Files = append(epochs, seal.GetEpoch(record.SealedName)), [][]byte{record.File}
				}
			}
			response, err = session.Call(ctx, f.administrator.Client, volume.Shard, wire.ReadFileAudit, request)
			require.NoError(f, err)
			trash, err := session.Call(ctx, f.administrator.Client, volume.Shard, wire.ListTrash, &wire.ListTrashRequest{Volume: request.Volume})
			require.NoError(f, err)
			return append(epochs, seal.GetEpoch(response.Names[0].SealedName), seal.GetEpoch(trash.Records[0].RenamedSealedName))
		}
		require.Equal(f, []uint32{1, 1, 1, 1}, listEpochs())
		require.NoError(f, f.administrator.RotateKey(ctx, volumeName))
		_, err = openVolume(f.T, f.administrator).Rekey(ctx, &namespace.RekeyProgress{})
		require.NoError(f, err)

		require.Equal(f, []uint32{2, 2, 2, 2}, listEpochs())
		records, err := paths.ReadFileAudit(ctx, vfs.FileAuditFilter{})
		require.NoError(f, err)
		require.True(f, slices.ContainsFunc(records, func(r vfs.FileAuditRecord) bool { return r.PreviousPath == "/draft" && r.Path == "/brief" }), records)
	})
}

func TestWriterRekeysOnlyIfFileAuditHasNoRetiredName(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithFirm(t, func(f *firm) {
		ctx, paths := f.Context(), f.openPaths(f.alice)
		require.NoError(f, paths.WriteFile(ctx, "/0", nil, 0o644))
		for index := range wire.MaxFileAuditRecords + 1 { // They fill two pages.
			require.NoError(f, paths.Rename(ctx, fmt.Sprint("/", index), fmt.Sprint("/", index+1)))
		}
		require.NoError(f, f.administrator.RotateKey(ctx, volumeName))
		_, err := openVolume(f.T, f.alice).Rekey(ctx, &namespace.RekeyProgress{})
		require.ErrorIs(f, err, errcode.PermissionDenied)

		var progress namespace.RekeyProgress
		_, err = openVolume(f.T, f.administrator).Rekey(ctx, &progress)
		require.NoError(f, err)
		require.EqualValues(f, wire.MaxFileAuditRecords+2, progress.ValueCount.Load(), "each record, and the source of the last rename")
		_, err = openVolume(f.T, f.alice).Rekey(ctx, &progress)
		require.NoError(f, err)
	})
}

func TestFileAuditHasReadBeforeCrashOfServers(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		require.NoError(f, f.openPaths(f.alice).WriteFile(ctx, "/brief", []byte("text"), 0o644))
		_, err := f.openPaths(f.bob).ReadFile(ctx, "/brief")
		require.NoError(f, err)
		f.cluster.CrashAll()
		for _, node := range f.cluster.GetNodes() {
			node.Start()
		}
		records, err := f.openPaths(f.administrator).ReadFileAudit(ctx, vfs.FileAuditFilter{Member: "bob"})
		require.NoError(f, err)
		knownbug.ExpectFailure(f, "audit1", func(t require.TestingT) { require.NotEmpty(t, records) })
	})
}

func TestDamagedNameHidesNoFileAuditRecord(t *testing.T) {
	var damagesNames atomic.Bool
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if change, ok := request.(*wire.ChangeNamespaceRequest); ok && damagesNames.Load() && len(change.GetCreate().GetSealedName()) > 0 {
			change.GetCreate().SealedName[len(change.GetCreate().SealedName)-1]++
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		f := &firm{T: t, cluster: cluster, administrator: cluster.Dial("first", nil)}
		volume := f.openPaths(f.administrator)
		require.NoError(t, volume.MkdirAll(t.Context(), "/damaged", 0o755))
		damagesNames.Store(true)
		require.NoError(t, volume.Mkdir(t.Context(), "/damaged/child", 0o755))
		require.Equal(t, []string{"administrator create", "administrator create /damaged"}, f.readFileAudit(vfs.FileAuditFilter{}, "create"))
		_, err := volume.ReadFileAudit(t.Context(), vfs.FileAuditFilter{Path: "/damaged"})
		require.ErrorContains(t, err, "some paths are unknown")
	})
}

func TestFileAuditHasOneRecordPerHour(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		bob := f.openPaths(f.bob)
		require.NoError(f, f.openPaths(f.alice).WriteFile(f.Context(), "/brief", []byte("text"), 0o644))
		for range 2 {
			f.readPath(bob, "/brief")
			f.readPath(bob, "/brief")
			for _, node := range f.cluster.GetNodes() {
				node.SetClockOffset(time.Hour)
			}
		}
		require.Equal(f, []string{"bob read /brief", "bob read /brief"}, f.readFileAudit(vfs.FileAuditFilter{Member: "bob"}, "read"))
		require.Len(f, f.readFileAudit(vfs.FileAuditFilter{Member: "bob", Since: time.Now().Add(time.Hour + time.Minute)}, "read"), 1)
	})
}

func TestFileAuditHasSnapshotReadsAndLeases(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, alice := f.Context(), f.openPaths(f.alice)
		require.NoError(f, alice.WriteFile(ctx, "/brief", []byte("text"), 0o644))
		require.NoError(f, f.openPaths(f.administrator).CreateSnapshot(ctx, "monday"))
		snapshot, err := f.openPaths(f.bob).OpenSnapshot(ctx, "monday")
		require.NoError(f, err)
		f.readPath(snapshot, "/brief")
		require.Contains(f, f.readFileAudit(vfs.FileAuditFilter{Member: "bob"}, "read"), "bob read /brief monday")

		leasing := openVolume(f.T, f.bob)
		startTime := time.Now()
		leasing.EnableReadLeases(func() time.Duration { return time.Since(startTime) })
		info, err := leasing.Lookup(ctx, format.RootID, "brief")
		require.NoError(f, err)
		for range 10 {
			_, err = readFile(f.T, leasing, info.ID)
			require.NoError(f, err)
			time.Sleep(100 * time.Millisecond)
		}
		require.Equal(f, []string{"bob lease /brief"}, f.readFileAudit(vfs.FileAuditFilter{}, "lease"))
	})
}

// A modified client that knows a write ID needs no metadata server.
func TestFileAuditHasGetWithoutLookup(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		alice := openVolume(f.T, f.alice)
		file := createFile(f.T, alice, "brief", []byte("text"))
		record, err := f.alice.FetchVolume(f.Context(), volumeName)
		require.NoError(f, err)
		for _, id := range []format.FileID{file, {1, 2, 3}} {
			request := &wire.GetRequest{Ranges: []*wire.FragmentRange{{Volume: record.Id, File: id[:], WriteId: make([]byte, format.IDSize), BlockCount: 1}}}
			_, _ = wire.Get.Call(f.Context(), f.bob.Pool(), f.cluster.Storage[0].GetAddress(), request)
		}
		require.Equal(f, []string{"bob read /brief"}, f.readFileAudit(vfs.FileAuditFilter{Member: "bob"}, "read"), "an ID of no file adds no record")
	})
}

func TestFileAuditAttributesQueuedOperationToItsSubmitter(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx := f.Context()
		f.cluster.Net.SetHostFaults("bob", simnet.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 20 * time.Millisecond})
		require.NoError(f, f.openPaths(f.alice).WriteFile(ctx, "/log", nil, 0o644))
		var appenders sync.WaitGroup
		endTime := time.Now().Add(time.Second)
		for _, device := range []*client.Client{f.alice, f.addToGroup("carol"), f.bob} {
			file, err := f.openPaths(device).OpenFile(ctx, "/log", os.O_WRONLY|os.O_APPEND, 0)
			require.NoError(f, err)
			appenders.Go(func() {
				for ; time.Now().Before(endTime); time.Sleep(time.Millisecond) {
					_, err := file.WriteString("record")
					assert.NoError(f, err)
				}
				assert.NoError(f, file.Close())
			})
		}
		appenders.Wait()
		require.Equal(f, []string{"alice change /log", "bob change /log", "carol change /log"}, f.readFileAudit(vfs.FileAuditFilter{}, "change"))
		require.NotEmpty(f, f.readFileAudit(vfs.FileAuditFilter{}, "combine"))
	})
}

func TestFileAuditSurvivesCrashes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithFirm(t, func(f *firm) {
		ctx, alice, bob := f.Context(), f.openPaths(f.alice), f.openPaths(f.bob)
		for _, path := range []string{"/early", "/late", "/removed"} {
			require.NoError(f, alice.WriteFile(ctx, path, []byte("text"), 0o644))
		}
		restartNodes := func(nodes []*simcluster.Node) {
			for _, node := range nodes {
				node.Crash()
			}
			time.Sleep(time.Minute)
			for _, node := range nodes {
				node.Start()
			}
			time.Sleep(30 * time.Second)
		}
		f.readPath(bob, "/early")
		time.Sleep(2 * wire.FileAuditDelay)
		require.NoError(f, bob.Remove(ctx, "/removed"))
		restartNodes(f.cluster.GetNodes())
		f.readPath(bob, "/late")
		restartNodes(f.cluster.Meta) // The storage server keeps its record until the shard returns.
		require.Equal(f, []string{"bob read /early", "bob read /late", "bob remove /removed"}, f.readFileAudit(vfs.FileAuditFilter{Member: "bob"}, "read", "remove"))
	})
}

func TestFileAuditKeepsEveryNameOfFile(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, alice := f.Context(), f.openPaths(f.alice)
		require.NoError(f, alice.WriteFile(ctx, "/new.tmp", []byte("text"), 0o644))
		require.NoError(f, alice.Rename(ctx, "/new.tmp", "/brief"))
		f.readPath(f.openPaths(f.bob), "/brief")
		require.NoError(f, alice.Rename(ctx, "/brief", "/old.tmp"))
		require.NoError(f, alice.Link(ctx, "/old.tmp", "/link"))
		require.NoError(f, alice.Remove(ctx, "/link"))
		require.NoError(f, alice.Remove(ctx, "/old.tmp"))
		require.Equal(f, []string{"alice remove /link", "alice remove /old.tmp", "alice rename /brief /old.tmp", "alice rename /new.tmp /old.tmp", "bob read /old.tmp"},
			f.readFileAudit(vfs.FileAuditFilter{Path: "/brief"}, "read", "rename", "remove"))
	})
}

func TestFileAuditHasReadAfterEachPrefetch(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, alice, bob := f.Context(), f.openPaths(f.alice), f.openPaths(f.bob)
		time.Sleep(10 * time.Second) // The storage servers report their feature level.
		start := time.Now()
		bob.Inodes().EnableReadLeases(func() time.Duration { return time.Since(start) })
		require.NoError(f, alice.WriteFile(ctx, "/brief", make([]byte, 2*format.BlockSize), 0o644))
		file, err := alice.OpenFile(ctx, "/brief", os.O_WRONLY, 0)
		require.NoError(f, err)
		defer file.Close()
		for hour := range 2 {
			for _, node := range f.cluster.GetNodes() {
				node.SetClockOffset(time.Duration(hour) * time.Hour)
			}
			_, err := file.WriteAt([]byte("new"), 0)
			require.NoError(f, err)
			time.Sleep(10 * time.Second) // A file that has just changed gets no lease.
			info, err := bob.Stat(ctx, "/brief")
			require.NoError(f, err)
			attributes := info.Sys().(*vfs.Attributes)
			require.NoError(f, bob.Inodes().Prefetch(ctx, attributes.ID, attributes.BlockCount))
			time.Sleep(time.Second)
			_, err = bob.Inodes().ReadAt(ctx, attributes.ID, make([]byte, 1), 0)
			require.NoError(f, err)
			time.Sleep(time.Second)
		}
		require.Equal(f, []string{"bob read /brief", "bob read /brief"}, f.readFileAudit(vfs.FileAuditFilter{Member: "bob"}, "read"))
	})
}

func TestFileAuditTellsPrefetchesFromReads(t *testing.T) {
	runWithFirm(t, func(f *firm) {
		ctx, alice, bob := f.Context(), f.openPaths(f.alice), f.openPaths(f.bob)
		time.Sleep(10 * time.Second) // The storage servers report their feature level.
		start := time.Now()
		bob.Inodes().EnableReadLeases(func() time.Duration { return time.Since(start) })
		for _, path := range []string{"/opened", "/unopened"} {
			require.NoError(f, alice.WriteFile(ctx, path, make([]byte, 2*format.BlockSize), 0o644))
			info, err := bob.Stat(ctx, path)
			require.NoError(f, err)
			attributes := info.Sys().(*vfs.Attributes)
			require.NoError(f, bob.Inodes().Prefetch(ctx, attributes.ID, attributes.BlockCount))
		}
		time.Sleep(time.Second)
		info, err := bob.Stat(ctx, "/opened")
		require.NoError(f, err)
		_, err = bob.Inodes().ReadAt(ctx, info.Sys().(*vfs.Attributes).ID, make([]byte, 1), 0)
		require.NoError(f, err)
		require.Equal(f, []string{"bob prefetch /opened", "bob prefetch /unopened", "bob read /opened"}, f.readFileAudit(vfs.FileAuditFilter{Member: "bob"}, "read", "prefetch"))
	})
}
