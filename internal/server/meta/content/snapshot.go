package content

// A snapshot keeps a version of a file's state, which pins that generation of its map.

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/readlease"
	"github.com/blindfs/blindfs/internal/server/meta/snapshot"
)

// StepSnapshot applies one step of creating or dropping a snapshot.
func (b *Batch) StepSnapshot(step *wire.SnapshotStep) (*wire.SnapshotStepResponse, error) {
	volume := format.VolumeID(step.Volume)
	fence := LoadVolumeFence(b.tx, volume)
	more, err := fence.ApplyStep(b.tx, step, func(key, value []byte) {
		if key[0] == prefixFile {
			e := b.editFile(decodeFileKey(key[1:]))
			e.unpinGeneration(wire.DecodeStored[wire.FileRecord](value).State.Generation, true)
			e.save()
		}
	})
	fence.store(b.tx, volume)
	return &wire.SnapshotStepResponse{More: more}, err
}

// OpenSnapshot returns a reader of a volume's tree and file states in a snapshot, or live if id is 0.
func OpenSnapshot(live kv.Reader, volume format.VolumeID, id uint64) (kv.Reader, error) {
	switch {
	case id == 0:
		return live, nil
	case IsVolumeDeleted(live, volume): // Its purge preserves nothing.
		return nil, errcode.New(errcode.FileDeleted, "volume %016x was deleted", uint64(volume))
	}
	return snapshot.NewReader(live, uint64(volume), id)
}

// MakeStatePrefix returns what precedes the file ID in the keys that preserveState versions.
func MakeStatePrefix(volume format.VolumeID) []byte {
	return makeIntegerKey(prefixFile, uint64(volume))
}

// preserveState must precede every new generation of a file.
func (e *editor) preserveState(fence *VolumeFence) {
	if !fence.HasSnapshots() {
		return
	}
	switch key, state := makeFileKey(prefixFile, e.key), e.record.State; {
	case !fence.NeedsVersion(e.reader, key):
	case state.Generation == 0 || e.record.Deleted:
		fence.Preserve(e.batch.tx, key, nil)
	default:
		preserved := &wire.FileRecord{State: state, SkippedGenerations: e.record.SkippedGenerations, RestoredBlockCount: e.record.RestoredBlockCount}
		fence.Preserve(e.batch.tx, key, wire.MustMarshal(preserved))
		e.setPinnedGenerations(append(e.getPinnedGenerations(), state.Generation))
	}
}

// omitFromSnapshots makes the snapshots that share the live state of a file lack the file.
func (b *Batch) omitFromSnapshots(file FileKey) {
	e, fence, key := b.editFile(file), LoadVolumeFence(b.tx, file.Volume), makeFileKey(prefixFile, file)
	if e.checkExists() == nil && fence.NeedsVersion(b.tx, key) {
		fence.Preserve(b.tx, key, nil)
	}
}

// checkDeletable refuses to delete files of a frozen volume: the shard of its tree may have been cut before
// they lost their names.
// It also fails while one of the files has a read lease.
func (b *Batch) checkDeletable(keys []FileKey) error {
	for _, key := range keys {
		fence := LoadVolumeFence(b.tx, key.Volume)
		if err := fence.CheckNotFrozen(); err != nil {
			return err
		}
	}
	return b.checkNotLeased(keys)
}

// checkNotLeased is readlease.Check for a command that changes the states of several files.
func (b *Batch) checkNotLeased(keys []FileKey) error {
	objects := map[format.VolumeID][]readlease.Object{}
	for _, key := range keys {
		objects[key.Volume] = append(objects[key.Volume], readlease.Object{File: key.File, IsContents: true})
	}
	for _, volume := range slices.Sorted(maps.Keys(objects)) {
		if err := readlease.Check(b.tx, volume, nil, objects[volume]...); err != nil {
			return err
		}
	}
	return nil
}

// GetSnapshotBlocks returns the number of blocks that a shard retains for the snapshots of a volume, or of
// all volumes for volume 0. It includes those that a session's pin retains in such a volume.
func GetSnapshotBlocks(reader kv.Reader, volume format.VolumeID) uint64 {
	return decodeInteger(reader.Get(makeIntegerKey(prefixSnapshotBlocks, uint64(volume))))
}

func (b *Batch) addSnapshotBlocks(volume format.VolumeID, delta int64) {
	for _, volume := range []format.VolumeID{volume, 0} {
		if key, count := makeIntegerKey(prefixSnapshotBlocks, uint64(volume)), GetSnapshotBlocks(b.tx, volume)+uint64(delta); count == 0 {
			b.tx.Delete(key)
		} else {
			b.tx.Set(key, binary.BigEndian.AppendUint64(nil, count))
		}
	}
}
