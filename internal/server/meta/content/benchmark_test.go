package content

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// newDiskFixture has the default options, and a shard of a large cluster.
func newDiskFixture(b *testing.B) *fixture {
	f := openFixture(b, vfs.Default, b.TempDir(), kv.Options{})
	f.PlacementGroupCount = 4096
	return f
}

// createFragmentedFile creates a file of equal extents, with an edge block after them.
func (f *fixture) createFragmentedFile(extentCount, extentBlocks uint64) FileKey {
	key := f.createFile(1)
	f.commit(f.newTruncate(key, extentCount*extentBlocks+1))
	for first, count := range format.SplitRange(0, extentCount, MaxCommitEntries) {
		request := f.newWrite(key, 0, 1)
		request.Extents = nil
		for i := first; i < first+count; i++ {
			request.Extents = append(request.Extents, f.newExtent(i*extentBlocks, (i+1)*extentBlocks))
		}
		f.commit(request)
	}
	return key
}

// BenchmarkCommit overwrites random blocks of a file in which every block is an extent, in entries
// of 32 commits. The smaller file's map fits in the write buffer, and the larger one's exceeds the cache.
func BenchmarkCommit(b *testing.B) {
	for _, blockCount := range []uint64{1 << 16, 1 << 24} {
		b.Run(fmt.Sprint("blocks=", blockCount), func(b *testing.B) {
			f := newDiskFixture(b)
			key := f.createFragmentedFile(blockCount, 1)
			request := f.newWrite(key, 0, 1)
			b.ReportAllocs()
			b.ResetTimer()
			for _, count := range format.SplitRange(0, uint64(b.N), 32) {
				f.update(func(batch *Batch) {
					for range count {
						request.Operation.Sequence++
						request.Extents[0].FirstBlock = rand.Uint64N(blockCount)
						if response, err := batch.Commit(request); response.GetStatus() != wire.CommitResponse_COMMITTED {
							b.Fatalf("commit: response %v, error %v", response, err)
						}
					}
				})
			}
			if err := f.db.Persist(); err != nil {
				b.Fatal(err)
			}
		})
	}
}

// BenchmarkTruncate truncates a file to one block, once, and then sweeps it. The largest file has
// 10 million extents and 1 TiB. Run it with -benchtime=1x.
func BenchmarkTruncate(b *testing.B) {
	for _, extentCount := range []uint64{10, 10_000, 10_000_000} {
		b.Run(fmt.Sprint("extents=", extentCount), func(b *testing.B) {
			f := newDiskFixture(b)
			for b.Loop() {
				b.StopTimer()
				key := f.createFragmentedFile(extentCount, 27)
				request := f.newTruncate(key, 1)
				if err := f.db.Persist(); err != nil {
					b.Fatal(err)
				}
				b.StartTimer()
				f.commit(request)
				b.StopTimer()
				start := time.Now()
				b.ReportMetric(float64(f.finishSweeps()), "sweep-steps")
				b.ReportMetric(time.Since(start).Seconds(), "sweep-s")
				if count := view(f, GetReferencedBlocks); count != 1 {
					b.Fatalf("%d blocks are referenced after the sweep, expected 1", count)
				}
				f.deleteFile(key)
				b.StartTimer()
			}
		})
	}
}

// BenchmarkLargestCommit overwrites format.MaxWriteSize bytes. Its time is a stall of the shard.
func BenchmarkLargestCommit(b *testing.B) {
	f := newDiskFixture(b)
	for b.Loop() {
		b.StopTimer()
		request := f.newEdgeWrite(f.createFile(MaxCommitBlocks), 0, MaxCommitBlocks)
		if err := f.db.Persist(); err != nil {
			b.Fatal(err)
		}
		b.StartTimer()
		f.commit(request)
	}
}

