package namespace

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/fileaudit"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// inodePageSize is the length of a full page of ListInodes.
const inodePageSize = 1024

func encodeVolumePrefix(prefix byte, volume uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, volume)
}

// PurgeVolume deletes a batch of the records of a deleted volume, whose fence refuses every change.
// cursor is nil for the first batch, and next is nil after the last.
func PurgeVolume(tx kv.Writer, volume uint64, cursor []byte) (next []byte) {
	var keys [][]byte
	for _, kind := range append([]byte{prefixInode, prefixEntry, prefixExtendedAttributes, prefixTrashRecord, prefixTrashSnapshot, prefixTrashVersion}, fileaudit.VolumePrefixes...) {
		start := encodeVolumePrefix(kind, volume)
		end := kv.GetPrefixEnd(start)
		if bytes.Compare(cursor, start) > 0 {
			start = cursor
		}
		if len(keys) < cleanupBatchSize && bytes.Compare(start, end) < 0 {
			tx.Scan(start, end, func(key, _ []byte) bool {
				keys = append(keys, key)
				return len(keys) < cleanupBatchSize
			})
		}
	}
	for _, key := range keys {
		tx.Delete(key)
	}
	if len(keys) < cleanupBatchSize {
		newTreeWriter(tx, format.VolumeID(volume), consensus.Entry{}).deleteTrashSummary()
		return nil
	}
	return keys[len(keys)-1]
}

func (s *service) listInodes(ctx context.Context, _ rpc.Peer, request *wire.ListInodesRequest) (*wire.ListInodesResponse, error) {
	if err := cmp.Or(validateVolume(request.Volume), validateSize("after", request.After, 0, format.IDSize)); err != nil {
		return nil, err
	}
	response, prefix := &wire.ListInodesResponse{}, encodeVolumePrefix(prefixInode, request.Volume)
	version, keyLimit := treeVersion{request.Volume, request.Snapshot}, inodePageSize
	if request.Snapshot != 0 {
		keyLimit = snapshotPageSize
	}
	return response, s.node.Group(s.getVolumeShard(request.Volume)).Read(ctx, version.bindReader(func(t treeReader) error {
		t.reader.Scan(slices.Concat(prefix, request.After, []byte{0}), kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
			response.Files = append(response.Files, key[len(prefix):])
			return len(response.Files) < keyLimit
		})
		return nil
	}))
}

// resealName changes no time or generation, because the directory's plaintext stays the same.
func (t treeWriter) resealName(reseal *wire.ChangeNamespaceRequest_ResealName) {
	key := t.encodeEntryKey(reseal.Key)
	entry := wire.DecodeStored[wire.EntryValue](t.tx.Get(key))
	if bytes.Equal(entry.GetChild(), reseal.Value.Child) && (len(reseal.PreviousSealedName) == 0 || bytes.Equal(entry.SealedName, reseal.PreviousSealedName)) {
		t.tx.Set(key, wire.MustMarshal(&wire.EntryValue{Child: entry.Child, SealedName: reseal.Value.SealedName}))
	}
}
