package content

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// Readers at random cursors cause hits, misses, evictions and resets, between trims.
func TestFeedCacheMatchesStoredFeed(t *testing.T) {
	for _, capacity := range []int{0, 10, 200, 1 << 16} {
		f, random := newFixture(t), rand.New(rand.NewPCG(uint64(capacity), 0))
		f.PlacementGroupCount = 7
		cache, cursors := f.NewFeedCache(capacity), make([]uint64, 6)
		for step := range 1000 {
			recordCount := random.IntN(3)
			if step == 500 {
				recordCount = 2 * maxReadRecords
			}
			for range recordCount {
				f.update(func(batch *Batch) {
					for range 1 + random.IntN(5) {
						batch.addChange(wire.Change_ADDED, FileKey{Volume: 9, File: f.newID()}, extent{end: 1})
					}
				})
			}
			if command := view(f, func(reader kv.Reader) *wire.TrimFeedCommand {
				return PlanTrim(reader, cursors[3], math.MaxUint64)
			}); command != nil && random.IntN(20) == 0 {
				mustApply(f, (*Batch).TrimFeed, command)
			}
			cursor, totals := &cursors[min(random.IntN(6), random.IntN(6))], view(f, loadSummary)
			if step%100 == 0 {
				*cursor = max(totals.newestSequence, 1) - 1
			}
			groups := []uint32{random.Uint32N(7), random.Uint32N(7), random.Uint32N(7)}
			response, err := cache.ReadChanges(f.store.View, &wire.ReadChangesRequest{Cursor: *cursor, Groups: groups})
			require.NoError(t, err)
			require.Equal(t, *cursor < totals.trimmedSequence, response.Trimmed)
			require.Equal(t, response.Cursor < totals.newestSequence, response.More)
			require.GreaterOrEqual(t, response.Cursor, min(*cursor+1, totals.newestSequence))
			require.LessOrEqual(t, len(cache.changes), capacity)
			expected := view(f, func(reader kv.Reader) (changes []*wire.Change) {
				scanFeed(reader, *cursor, response.Cursor, func(_ uint64, record []byte) bool {
					visitChanges(record, func(c change) {
						if !response.Trimmed && slices.Contains(groups, f.getChangeGroup(c)) {
							changes = append(changes, &wire.Change{Kind: c.kind, Range: c.makeRange()})
						}
					})
					return true
				})
				return changes
			})
			require.Equal(t, expected, response.Changes, "capacity %d, step %d", capacity, step)
			*cursor = response.Cursor
		}
	}
}

type scanCountingReader struct {
	kv.Reader
	scanCount *int
}

func (r scanCountingReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	*r.scanCount++
	r.Reader.Scan(lower, upper, visit)
}

func TestFeedIsScannedOnceForAllReaders(t *testing.T) {
	f := newFixture(t)
	for range 10 {
		f.createFile(1)
	}
	cache, scanCount := f.NewFeedCache(100), 0
	countingView := func(read func(kv.Reader) error) error {
		return f.store.View(func(reader kv.Reader) error { return read(scanCountingReader{reader, &scanCount}) })
	}
	for cursor := range uint64(10) {
		response, err := cache.ReadChanges(countingView, &wire.ReadChangesRequest{Cursor: cursor, Groups: []uint32{0, 1, 2}})
		require.NoError(t, err)
		require.Len(t, response.Changes, 10-int(cursor))
	}
	require.Equal(t, 1, scanCount)
}

// BenchmarkFeedPoll measures one poll by every storage server, after 2,000 commits in 250 Raft entries.
func BenchmarkFeedPoll(b *testing.B) {
	for _, serverCount := range []uint32{100, 1000} {
		b.Run(fmt.Sprint(serverCount), func(b *testing.B) {
			f := newFixture(b)
			f.PlacementGroupCount = 32 * serverCount
			for range 250 {
				f.update(func(batch *Batch) {
					for range 8 {
						key := FileKey{Volume: 9, File: f.newID()}
						batch.addChange(wire.Change_SUPERSEDED, key, extent{end: 1})
						batch.addChange(wire.Change_ADDED, key, extent{end: 1})
					}
				})
			}
			var lockTime time.Duration
			timedView := func(read func(kv.Reader) error) error {
				defer func(start time.Time) { lockTime += time.Since(start) }(time.Now())
				return f.store.View(read)
			}
			for b.Loop() {
				cache := f.NewFeedCache(1 << 15)
				for server := range serverCount {
					request := &wire.ReadChangesRequest{Groups: make([]uint32, 96)}
					for index := range uint32(96) {
						request.Groups[index] = (server+index%3)%serverCount + index/3*serverCount
					}
					_, err := cache.ReadChanges(timedView, request)
					require.NoError(b, err)
				}
			}
			b.ReportMetric(float64(lockTime)/float64(b.N), "lock-ns/op")
		})
	}
}
