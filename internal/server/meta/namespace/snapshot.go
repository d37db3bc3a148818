package namespace

import (
	"cmp"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// treeVersion selects a snapshot of a volume or, if snapshot is 0, its live state.
type treeVersion struct{ volume, snapshot uint64 }

// bindReader adapts read to a read of a shard.
func (v treeVersion) bindReader(read func(treeReader) error) func(kv.Reader) error {
	return func(live kv.Reader) error {
		reader, err := content.OpenSnapshot(live, format.VolumeID(v.volume), v.snapshot)
		if err = cmp.Or(content.CheckLossRecorded(live), err); err != nil {
			return err
		}
		return read(treeReader{reader, format.VolumeID(v.volume)})
	}
}

// ListChangedKeys answers a wire.ListChangedKeysRequest.
func ListChangedKeys(live kv.Reader, request *wire.ListChangedKeysRequest) (*wire.ListChangedKeysResponse, error) {
	if err := cmp.Or(validateVolume(request.Volume), validateSize("after", request.After, 0, format.IDSize+wire.NameHashSize)); err != nil {
		return nil, err
	}
	entryPrefix, response := encodeVolumePrefix(prefixEntry, request.Volume), &wire.ListChangedKeysResponse{}
	prefixes := [][]byte{
		encodeVolumePrefix(prefixInode, request.Volume), entryPrefix, encodeVolumePrefix(prefixExtendedAttributes, request.Volume),
		content.MakeStatePrefix(format.VolumeID(request.Volume)),
	}
	return response, treeVersion{request.Volume, request.Snapshot}.bindReader(func(t treeReader) error {
		fence := content.LoadVolumeFence(live, t.volume)
		var suffixes [][]byte
		var err error
		if request.IsMirror && request.BaseSnapshot == 0 {
			suffixes = t.listAllKeys(request.After)
		} else {
			suffixes, err = fence.ListChanges(live, request, prefixes, snapshotPageSize)
		}
		for _, suffix := range suffixes {
			key := &wire.ChangedKey{File: suffix[:format.IDSize], NameHash: suffix[format.IDSize:]}
			if len(key.NameHash) > 0 {
				key.Entry = wire.DecodeStored[wire.EntryValue](t.reader.Get(slices.Concat(entryPrefix, suffix)))
			}
			response.Keys = append(response.Keys, key)
		}
		return err
	})(live)
}

// preservingWriter keeps the inodes, entries and extended attributes that snapshots have. It serves one command.
type preservingWriter struct {
	kv.Writer
	// fence is that of volume, which was written last.
	volume format.VolumeID
	fence  content.VolumeFence
}

// Set implements kv.Writer.
func (w *preservingWriter) Set(key, value []byte) {
	w.preserveValue(key)
	w.Writer.Set(key, value)
}

// Delete implements kv.Writer.
func (w *preservingWriter) Delete(key []byte) {
	w.preserveValue(key)
	w.Writer.Delete(key)
}

func (w *preservingWriter) preserveValue(key []byte) {
	if key[0] != prefixInode && key[0] != prefixEntry && key[0] != prefixExtendedAttributes {
		return
	}
	if volume := decodeAddress(key[1:]).volume; volume != w.volume {
		w.volume, w.fence = volume, content.LoadVolumeFence(w.Writer, volume)
	}
	if w.fence.NeedsVersion(w.Writer, key) {
		w.fence.Preserve(w.Writer, key, w.Get(key))
	}
}
