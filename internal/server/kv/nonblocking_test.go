package kv

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openEmptyStore(t *testing.T) *Store {
	db, err := Open(vfs.NewMem(), "state", Options{MemoryBytes: 16 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db.Store(1)
}

func TestFailedTryUpdateLeavesStoreUnchanged(t *testing.T) {
	for name, block := range map[string]func(Writer){
		"miss": func(w Writer) { w.Get([]byte("uncached")) },
		"scan": func(w Writer) { w.Scan(nil, nil, func(_, _ []byte) bool { return true }) },
		"too many calls": func(w Writer) {
			for index := range uint64(maxAttemptOperations) {
				w.Set(encodeInteger(index), nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openEmptyStore(t)
			require.NoError(t, store.TryUpdate(1, 1, func(w Writer) {
				w.Set([]byte("changed"), []byte("1"))
				w.Set([]byte("deleted"), []byte("1"))
			}))
			dirtyBytes := store.db.dirtyBytes.Load()
			require.ErrorIs(t, store.TryUpdate(2, 1, func(w Writer) {
				w.Set([]byte("changed"), []byte("22"))
				w.Set([]byte("changed"), []byte("333"))
				w.Delete([]byte("deleted"))
				w.Set([]byte("added"), []byte("2"))
				block(w)
			}), ErrWouldBlock)

			require.Equal(t, state{"changed": []byte("1"), "deleted": []byte("1")}, readState(t, store))
			index, _ := store.Applied()
			require.EqualValues(t, 1, index)
			require.Equal(t, dirtyBytes, store.db.dirtyBytes.Load())
			require.Equal(t, dirtyBytes, store.active.size)
		})
	}
}

func TestTryViewReadsOnlyMemoryOfUnlockedStore(t *testing.T) {
	store := openEmptyStore(t)
	readKey := func(r Reader) error {
		if value := r.Get([]byte("absent")); value != nil {
			return fmt.Errorf("the absent key has value %x", value)
		}
		return nil
	}
	require.ErrorIs(t, store.TryView(readKey), ErrWouldBlock)
	require.NoError(t, store.View(readKey))
	require.NoError(t, store.TryView(readKey))
	require.NoError(t, store.Update(1, 1, func(Writer) { require.ErrorIs(t, store.TryView(readKey), ErrWouldBlock) }))
	require.NoError(t, store.View(func(Reader) error {
		require.ErrorIs(t, store.TryUpdate(2, 1, func(Writer) {}), ErrWouldBlock)
		return nil
	}))
}
