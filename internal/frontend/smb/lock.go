package smb

import (
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// handleLock implements [MS-SMB2] 3.3.5.14.
func (r *request) handleLock(body message.LockRequest) ([]byte, error) {
	elements, err := message.DecodeArray[message.LockElement](r.Bytes[message.EndOf[message.LockRequest]():], int(body.LockCount))
	if err != nil || len(elements) == 0 {
		return nil, ntstatus.InvalidParameter
	}
	o, err := r.findOpen(body.FileID)
	if err != nil {
		return nil, err
	}
	if elements[0].Flags&message.LockUnlock != 0 {
		return selectBody(emptyBody, r.unlockRanges(o, elements))
	}
	ranges, beginWait := make([]winfs.Range, len(elements)), r.beginWait
	for index, element := range elements {
		mode, mayWait := element.Flags&^message.LockFailImmediately, element.Flags&message.LockFailImmediately == 0
		if mode != message.LockShared && mode != message.LockExclusive || mayWait && len(elements) > 1 {
			return nil, ntstatus.InvalidParameter
		}
		if ranges[index] = (winfs.Range{Offset: element.Offset, Length: element.Length, IsExclusive: mode == message.LockExclusive}); !mayWait {
			beginWait = nil
		}
	}
	return selectBody(emptyBody, o.Lock(r.lifetime, ranges, beginWait))
}

// unlockRanges stops at the first failure, and does not undo the releases before it.
func (r *request) unlockRanges(o *open, elements []message.LockElement) error {
	for _, element := range elements {
		if element.Flags != message.LockUnlock {
			return ntstatus.InvalidParameter
		}
		if err := o.Unlock(r.lifetime, element.Offset, element.Length); err != nil {
			return err
		}
	}
	return nil
}
