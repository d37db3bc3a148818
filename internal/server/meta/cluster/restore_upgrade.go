package cluster

// A restore below feature level 2 suspended the members of its volume, but did not retire the key.

import (
	"context"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func needsKeyRetirement(reader kv.Reader, id uint64) bool {
	volume := findVolume(reader, id)
	return volume != nil && checkMembersConfirmed(reader, volume.Name) != nil && reader.Get(encodeIDKey(prefixRetiredEpoch, id)) == nil
}

func applyRetireRestoredKey(tx kv.Writer, id uint64) {
	if needsKeyRetirement(tx, id) {
		retireEpochs(tx, id, allEpochs)
		appendAccessChange(tx, &wire.AccessChange{Volume: id})
	}
}

// retireRestoredKeys makes each such volume read-only until its confirmation. Every member must support feature level 2.
func (s *service) retireRestoredKeys(ctx context.Context) error {
	var ids []*wire.RestoreID
	err := s.group.Read(ctx, func(reader kv.Reader) error {
		for _, key := range listKeys(reader, []byte{prefixSuspension}) {
			if id := binary.BigEndian.Uint64(reader.Get(key)); needsKeyRetirement(reader, id) {
				ids = append(ids, &wire.RestoreID{Volume: id, Backup: getRestoredBackup(reader, id)})
			}
		}
		return nil
	})
	for index := 0; index < len(ids) && err == nil; index++ {
		err = proposeEncoded(ctx, rpc.NoMutation, s.group, append([]byte{kindRestore}, wire.MustMarshal(&wire.RestoreRequest{Id: ids[index], RetireKey: true})...)).err
	}
	return err
}
