package drive

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

const testClusterID = 7

var (
	testGroups    = []uint32{0, 1, 2, 3}
	testOperation = fragment.Operation{Session: 1, Sequence: 2}
)

func newOptions(fileSystem vfs.FS, directories ...string) Options {
	return Options{ServerName: "s0", Directories: directories, OnChange: func(...uint32) {}, Timeout: 5 * time.Second,
		Store: fragment.Options{FS: fileSystem, Logger: slog.New(slog.DiscardHandler), SegmentSize: 64 << 10, CacheBytes: 1 << 20}}
}

func openSet(t *testing.T, options Options, clusterID uint64) *Set {
	s, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, s.JoinCluster(clusterID))
	s.SetGroups(testGroups)
	return s
}

func newRange(id, firstBlock, blockCount int) fragment.Range {
	return fragment.Range{Group: uint32(id % len(testGroups)), Volume: 1, WriteID: format.WriteID{byte(id)}, FirstBlock: uint64(firstBlock), BlockCount: uint32(blockCount)}
}

func generateBlocks(r fragment.Range) (sealedBlocks []byte) {
	for index := range uint64(r.BlockCount) {
		sealedBlocks = append(sealedBlocks, bytes.Repeat([]byte{r.WriteID[0], byte(r.FirstBlock + index)}, format.SealedBlockSize/2)...)
	}
	return sealedBlocks
}

func mustPut(t *testing.T, s *Set, r fragment.Range) {
	result := make(chan error, 1)
	s.Put(r, testOperation, generateBlocks(r), false, func(err error) { result <- err })
	require.NoError(t, <-result)
}

func requireReadable(t *testing.T, s *Set, r fragment.Range) {
	actual := make([]byte, r.BlockCount*format.SealedBlockSize)
	require.NoError(t, s.Read(r, actual))
	require.True(t, bytes.Equal(generateBlocks(r), actual))
}

func (s *Set) setPrimary(group uint32, driveIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateLayout(map[uint32]*fragment.Store{group: s.drives[driveIndex].store})
}

func TestSetMatchesModelWhileGroupsMove(t *testing.T) {
	s := openSet(t, newOptions(vfs.NewMem(), "/a", "/b", "/c"), testClusterID)
	var mover sync.WaitGroup
	done := make(chan struct{})
	stopMoves := sync.OnceFunc(func() { close(done); mover.Wait() })
	defer func() { stopMoves(); require.NoError(t, s.Close()) }()
	balance := func() error {
		_, err := s.Balance(t.Context(), func(int) error { return nil })
		return err
	}
	mover.Go(func() {
		for random := rand.New(rand.NewPCG(1, 0)); ; {
			select {
			case <-done:
				return
			case <-time.After(100 * time.Microsecond):
			}
			if s.setPrimary(random.Uint32N(4), random.IntN(3)); random.IntN(3) == 0 {
				assert.NoError(t, balance())
			}
		}
	})
	var live [24]fragment.Bitmap
	random := rand.New(rand.NewPCG(2, 0))
	for range 10_000 {
		id := random.IntN(len(live))
		r := newRange(id, random.IntN(4), 1+random.IntN(3))
		change := fragment.Change{Kind: fragment.Delete, Key: r.Key(), Blocks: r.Blocks()}
		switch random.IntN(4) {
		case 0:
			mustPut(t, s, r)
			live[id] = live[id].Or(r.Blocks())
		case 1:
			_, err := s.Apply([]fragment.Change{change})
			require.NoError(t, err)
			live[id] = live[id].AndNot(r.Blocks())
		}
		info, err := s.GetInfo(r.Key())
		require.NoError(t, err)
		require.Equal(t, live[id], info.Live)
		for run := range r.Key().Ranges(live[id]) {
			requireReadable(t, s, run)
			require.Equal(t, testOperation, info.Operation)
		}
	}
	stopMoves()
	require.NoError(t, balance())
	var expectedBytes int64
	for _, blocks := range live {
		expectedBytes += int64(blocks.Count()) * format.SealedBlockSize
	}
	require.Equal(t, expectedBytes, s.GetStats().LiveBytes)
}

