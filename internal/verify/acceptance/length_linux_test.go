package acceptance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/mount"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// blockRequests counts, by file, the requests that name its blocks. A mount needs the real clock, so it leaves out
// what depends on timing: operation IDs, and the number of copies of a put, a get or a lookup for the map cache.
type blockRequests struct {
	mutex  sync.Mutex
	counts map[format.FileID]map[string]int
}

func (r *blockRequests) observeRequest(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
	if caller.Role != rpc.RoleClient {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addRequest := func(file []byte, message proto.Message, isCounted bool) {
		if counts, text := r.counts[format.FileID(file)], describeMessage(message.ProtoReflect()); counts != nil && (isCounted || counts[text] == 0) {
			counts[text]++
		}
	}
	switch request := request.(type) {
	case *wire.LookupRequest:
		addRequest(request.File, request, !request.AllowStale)
	case *wire.CommitRequest:
		commit := proto.CloneOf(request)
		commit.Operation = nil
		addRequest(request.File, commit, true)
	case *wire.PutRequest:
		addRequest(request.Range.File, request.Range, false)
	case *wire.GetRequest:
		addRequest(request.Ranges[0].File, request, false)
	}
}

// recordFile returns the requests about file that call causes, also in the background.
func (r *blockRequests) recordFile(file format.FileID, call func()) map[string]int {
	r.mutex.Lock()
	r.counts[file] = map[string]int{}
	r.mutex.Unlock()
	call()
	time.Sleep(time.Second)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.counts[file])
}

// The mount runs in the test's process, where a page fault on one of its files could deadlock. So no call maps a file.
var mountCalls = map[string]func(descriptor int, length int64) (int, error){
	"overwrite": func(descriptor int, length int64) (int, error) {
		return unix.Pwrite(descriptor, make([]byte, length), 0)
	},
	"exact read": func(descriptor int, length int64) (int, error) {
		return unix.Pread(descriptor, make([]byte, length), 0)
	},
	"read at the end": func(descriptor int, length int64) (int, error) {
		return unix.Pread(descriptor, make([]byte, 1000), length)
	},
	"truncate": func(descriptor int, length int64) (int, error) {
		return 0, unix.Ftruncate(descriptor, length-format.BlockSize)
	},
	"write at the end": func(descriptor int, length int64) (int, error) {
		return unix.Pwrite(descriptor, make([]byte, format.BlockSize), length)
	},
	"append": func(descriptor int, _ int64) (int, error) {
		if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_APPEND); err != nil {
			return 0, err
		}
		return unix.Write(descriptor, make([]byte, format.BlockSize))
	},
	"punch": func(descriptor int, length int64) (int, error) {
		return 0, unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, length)
	},
	"read blocks until none": func(descriptor int, _ int64) (int, error) { return readUntilBelow(descriptor, format.BlockSize, 1) },
	"read blocks until a short one": func(descriptor int, _ int64) (int, error) {
		return readUntilBelow(descriptor, format.BlockSize, format.BlockSize)
	},
	"read the length until none": func(descriptor int, length int64) (int, error) { return readUntilBelow(descriptor, length, 1) },
	"read 1 MiB until none":      func(descriptor int, _ int64) (int, error) { return readUntilBelow(descriptor, 1<<20, 1) },
}

func readUntilBelow(descriptor int, bufferSize int64, minByteCount int) (int, error) {
	for buffer := make([]byte, bufferSize); ; {
		if byteCount, err := unix.Read(descriptor, buffer); err != nil || byteCount < minByteCount {
			return byteCount, err
		}
	}
}

func TestMountRequestsHideLengthWithinEdgeBlock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("FUSE is not available: %v", err)
	}
	for _, isWriteBack := range []bool{false, true} {
		t.Run(fmt.Sprint("write-back=", isWriteBack), func(t *testing.T) {
			t.Parallel()
			requests := &blockRequests{counts: map[format.FileID]map[string]int{}}
			cluster := simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Observe: requests.observeRequest})
			creator, directory := cluster.OpenVolume("creator"), t.TempDir()
			volume, err := cluster.Dial("mount", func(config *client.Config) { config.CacheBytes = 256 << 20 }).OpenVolume(t.Context(), simcluster.VolumeName)
			require.NoError(t, err)
			server, err := mount.Mount(t.Context(), vfs.NewInodes(volume), directory, mount.Options{VolumeName: simcluster.VolumeName, WriteBack: isWriteBack})
			require.NoError(t, err)
			ctx, unmount := context.WithCancel(t.Context())
			var serving, comparing sync.WaitGroup
			serving.Go(func() { assert.NoError(t, server.Serve(ctx)) })
			defer serving.Wait()
			defer unmount()

			var callMutex sync.Mutex // Each blocked call holds a thread that the mount may need.
			traceCall := func(name string, length int64) map[string]int {
				fileName := fmt.Sprint(name, length)
				info, err := creator.Create(ctx, format.RootID, fileName, namespace.NewInode{Mode: 0o666, Data: make([]byte, length)})
				assert.NoError(t, err)
				time.Sleep(time.Second) // The third copy of the creator's put arrives.
				return requests.recordFile(info.ID, func() {
					callMutex.Lock()
					defer callMutex.Unlock()
					descriptor, err := unix.Open(filepath.Join(directory, fileName), unix.O_RDWR|unix.O_CLOEXEC, 0)
					assert.NoError(t, err)
					_, err = mountCalls[name](descriptor, length)
					assert.NoError(t, errors.Join(err, unix.Close(descriptor)), name)
				})
			}
			for name := range mountCalls {
				edges := []int64{2, 32}
				if name == "read 1 MiB until none" { // The second is long enough for read-ahead.
					edges = append(edges, format.FragmentBlocks, 4*format.FragmentBlocks)
				}
				for _, edge := range edges {
					comparing.Go(func() {
						expected := traceCall(name, edge*format.BlockSize)
						assert.NotEmpty(t, expected, name)
						for _, remainder := range []int64{1, format.BlockSize - 1} {
							assert.Equal(t, expected, traceCall(name, edge*format.BlockSize+remainder), "%s: edge block %d with %d bytes", name, edge, remainder)
						}
					})
				}
			}
			comparing.Wait()
		})
	}
}