// BenchmarkLargeFiles writes 512 GiB in the largest extents, and then overwrites uniformly chosen blocks, nearly
// all of which are the first in their page. Run it with -benchtime=50000x.
func BenchmarkLargeFiles(b *testing.B) {
	const fileCount, fileGiB = 256, format.MaxWriteSize >> 30
	for _, hasStripeRecords := range []bool{false, true} {
		b.Run(fmt.Sprint("stripe-records=", hasStripeRecords), func(b *testing.B) {
			f := newDiskFixture(b)
			if hasStripeRecords {
				f.update((*Batch).EnableStripeRecords)
			}
			keys, start := make([]FileKey, fileCount), time.Now()
			for i := range keys {
				keys[i] = f.createFile(MaxCommitBlocks)
			}
			require.NoError(b, f.db.Persist())
			loadDuration := time.Since(start)
			diskBytes, err := f.store.EstimateDiskUsage()
			require.NoError(b, err)
			for b.Loop() {
				block := rand.Uint64N(MaxCommitBlocks - 1)
				f.commit(f.newWrite(keys[rand.N(fileCount)], block, block+1))
			}
			b.ReportMetric(float64(diskBytes)/fileCount/fileGiB, "disk-B/GiB")
			b.ReportMetric(float64(loadDuration.Microseconds())/fileCount/fileGiB, "load-µs/GiB")
		})
	}
}

// BenchmarkSpreadCommits applies about 10,000 commits a second of 9,000 sessions to 20,000 files, so that
// most keys are new to the write buffer. Its result is apply-ns/op, which leaves out the pauses.
func BenchmarkSpreadCommits(b *testing.B) {
	const sessionCount, fileCount, blockCount, entryCommits = 9000, 20_000, 4 * pageBlocks, 12
	f := newDiskFixture(b)
	keys := make([]FileKey, fileCount)
	for i := range keys {
		keys[i] = f.createFile(blockCount + 1)
	}
	var applyTime time.Duration
	b.ResetTimer()
	for _, count := range format.SplitRange(0, uint64(b.N), entryCommits) {
		time.Sleep(time.Millisecond)
		requests := make([]*wire.CommitRequest, count)
		for i := range requests {
			block := rand.Uint64N(blockCount)
			requests[i] = f.newWrite(keys[rand.N(fileCount)], block, block+1)
			requests[i].Operation.Session = 1 + rand.Uint64N(sessionCount)
		}
		start := time.Now()
		f.update(func(batch *Batch) {
			for _, request := range requests {
				if response, err := batch.Commit(request); response.GetStatus() != wire.CommitResponse_COMMITTED {
					b.Fatalf("commit: response %v, error %v", response, err)
				}
			}
		})
		applyTime += time.Since(start)
	}
	b.ReportMetric(float64(applyTime)/float64(b.N), "apply-ns/op")
}

// BenchmarkSnapshots overwrites each block of a stripe after each snapshot, which retains the most extents that a
// stripe can have. Run it with -benchtime=1x.
func BenchmarkSnapshots(b *testing.B) {
	const roundCount, blockCount = 100, format.StripeBlocks
	for _, snapshotCount := range []uint64{0, roundCount} {
		b.Run(fmt.Sprint("snapshots=", snapshotCount), func(b *testing.B) {
			f := newDiskFixture(b)
			key := f.createFragmentedFile(blockCount, 1)
			fastest := map[string]time.Duration{}
			measure := func(name string, run func()) {
				start := time.Now()
				run()
				fastest[name] = min(cmp.Or(fastest[name], time.Hour), time.Since(start))
			}
			for id := uint64(1); id <= roundCount; id++ {
				if id <= snapshotCount {
					f.stepSnapshot(key, wire.SnapshotStep_FREEZE, id)
					f.stepSnapshot(key, wire.SnapshotStep_CUT, id)
				}
				measure("1024-commits", func() {
					for block := range uint64(blockCount) {
						f.commit(f.newWrite(key, block, block+1))
					}
				})
			}
			if err := f.db.Persist(); err != nil {
				b.Fatal(err)
			}
			request := newLookup(key, nil, 0, blockCount)
			for range 20 {
				for name, id := range map[string]uint64{"live": 0, "oldest": min(1, snapshotCount), "newest": snapshotCount} {
					request.Snapshot = id
					measure(name+"-lookup", func() { mustQuery(f, f.Lookup, request) })
				}
			}
			for id := uint64(1); id <= snapshotCount/10; id++ {
				measure("drop", func() {
					f.stepSnapshot(key, wire.SnapshotStep_DROP, id)
					b.ReportMetric(float64(f.finishSweeps()), "sweep-steps")
				})
			}
			for name, duration := range fastest {
				b.ReportMetric(float64(duration.Microseconds()), name+"-us")
			}
		})
	}
}