func TestGroupOnTwoDrivesIsListedAndConfirmedAsOne(t *testing.T) {
	s := openSet(t, newOptions(vfs.NewMem(), "/a", "/b"), testClusterID)
	defer s.Close()
	mustPut(t, s, newRange(4, 0, 1))
	mustPut(t, s, newRange(8, 0, 1))
	s.setPrimary(0, 1)
	mustPut(t, s, newRange(0, 0, 1))
	mustPut(t, s, newRange(4, 1, 1))

	whole := newRange(4, 0, 2)
	page, err := s.ListGroup(0, nil, 2)
	require.NoError(t, err)
	require.Len(t, page, 2)
	require.Equal(t, []any{newRange(0, 0, 1).Key(), whole.Key(), whole.Blocks()}, []any{page[0].Key, page[1].Key, page[1].Live})
	page, err = s.ListGroup(0, &page[1].Key, 2)
	require.NoError(t, err)
	require.Len(t, page, 1)

	missing, err := s.Apply([]fragment.Change{{Kind: fragment.Confirm, Key: whole.Key(), Blocks: fragment.NewBitmap(0, 3)}})
	require.NoError(t, err)
	require.Equal(t, []fragment.Change{{Kind: fragment.Confirm, Key: whole.Key(), Blocks: fragment.NewBitmap(2, 1)}}, missing)
}

func TestForeignDrivesAreNotUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		otherServer := newOptions(disk, "/other-server")
		otherServer.ServerName = "s1"
		require.NoError(t, openSet(t, otherServer, testClusterID).Close())
		require.NoError(t, openSet(t, newOptions(disk, "/other-cluster"), testClusterID+1).Close())

		s := openSet(t, newOptions(disk, "/a", "/b", "/other-server"), testClusterID)
		require.ErrorContains(t, s.ListDrives()[2].Err, `belongs to server "s1"`)
		require.NoError(t, disk.RemoveAll("/b"))
		for range 2 {
			s.CheckDrive(1)
			synctest.Wait()
		}
		require.Equal(t, []string{"/a"}, s.ListDirectories(), "the directory of a removed drive was created")
		require.NoError(t, disk.Rename("/other-cluster", "/b"))
		s.CheckDrive(1)
		require.ErrorContains(t, s.ListDrives()[1].Err, "cluster ID is 8")
		require.NoError(t, s.Close())

		_, err := Open(newOptions(disk, "/a", "/b"))
		require.ErrorIs(t, err, errcode.InvalidArgument)
	})
}

func TestOnlyLastDriveFailsSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var changedGroups []uint32
		options := newOptions(vfs.NewMem(), "/a", "/b")
		options.OnChange = func(groups ...uint32) { changedGroups = groups }
		s := openSet(t, options, testClusterID)
		stores := listStores(s.copyDrives())
		stores[0].Fail(syscall.EIO)
		synctest.Wait()
		require.ElementsMatch(t, []uint32{0, 2}, changedGroups)
		require.Empty(t, s.Failed())

		mustPut(t, s, newRange(0, 0, 1))
		stores[1].Fail(syscall.EIO)
		require.ErrorIs(t, <-s.Failed(), syscall.EIO)
		require.ErrorIs(t, s.Read(newRange(0, 0, 1), make([]byte, format.SealedBlockSize)), errcode.Unavailable)
		require.Error(t, s.Close())
	})
}

func TestBlockWithoutGoodCopyDoesNotStopBalancing(t *testing.T) {
	s := openSet(t, newOptions(vfs.NewMem(), "/a", "/b"), testClusterID)
	defer s.Close()
	for _, group := range testGroups {
		s.setPrimary(group, 0)
	}
	damaged := newRange(0, 0, 1)
	mustPut(t, s, damaged)
	require.NoError(t, s.MarkDamaged(damaged))
	for range testGroups {
		_, err := s.Balance(t.Context(), func(int) error { return nil })
		require.NoError(t, err)
	}
	require.Equal(t, len(testGroups)/2, s.layout.Load().countGroups()[s.drives[1].store])
}
