package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// requestSize is the largest request of the kernel, unless fs.fuse.max_pages_limit is raised.
const requestSize = 1 << 20

func TestWriteChangesOnlyItsRange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed, flags := range [][]string{{"--leases=on"}, {"--leases=off"}, {"--leases=on", "--write-back"}, {"--leases=off", "--write-back"}} {
		t.Run(strings.Join(flags, ","), func(t *testing.T) {
			t.Parallel()
			runWithAndWithoutTracing(t, flags, map[string]func(*fixture){
				"RandomCalls":               func(f *fixture) { testRandomCallsMatchLocalFile(f, uint64(seed)) },
				"ZerosAcrossTheEnd":         testZerosAcrossTheEnd,
				"LargeAppendsAfterTruncate": testLargeAppendsAfterTruncate,
			})
		})
	}
}

// writeMethod makes one call on a descriptor, and returns its count.
type writeMethod struct {
	name      string
	openFlags int
	call      func(descriptor int, buffers [][]byte, offset int64) (int, error)
}

func withSeek(call func(descriptor int, buffers [][]byte) (int, error)) func(int, [][]byte, int64) (int, error) {
	return func(descriptor int, buffers [][]byte, offset int64) (int, error) {
		if _, err := unix.Seek(descriptor, offset, io.SeekStart); err != nil {
			return 0, err
		}
		return call(descriptor, buffers)
	}
}

var writeMethods = []writeMethod{
	{"pwrite", 0, func(descriptor int, buffers [][]byte, offset int64) (int, error) {
		return unix.Pwrite(descriptor, slices.Concat(buffers...), offset)
	}},
	{"write", 0, withSeek(func(descriptor int, buffers [][]byte) (int, error) {
		return unix.Write(descriptor, slices.Concat(buffers...))
	})},
	{"pwritev", 0, unix.Pwritev},
	{"writev", 0, withSeek(unix.Writev)},
	{"pwritev with O_DSYNC", unix.O_DSYNC, unix.Pwritev},
	{"pwritev2 at the descriptor's offset", 0, withSeek(func(descriptor int, buffers [][]byte) (int, error) {
		return unix.Pwritev2(descriptor, buffers, -1, 0)
	})},
	{"pwritev with O_APPEND", unix.O_APPEND, unix.Pwritev},
	{"pwritev2 with RWF_APPEND", 0, func(descriptor int, buffers [][]byte, offset int64) (int, error) {
		return unix.Pwritev2(descriptor, buffers, offset, unix.RWF_APPEND)
	}},
}

// drawPosition returns an offset or size that is at or near a multiple of half a request, for requests of unitSize.
func drawPosition(random *rand.Rand, unitSize int) int {
	return max(0, random.IntN(6)*unitSize/2+[]int{0, 0, 0, -1, 1, -unitSize / 256}[random.IntN(6)])
}

// drawData returns zeros, one repeated byte, a repeated page or random bytes.
func drawData(random *rand.Rand, size int) []byte {
	period := make([]byte, []int{1, 1, 4096, size}[random.IntN(4)])
	if random.IntN(4) > 0 {
		_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(period)
	}
	return bytes.Repeat(period, size/len(period)+1)[:size]
}

// testRandomCallsMatchLocalFile repeats on a local file whatever each call on mount A reports. Mount B changes the file
// between the calls, so that the size that A's kernel has is often stale.
func testRandomCallsMatchLocalFile(f *fixture, seed uint64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	random := rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(f.directory))))) // Each kind of mount gets other calls.
	// The kernel splits a call into requests of 256 pages, and each buffer of one byte takes a page.
	for _, workload := range []struct{ unitSize, bufferSize, stepCount int }{{requestSize, 3 * requestSize, 10}, {256, 1, 60}} {
		name := fmt.Sprint("file", workload.unitSize)
		a, b := f.openOnBothMounts(name)
		local := f.openFile(filepath.Join(f.TempDir(), name), os.O_RDWR|os.O_CREATE)
		files := map[int][2]*os.File{}
		for _, flags := range []int{0, unix.O_DSYNC, unix.O_APPEND} {
			files[flags] = [2]*os.File{f.openFile(a.Name(), os.O_WRONLY|flags), f.openFile(local.Name(), os.O_WRONLY|flags&unix.O_APPEND)}
		}
		for step := range workload.stepCount {
			switch position := int64(drawPosition(random, workload.unitSize)); random.IntN(5) {
			case 0, 1:
				require.NoError(f, errors.Join(a.Truncate(position), a.Sync(), local.Truncate(position)))
			case 2:
				require.NoError(f, errors.Join(b.Truncate(position), local.Truncate(position)))
			case 3:
				f.writeAt(b, "record", 2*position)
				f.writeAt(local, "record", 2*position)
			}
			method, offset := writeMethods[random.IntN(len(writeMethods))], int64(drawPosition(random, workload.unitSize))
			data := drawData(random, max(1, drawPosition(random, workload.unitSize)))
			description := fmt.Sprintf("seed %d, %s, step %d: %s of %d bytes at %d", seed, name, step, method.name, len(data), offset)
			byteCount, err := method.call(int(files[method.openFlags][0].Fd()), slices.Collect(slices.Chunk(data, workload.bufferSize)), offset)
			if f.isUntraceable && method.openFlags == unix.O_APPEND && len(data) > maxUntracedAppendSize {
				require.ErrorIs(f, err, unix.EMSGSIZE, description)
			} else if f.isApplied(files[method.openFlags][0], err) {
				require.Equal(f, len(data), byteCount, description)
				_, err = method.call(int(files[method.openFlags][1].Fd()), [][]byte{data}, offset)
				require.NoError(f, err)
			}
			require.NoError(f, a.Sync(), description)
			expected, actual := readFile(f.T, local.Name()), readFile(f.T, b.Name())
			require.True(f, expected == actual, "%s: the file has %d bytes that differ from the %d expected", description, len(actual), len(expected))
		}
	}
}

