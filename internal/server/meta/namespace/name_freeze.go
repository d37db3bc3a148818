package namespace

// A conditional write by path commits in the shard of its file, which cannot see the path. So the writer freezes the names of
// the inodes on the path until its commit has applied or no longer can, and a change that takes an entry from one waits.

import (
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/lock"
)

var errNamesFrozen error = errcode.New(errcode.Overloaded, "the entry is frozen for a conditional write")

// nameFreezeError refuses a change, which the client then sends again.
type nameFreezeError struct{ tables []content.FileKey }

func (e *nameFreezeError) Error() string { return errNamesFrozen.Error() }
func (e *nameFreezeError) Unwrap() error { return errNamesFrozen }

func getNameFreezeKey(volume format.VolumeID, inode []byte) content.FileKey {
	return content.FileKey{Volume: volume, File: wire.DeriveNameFreezeID(volume, format.FileID(inode))}
}

// checkNamesNotFrozen fails with a *nameFreezeError if the command would remove or replace an entry of an inode with frozen names.
func (t treeWriter) checkNamesNotFrozen() error {
	request := t.command.GetChange()
	keys := []*wire.EntryKey{request.GetRemove().GetKey(), request.GetRename().GetSource(), nil}
	if request.GetLink().GetReplace() {
		keys[2] = request.GetLink().Key
	} else if !request.GetRename().GetNoReplace() {
		keys[2] = request.GetRename().GetDestination()
	}
	var frozen []content.FileKey
	for _, key := range keys {
		if key == nil || !t.command.TracksNames {
			continue
		}
		if entry := wire.DecodeStored[wire.EntryValue](t.tx.Get(t.encodeEntryKey(key))); entry != nil {
			if table := getNameFreezeKey(t.volume, entry.Child); lock.HasFreeze(t.tx, table) {
				frozen = append(frozen, table)
			}
		}
	}
	if frozen != nil {
		return &nameFreezeError{frozen}
	}
	return nil
}

// updateFreezeReservations precedes the reply to a change. After a freeze has refused it, new freezes wait for its next copy,
// because the overlapping ones of a busy directory would refuse every copy.
func (s *service) updateFreezeReservations(request *wire.ChangeNamespaceRequest, changeErr error) {
	shard, sessionID := s.getVolumeShard(request.Volume), request.Operation.GetSession()
	if refusal, isFrozen := errors.AsType[*nameFreezeError](changeErr); isFrozen {
		for _, table := range refusal.tables {
			s.UpdateFreezeReservation(shard, table, sessionID, true)
		}
	} else if rename := request.GetRename(); rename != nil { // After any other change, the path no longer has the inode.
		s.UpdateFreezeReservation(shard, getNameFreezeKey(format.VolumeID(request.Volume), rename.DestinationValue.Child), sessionID, false)
	}
}
