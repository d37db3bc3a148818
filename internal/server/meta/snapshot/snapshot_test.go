package snapshot

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const testVolume = 7

// testShard is a kv.Writer with one volume.
type testShard struct {
	State
	values     map[string][]byte
	sortedKeys []string
	// preserved has the values that were preserved and not released. No value is written twice.
	preserved map[string]bool
}

func newTestShard() *testShard {
	return &testShard{values: map[string][]byte{}, preserved: map[string]bool{}}
}

func (s *testShard) Get(key []byte) []byte { return s.values[string(key)] }
func (s *testShard) Set(key, value []byte) {
	s.values[string(key)], s.sortedKeys = append([]byte{}, value...), nil
}
func (s *testShard) Delete(key []byte) {
	delete(s.values, string(key))
	s.sortedKeys = nil
}

func (s *testShard) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	if s.sortedKeys == nil {
		s.sortedKeys = slices.Sorted(maps.Keys(s.values))
	}
	start, _ := slices.BinarySearch(s.sortedKeys, string(lower))
	for _, key := range s.sortedKeys[start:] {
		if key >= string(upper) || !visit([]byte(key), s.values[key]) {
			return
		}
	}
}

func (s *testShard) applyAction(t *testing.T, action wire.SnapshotStep_Action, id uint64) (more bool, err error) {
	s.State = DecodeState(s.AppendTo(nil))
	return s.ApplyStep(s, &wire.SnapshotStep{Volume: testVolume, Id: id, Action: action}, func(_, value []byte) {
		require.True(t, s.preserved[string(value)], "%s is released twice", value)
		delete(s.preserved, string(value))
	})
}

func (s *testShard) requireAction(t *testing.T, action wire.SnapshotStep_Action, id uint64, expected error) (more bool) {
	more, err := s.applyAction(t, action, id)
	require.ErrorIs(t, err, expected)
	return more
}

func (s *testShard) requireSnapshot(t *testing.T, id uint64, expected map[string]string) {
	reader, err := NewReader(s, testVolume, id)
	require.NoError(t, err)
	actual := map[string]string{}
	reader.Scan([]byte("k"), []byte("l"), func(key, value []byte) bool {
		if value != nil {
			actual[string(key)] = string(value)
		}
		return true
	})
	require.Equal(t, expected, actual, "snapshot %d", id)
	reader.Scan([]byte("k050\x00"), []byte("l"), func(key, _ []byte) bool {
		require.Greater(t, string(key), "k050")
		return false
	})
}

// requireChanges allows an unchanged key only if it was added and removed, since no value is written twice.
func (s *testShard) requireChanges(t *testing.T, baseID, laterID uint64, base, later map[string]string) {
	actual := maps.Clone(base)
	for request := (&wire.ListChangedKeysRequest{Volume: testVolume, BaseSnapshot: baseID, Snapshot: laterID}); ; {
		page, err := s.ListChanges(s, request, [][]byte{[]byte("k")}, 7)
		require.NoError(t, err)
		if len(page) == 0 {
			break
		}
		for _, suffix := range page {
			require.Greater(t, string(suffix), string(request.After))
			key := "k" + string(suffix)
			require.True(t, base[key] != later[key] || base[key] == "", "%s is unchanged", key)
			actual[key], request.After = later[key], suffix
		}
	}
	maps.DeleteFunc(actual, func(_, value string) bool { return value == "" })
	require.Equal(t, later, actual, "from snapshot %d to %d", baseID, laterID)
}

// Drops take several steps, between which keys change and other snapshots are cut and dropped.
func TestSnapshotsEqualCopies(t *testing.T) {
	const keyCount = 2 * dropBatchSize
	random, s := rand.New(rand.NewPCG(1, 2)), newTestShard()
	live, copies, dropping := map[string]string{}, map[uint64]map[string]string{}, []uint64{}
	for id := uint64(1); id <= 60; id++ {
		for index := range random.IntN(2 * keyCount) {
			key := fmt.Appendf(nil, "k%03d", random.IntN(keyCount))
			if s.NeedsVersion(s, key) {
				s.Preserve(s, key, s.Get(key))
				s.preserved[string(s.Get(key))] = true
			}
			if random.IntN(4) == 0 {
				delete(live, string(key))
				s.Delete(key)
			} else {
				live[string(key)] = fmt.Sprint(id, index)
				s.Set(key, []byte(live[string(key)]))
			}
		}
		switch ids := slices.Sorted(maps.Keys(copies)); {
		case len(ids) < 2+random.IntN(2):
			s.requireAction(t, wire.SnapshotStep_FREEZE, id, nil)
			s.requireAction(t, wire.SnapshotStep_CUT, id, nil)
			copies[id] = maps.Clone(live)
		case len(dropping) < 1+random.IntN(2):
			dropping = append(dropping, ids[random.IntN(len(ids))])
			delete(copies, dropping[len(dropping)-1])
			fallthrough
		default:
			if index := random.IntN(len(dropping)); !s.requireAction(t, wire.SnapshotStep_DROP, dropping[index], nil) {
				dropping = slices.Delete(dropping, index, index+1)
			}
		}
		for id, expected := range copies {
			s.requireSnapshot(t, id, expected)
			s.requireChanges(t, id, 0, expected, live)
			for laterID, later := range copies {
				if laterID > id {
					s.requireChanges(t, id, laterID, expected, later)
				}
			}
		}
	}
	for _, id := range slices.AppendSeq(dropping, maps.Keys(copies)) {
		for more := true; more; {
			more = s.requireAction(t, wire.SnapshotStep_DROP, id, nil)
		}
		_, err := NewReader(s, testVolume, id)
		require.ErrorIs(t, err, errcode.FileDeleted)
	}
	require.Equal(t, map[string]bool{"": true}, s.preserved, "every version is released")
	require.Len(t, s.values, len(live), "no record remains")
}

func TestEndedFreezeIsNeverCut(t *testing.T) {
	for _, end := range []*wire.SnapshotStep{{Action: wire.SnapshotStep_THAW, Id: 1}, {Action: wire.SnapshotStep_DROP, Id: 1}, {Action: wire.SnapshotStep_FREEZE, Id: 2}} {
		s := newTestShard()
		s.requireAction(t, wire.SnapshotStep_FREEZE, 1, nil)
		s.requireAction(t, wire.SnapshotStep_FREEZE, 1, nil)
		require.ErrorIs(t, s.CheckNotFrozen(), errcode.Overloaded)
		s.requireAction(t, end.Action, end.Id, nil)
		s.requireAction(t, wire.SnapshotStep_FREEZE, 1, errcode.Conflict)
		s.requireAction(t, wire.SnapshotStep_CUT, 1, errcode.Conflict)

		s.requireAction(t, wire.SnapshotStep_FREEZE, 2, nil)
		s.requireAction(t, wire.SnapshotStep_THAW, 1, nil)
		s.requireAction(t, wire.SnapshotStep_CUT, 2, nil)
		s.requireAction(t, wire.SnapshotStep_CUT, 2, nil)
		require.NoError(t, s.CheckNotFrozen())
		require.Empty(t, ListFrozen(s, 1))
	}
}
