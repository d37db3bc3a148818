package content

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// maxPinCount bounds the pins of one file.
const maxPinCount = 16384

// Pin keeps the current generation of a file readable, and returns its state.
func (b *Batch) Pin(request *wire.PinRequest) (*wire.FileState, error) {
	key, err := b.shard.parseFileKey(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	operation := request.Operation
	_, duplicate, err := session.Begin(b.tx, operation)
	if err != nil {
		return nil, err
	}
	if len(request.TrashVersion) > 0 {
		return b.createTrashVersion(key, request, duplicate)
	}
	pinned := loadPin(b.tx, key, &wire.PinID{Session: operation.Session, Sequence: operation.Sequence})
	switch {
	case duplicate && pinned != nil:
		return pinned, nil
	case duplicate:
		return nil, errcode.New(errcode.Conflict, "pin %d of session %d was released", operation.Sequence, operation.Session)
	case pinned != nil:
		return nil, newInvalidError("session %d has used sequence %d in two slots", operation.Session, operation.Sequence)
	}
	e := b.editFile(key)
	if err := cmp.Or(e.checkPinnable(), session.CheckUsage(b.tx, request.Volume, session.RecordBytes)); err != nil {
		return nil, err
	}
	session.AddUsage(b.tx, request.Volume, session.RecordBytes)
	state := e.pinCurrentGeneration()
	b.tx.Set(makePinKey(operation.Session, key, operation.Sequence), wire.MustMarshal(state))
	session.Record(b.tx, operation, nil)
	return state, nil
}

func (e *editor) checkPinnable() error {
	if count := len(e.getPinnedGenerations()); count >= maxPinCount {
		return cmp.Or[error](e.checkComplete(), errcode.New(errcode.Overloaded, "file %s has %d pins, which is the limit", e.key.File, count))
	}
	return e.checkComplete()
}

func (e *editor) pinCurrentGeneration() *wire.FileState {
	e.setPinnedGenerations(append(e.getPinnedGenerations(), e.record.State.Generation))
	e.save()
	return e.record.State
}

// Unpin releases a pin, if it exists. A later Sweep drops the extents that only it covered.
func (b *Batch) Unpin(request *wire.UnpinRequest) error {
	key, err := b.shard.parseFileKey(request.Volume, request.File)
	if err != nil {
		return err
	}
	pinned := loadPin(b.tx, key, request.Pin)
	if pinned == nil {
		return nil
	}
	b.tx.Delete(makePinKey(request.Pin.Session, key, request.Pin.Sequence))
	session.AddUsage(b.tx, request.Volume, -session.RecordBytes)
	e := b.editFile(key)
	e.unpinGeneration(pinned.Generation, false)
	e.save()
	return nil
}

// unpinGeneration limits the release only for a snapshot or trash version, because replicas of the first release also apply Unpin.
func (e *editor) unpinGeneration(generation uint64, isSnapshot bool) {
	generations := e.getPinnedGenerations()
	if index, found := slices.BinarySearch(generations, generation); found {
		e.setPinnedGenerations(slices.Delete(generations, index, index+1))
	}
	if e.record.RetainedCount > 0 && !e.isPinned(generation, generation+1) {
		// The pin covered only extents that died after its generation.
		progress, cursor := e.loadSweep(), makeReleaseKey(e.key, generation+1, 0)
		// The next pin covers those of them that died after its generation too.
		generations = e.getPinnedGenerations()
		next, _ := slices.BinarySearch(generations, generation)
		if isSnapshot && next < len(generations) && (len(progress.ReleaseCursor) == 0 || progress.ReleaseLimit != 0) {
			progress.ReleaseLimit = max(progress.ReleaseLimit, generations[next])
		} else {
			progress.ReleaseLimit = 0
		}
		if len(progress.ReleaseCursor) == 0 || bytes.Compare(cursor, progress.ReleaseCursor) < 0 {
			progress.ReleaseCursor = cursor
		}
		e.storeSweep(progress)
	}
}

// ListPins returns up to limit pins of a session, each as the request that releases it.
func ListPins(reader kv.Reader, sessionID uint64, limit int) (pins []*wire.UnpinRequest) {
	prefix := makeIntegerKey(prefixPin, sessionID)
	reader.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
		suffix := key[len(prefix):]
		file := decodeFileKey(suffix)
		pin := &wire.PinID{Session: sessionID, Sequence: decodeInteger(suffix[fileKeySize:])}
		pins = append(pins, &wire.UnpinRequest{Volume: uint64(file.Volume), File: file.File[:], Pin: pin})
		return len(pins) < limit
	})
	return pins
}

// GetPinPrefix returns the prefix of the keys of a session's pins in volume.
func GetPinPrefix(sessionID uint64, volume format.VolumeID) []byte {
	return binary.BigEndian.AppendUint64(makeIntegerKey(prefixPin, sessionID), uint64(volume))
}

// loadPin returns the pinned state, or nil if there is no such pin.
func loadPin(reader kv.Reader, key FileKey, pin *wire.PinID) *wire.FileState {
	value := reader.Get(makePinKey(pin.GetSession(), key, pin.GetSequence()))
	if value == nil {
		return nil
	}
	state := new(wire.FileState)
	wire.MustUnmarshal(state, value)
	return state
}

// isPinned reports whether a pin has a generation in [born, died).
func (e *editor) isPinned(born, died uint64) bool {
	if newest := e.record.NewestPin; newest < died {
		return newest >= born
	}
	generations := e.getPinnedGenerations()
	index, _ := slices.BinarySearch(generations, born)
	return index < len(generations) && generations[index] < died
}

func (e *editor) getPinnedGenerations() []uint64 {
	if e.pinnedGenerations == nil && e.record.NewestPin > 0 {
		for encoded := range slices.Chunk(e.reader.Get(makeFileKey(prefixPinnedGenerations, e.key)), 8) {
			e.pinnedGenerations = append(e.pinnedGenerations, decodeInteger(encoded))
		}
	}
	return e.pinnedGenerations
}

func (e *editor) setPinnedGenerations(generations []uint64) {
	key := makeFileKey(prefixPinnedGenerations, e.key)
	e.pinnedGenerations, e.record.NewestPin = generations, 0
	if len(generations) == 0 {
		e.batch.tx.Delete(key)
		return
	}
	value := make([]byte, 0, 8*len(generations))
	for _, generation := range generations {
		value = binary.BigEndian.AppendUint64(value, generation)
	}
	e.batch.tx.Set(key, value)
	e.record.NewestPin = generations[len(generations)-1]
}
