package snapshot

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	prefixIDs byte = 0x38 + iota
	prefixVersion
	prefixIndex
	prefixDropCursor
	prefixFrozen
)

func makeIntegerKey(prefix byte, value uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, value)
}

// State is what each change of a volume must know. The caller stores it. It is zero until the first freeze.
type State struct {
	// highestID is the highest ID that was frozen or dropped. The other IDs are 0 if there is none.
	highestID, frozenID, newestID, droppingID uint64
}

// DecodeState is the inverse of AppendTo.
func DecodeState(encoded []byte) State {
	if len(encoded) == 0 {
		return State{}
	}
	order := binary.BigEndian
	return State{order.Uint64(encoded), order.Uint64(encoded[8:]), order.Uint64(encoded[16:]), order.Uint64(encoded[24:])}
}

// AppendTo encodes s. It appends nothing for the zero State.
func (s *State) AppendTo(buffer []byte) []byte {
	if *s == (State{}) {
		return buffer
	}
	return appendIDs(buffer, s.highestID, s.frozenID, s.newestID, s.droppingID)
}

// HasSnapshots reports whether changes must call Preserve.
func (s *State) HasSnapshots() bool { return s.newestID != 0 }

// GetNewestID returns 0 if the volume has no snapshot.
func (s *State) GetNewestID() uint64 { return s.newestID }

// CheckNotFrozen returns an error on which the caller sends its request again.
func (s *State) CheckNotFrozen() error {
	if s.frozenID != 0 {
		return errcode.New(errcode.Overloaded, "the volume is frozen for snapshot %d", s.frozenID)
	}
	return nil
}

// ApplyStep executes a step. It calls release with each version that no snapshot needs any more, unless its
// key was absent.
func (s *State) ApplyStep(tx kv.Writer, step *wire.SnapshotStep, release func(key, value []byte)) (more bool, err error) {
	if step.Id == 0 {
		return false, errcode.New(errcode.InvalidArgument, "snapshot ID is 0")
	}
	switch step.Action {
	case wire.SnapshotStep_FREEZE:
		if step.Id <= s.highestID && step.Id != s.frozenID {
			return false, newThawedError(step.Id)
		}
		s.highestID, s.frozenID = max(s.highestID, step.Id), step.Id
		tx.Set(makeIntegerKey(prefixFrozen, step.Volume), appendIDs(nil, step.Id))
	case wire.SnapshotStep_CUT, wire.SnapshotStep_CUT_STANDBY:
		if ids := loadIDs(tx, step.Volume); step.Id == s.frozenID || step.Action == wire.SnapshotStep_CUT_STANDBY && !s.IsPast(step.Id) {
			s.addSnapshot(tx, step, ids)
		} else if !slices.Contains(ids, step.Id) {
			return false, newThawedError(step.Id)
		}
	case wire.SnapshotStep_THAW:
		s.endFreeze(tx, step)
	case wire.SnapshotStep_DROP:
		s.endFreeze(tx, step)
		return s.dropSnapshot(tx, step, release), nil
	default:
		return false, errcode.New(errcode.InvalidArgument, "snapshot action %v is not a command", step.Action)
	}
	return false, nil
}

func newThawedError(id uint64) error {
	return errcode.New(errcode.Conflict, "the freeze for snapshot %d has ended", id)
}

// endFreeze also keeps a delayed request from starting that freeze.
func (s *State) endFreeze(tx kv.Writer, step *wire.SnapshotStep) {
	if s.highestID = max(s.highestID, step.Id); s.frozenID == step.Id {
		s.frozenID = 0
		tx.Delete(makeIntegerKey(prefixFrozen, step.Volume))
	}
}

// dropSnapshot first finishes any other drop, so that a snapshot's predecessor is the same throughout its own.
func (s *State) dropSnapshot(tx kv.Writer, step *wire.SnapshotStep, release func(key, value []byte)) (more bool) {
	ids := loadIDs(tx, step.Volume)
	if index, isFound := slices.BinarySearch(ids, step.Id); isFound && s.droppingID == 0 {
		ids, s.droppingID = slices.Delete(ids, index, index+1), step.Id
		s.storeIDs(tx, step.Volume, ids)
	}
	if s.droppingID != 0 {
		var precedingID uint64
		if index, _ := slices.BinarySearch(ids, s.droppingID); index > 0 {
			precedingID = ids[index-1]
		}
		if !dropVersions(tx, step.Volume, s.droppingID, precedingID, release) {
			if format.IsHiddenSnapshot(s.droppingID) {
				tx.Delete(makeIntegerKey(prefixChanged, s.droppingID))
			}
			s.droppingID = 0
		}
	}
	return s.droppingID == step.Id || slices.Contains(ids, step.Id)
}

// ListFrozen returns the volumes of up to limit freezes, by the IDs of their snapshots.
func ListFrozen(reader kv.Reader, limit int) map[uint64]uint64 {
	volumes := map[uint64]uint64{}
	reader.Scan([]byte{prefixFrozen}, []byte{prefixFrozen + 1}, func(key, id []byte) bool {
		volumes[binary.BigEndian.Uint64(id)] = binary.BigEndian.Uint64(key[1:])
		return len(volumes) < limit
	})
	return volumes
}

func appendIDs(buffer []byte, ids ...uint64) []byte {
	for _, id := range ids {
		buffer = binary.BigEndian.AppendUint64(buffer, id)
	}
	return buffer
}

func loadIDs(reader kv.Reader, volume uint64) (ids []uint64) {
	for encoded := range slices.Chunk(reader.Get(makeIntegerKey(prefixIDs, volume)), 8) {
		ids = append(ids, binary.BigEndian.Uint64(encoded))
	}
	return ids
}

func (s *State) storeIDs(tx kv.Writer, volume uint64, ids []uint64) {
	if len(ids) == 0 {
		s.newestID = 0
		tx.Delete(makeIntegerKey(prefixIDs, volume))
		return
	}
	s.newestID = ids[len(ids)-1]
	tx.Set(makeIntegerKey(prefixIDs, volume), appendIDs(nil, ids...))
}
