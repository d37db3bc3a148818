package kv

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

var smallOptions = Options{MemoryBytes: 256 << 10, WriteBackInterval: 2 * time.Second}

type state map[string][]byte

// storeModel holds every state that a crash may roll a Store back to.
type storeModel struct {
	states         map[uint64]state
	applied        uint64
	durableApplied uint64
}

type modelTest struct {
	*testing.T
	random *rand.Rand
	fs     *vfs.MemFS
	db     *DB
	models [3]*storeModel
}

func TestStoresMatchModel(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &modelTest{T: t, random: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewCrashableMem()}
				for group := range m.models {
					m.models[group] = &storeModel{states: map[uint64]state{0: {}}}
				}
				m.openDB()
				defer func() { require.NoError(t, m.db.Close()) }()
				for range 500 {
					m.runStep()
				}
			})
		})
	}
}

func (m *modelTest) openDB() {
	var err error
	m.db, err = Open(m.fs, "state", smallOptions)
	require.NoError(m, err)
}

func (m *modelTest) runStep() {
	group := m.random.IntN(len(m.models))
	store, model := m.db.Store(uint32(group)), m.models[group]
	switch choice := m.random.IntN(100); {
	case choice < 55:
		m.tryUpdateStore(store, model)
		m.updateStore(store, model)
	case choice < 80:
		require.NoError(m, store.View(func(r Reader) error {
			m.checkReads(r, model.states[model.applied])
			return nil
		}))
	case choice < 88:
		time.Sleep(3 * time.Second)
	case choice < 91:
		require.NoError(m, m.db.Persist())
		for _, model := range m.models {
			model.durableApplied = model.applied
		}
	case choice < 94:
		m.restoreStore(store, model)
	case choice < 97:
		m.checkSnapshot(store, model)
	default:
		m.crashDB()
	}
}

func (m *modelTest) generateKey() []byte {
	key := make([]byte, m.random.IntN(5))
	for i := range key {
		key[i] = []byte{0, 1, 2, 0xff}[m.random.IntN(4)]
	}
	return key
}

func (m *modelTest) generateValue() []byte {
	return bytes.Repeat([]byte{byte(m.random.Uint32())}, []int{0, 1, 40, 500, 3000}[m.random.IntN(5)])
}

func (m *modelTest) updateStore(store *Store, model *storeModel) {
	next := maps.Clone(model.states[model.applied])
	model.applied++
	model.states[model.applied] = next
	require.NoError(m, store.Update(model.applied, model.applied/2, func(w Writer) {
		for range m.random.IntN(20) {
			if key := m.generateKey(); m.random.IntN(3) == 0 {
				w.Delete(key)
				delete(next, string(key))
			} else {
				next[string(key)] = m.generateValue()
				w.Set(key, next[string(key)])
			}
		}
		m.checkReads(w, next)
	}))
}

// tryUpdateStore changes the model only if TryUpdate succeeds. Its last Get often misses.
func (m *modelTest) tryUpdateStore(store *Store, model *storeModel) {
	next, index := maps.Clone(model.states[model.applied]), model.applied+1
	err := store.TryUpdate(index, index/2, func(w Writer) {
		for range m.random.IntN(40) {
			if key := m.generateKey(); m.random.IntN(3) == 0 {
				w.Delete(key)
				delete(next, string(key))
			} else {
				next[string(key)] = m.generateValue()
				w.Set(key, next[string(key)])
			}
		}
		key := m.generateKey()
		require.Equal(m, next[string(key)], w.Get(key), "key %x", key)
	})
	if err == nil {
		model.states[index], model.applied = next, index
	} else {
		require.ErrorIs(m, err, ErrWouldBlock)
	}
}

func (m *modelTest) checkReads(r Reader, expected state) {
	for range 20 {
		key := m.generateKey()
		require.Equal(m, expected[string(key)], r.Get(key), "key %x", key)
	}
	lower, upper, limit := m.generateKey(), m.generateKey(), 1+m.random.IntN(40)
	if m.random.IntN(4) == 0 {
		upper = nil
	}
	var expectedKeys, actualKeys []string
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		if key >= string(lower) && (upper == nil || key < string(upper)) && len(expectedKeys) < limit {
			expectedKeys = append(expectedKeys, key)
		}
	}
	r.Scan(lower, upper, func(key, value []byte) bool {
		require.Equal(m, expected[string(key)], value, "key %x", key)
		actualKeys = append(actualKeys, string(key))
		return len(actualKeys) < limit
	})
	require.Equal(m, expectedKeys, actualKeys)
}

func (m *modelTest) restoreStore(store *Store, model *storeModel) {
	next, index := state{}, model.applied+10
	for range m.random.IntN(300) {
		next[string(m.generateKey())] = m.generateValue()
	}
	restorer, err := store.NewRestorer(index, index/2)
	require.NoError(m, err)
	defer restorer.Abort()
	for _, key := range slices.Sorted(maps.Keys(next)) {
		require.NoError(m, restorer.Add([]byte(key), next[key]))
	}
	if m.random.IntN(4) > 0 {
		require.NoError(m, restorer.Commit())
		model.states[index], model.applied, model.durableApplied = next, index, index
	}
}

func (m *modelTest) checkSnapshot(store *Store, model *storeModel) {
	snapshot, err := store.NewSnapshot()
	require.NoError(m, err)
	defer snapshot.Close()
	require.Equal(m, model.applied, snapshot.Index)
	m.updateStore(store, model)
	var scan DetachedScan
	require.NoError(m, store.View(func(r Reader) error {
		scan = DetachScan(r, nil, nil)
		return nil
	}))
	detached, expected := state{}, model.states[model.applied]
	m.updateStore(store, model)
	m.restoreStore(store, model)
	require.NoError(m, scan(detached.addRecord))
	require.Equal(m, expected, detached)
	actual := state{}
	require.NoError(m, snapshot.Scan(nil, nil, actual.addRecord))
	require.Equal(m, model.states[snapshot.Index], actual)
}

func (s state) addRecord(key, value []byte) bool {
	s[string(key)] = value
	return true
}

func (m *modelTest) crashDB() {
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(m, m.db.Close())
	m.openDB()
	for group, model := range m.models {
		store := m.db.Store(uint32(group))
		index, term := store.Applied()
		require.GreaterOrEqual(m, index, model.durableApplied)
		require.LessOrEqual(m, index, model.applied)
		require.Equal(m, index/2, term)
		require.Equal(m, model.states[index], readState(m, store))
		model.applied, model.durableApplied = index, index
	}
}

func readState(t testing.TB, store *Store) state {
	actual := state{}
	require.NoError(t, store.View(func(r Reader) error {
		r.Scan(nil, nil, actual.addRecord)
		return nil
	}))
	return actual
}
