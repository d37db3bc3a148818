package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openBenchmarkDB(b *testing.B, keyCount uint64) *DB {
	db, err := Open(vfs.Default, b.TempDir(), Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, db.Close()) })
	restorer, err := db.Store(1).NewRestorer(1, 1)
	require.NoError(b, err)
	for key := range keyCount {
		require.NoError(b, restorer.Add(encodeInteger(key), make([]byte, 200)))
	}
	require.NoError(b, restorer.Commit())
	return db
}

// writeThrough is the alternative to the write buffers and the cache: one indexed batch per Update.
type writeThrough struct {
	Writer
	batch *pebble.Batch
	err   error
}

func (w *writeThrough) Get(key []byte) []byte {
	value, closer, err := w.batch.Get(appendKey(nil, 1, sectionData, key))
	if w.err = errors.Join(w.err, err); err != nil {
		return nil
	}
	defer closer.Close()
	return append([]byte{}, value...)
}

func (w *writeThrough) Set(key, value []byte) {
	w.err = errors.Join(w.err, w.batch.Set(appendKey(nil, 1, sectionData, key), value, nil))
}

// BenchmarkIncrement reads and rewrites 200-byte counters chosen with Zipf 1.05, 32 per Update, and
// includes the final Persist. It checks the sum of the counters.
func BenchmarkIncrement(b *testing.B) {
	const keysPerUpdate = 32
	for _, keyCount := range []uint64{10_000, 2_000_000} {
		for _, policy := range []string{"write-back", "write-through"} {
			b.Run(fmt.Sprintf("keys=%d/%s", keyCount, policy), func(b *testing.B) {
				db := openBenchmarkDB(b, keyCount)
				store := db.Store(1)
				zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.05, 1, keyCount-1)
				key, total := make([]byte, 8), uint64(0)
				incrementCounters := func(w Writer) {
					for range keysPerUpdate {
						binary.BigEndian.PutUint64(key, zipf.Uint64()*1_000_003%keyCount)
						value := append([]byte{}, w.Get(key)...)
						binary.BigEndian.PutUint64(value, binary.BigEndian.Uint64(value)+1)
						w.Set(key, value)
						total++
					}
				}
				b.ResetTimer()
				for total < uint64(b.N) {
					if policy == "write-back" {
						require.NoError(b, store.Update(total+2, 1, incrementCounters))
						continue
					}
					w := &writeThrough{batch: db.pebble.NewIndexedBatch()}
					incrementCounters(w)
					require.NoError(b, errors.Join(w.err, w.batch.Commit(pebble.NoSync), w.batch.Close()))
				}
				require.NoError(b, db.Persist())
				b.StopTimer()

				var sum uint64
				require.NoError(b, store.View(func(r Reader) error {
					r.Scan(nil, nil, func(_, value []byte) bool {
						sum += binary.BigEndian.Uint64(value)
						return true
					})
					return nil
				}))
				require.Equal(b, total, sum)
			})
		}
	}
}

// BenchmarkAccess times single calls on 10,000 uniformly chosen keys that are cached or buffered.
func BenchmarkAccess(b *testing.B) {
	const keyCount = 10_000
	value := make([]byte, 200)
	for _, access := range []struct {
		name string
		call func(w Writer, key []byte)
	}{
		{"get", func(w Writer, key []byte) { w.Get(key) }},
		{"get-absent", func(w Writer, key []byte) { w.Get(append(key, 0)) }},
		{"set", func(w Writer, key []byte) { w.Set(key, value) }},
		{"scan-one", func(w Writer, key []byte) { w.Scan(key, nil, func(_, _ []byte) bool { return false }) }},
	} {
		b.Run(access.name, func(b *testing.B) {
			store, key := openBenchmarkDB(b, keyCount).Store(1), make([]byte, 8, 9)
			b.ReportAllocs()
			require.NoError(b, store.Update(2, 1, func(w Writer) {
				for b.Loop() {
					binary.BigEndian.PutUint64(key, rand.Uint64N(keyCount))
					access.call(w, key)
				}
			}))
		})
	}
}