// Only the third request of the call starts at the size that A's kernel has.
func testZerosAcrossTheEnd(f *fixture) {
	f.writeFile(f.onB("file"), repeatByte('a', 3*requestSize/2))
	a, b := f.openOnBothMounts("file")
	f.writeAt(b, "record", 4*requestSize)
	f.runAfterForeignChange(a, func() error { return writeWithFlags(a, repeatByte(0, 4*requestSize), 0, 0) })
	require.NoError(f, a.Sync())
	f.requireContents("file", repeatByte(0, 4*requestSize)+"record")
}

// The second append starts where a later part of the first would.
func testLargeAppendsAfterTruncate(f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, b := f.openOnBothMounts("file")
	require.NoError(f, errors.Join(writeWithFlags(a, repeatByte('a', 1000), 0, unix.RWF_APPEND), a.Sync(), b.Truncate(0)))
	f.runAfterForeignChange(a, func() error { return writeWithFlags(a, repeatByte('b', 1000), 0, unix.RWF_APPEND) })
	require.NoError(f, a.Sync())
	f.requireContents("file", repeatByte('b', 1000))
}

func TestAppendsAreExactAfterShortWrite(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runWithAndWithoutTracing(t, nil, map[string]func(*fixture){
		"O_APPEND":   func(f *fixture) { testAppendAfterShortWrite(f, os.O_APPEND, 0) },
		"RWF_APPEND": func(f *fixture) { testAppendAfterShortWrite(f, 0, unix.RWF_APPEND) },
	})
}

func testAppendAfterShortWrite(f *fixture, openFlags, writeFlags int) {
	a, b := f.openOnBothMounts("file")
	log := f.openFile(a.Name(), os.O_WRONLY|openFlags)
	pager := startMount(f.T, f.cluster)
	for range 5 {
		require.NoError(f, errors.Join(a.Truncate(0), reopenFile(a)))
		_, finish := f.startBlockedCall(pager, 'w', func(buffer []byte) (int, error) { return unix.Pwrite(int(a.Fd()), buffer, 0) })
		if f.isUntraceable {
			waitUntil(f.T, "the first part is committed", func() bool { return f.getSize(b) > 0 })
		}
		require.NoError(f, b.Truncate(0))
		byteCount, err := finish()
		require.NoError(f, err)
		require.Equal(f, f.isUntraceable, byteCount < getSplitCallSize(), "whether byteCount %d is short", byteCount)
		require.NoError(f, b.Truncate(0))
		f.runAfterForeignChange(log, func() error { return writeWithFlags(log, "record", 0, writeFlags) })
		require.Equal(f, "record", readFile(f.T, b.Name()))
	}
}

// A mount without a free descriptor cannot trace the first request of a call, and has one again for the second.
func TestCallThatIsTracedFromItsSecondRequest(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	cluster := startCluster(t)
	mounted := startMount(t, cluster)
	root := &fixture{T: t, cluster: cluster, rootA: mounted.path, rootB: startMount(t, cluster).path}
	for _, method := range writeMethods {
		root.runCase(method.name, func(f *fixture) {
			f.writeFile(f.onA("file"), "a")
			descriptor := int(f.openFile(f.onA("file"), os.O_WRONLY|method.openFlags).Fd())
			var limit unix.Rlimit
			require.NoError(f, unix.Prlimit(mounted.command.Process.Pid, unix.RLIMIT_NOFILE, nil, &limit))
			resume := f.pauseNodes(cluster.MetaNodes())
			require.NoError(f, unix.Prlimit(mounted.command.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}, nil))
			buffers := [][]byte{bytes.Repeat([]byte{'b'}, 3*requestSize)}
			if method.openFlags == unix.O_APPEND { // A first request of over maxUntracedAppendSize would be refused.
				buffers = slices.Repeat([][]byte{[]byte("bbb")}, 3*256)
			}
			var byteCount int
			var call errgroup.Group
			call.Go(func() (err error) {
				byteCount, err = method.call(descriptor, buffers, 1)
				return err
			})
			time.Sleep(100 * time.Millisecond) // If the request is later, the whole call is traced.
			require.NoError(f, unix.Prlimit(mounted.command.Process.Pid, unix.RLIMIT_NOFILE, &limit, nil))
			resume()
			require.NoError(f, call.Wait())
			f.requireContents("file", "a"+repeatByte('b', byteCount))
		})
	}
}
