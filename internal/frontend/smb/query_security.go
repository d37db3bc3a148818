package smb

import (
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// The parts of a security descriptor that a query selects, and the bits of its control field and of an ACE's flags.
const (
	selectOwner = 0x1
	selectGroup = 0x2
	selectDACL  = 0x4

	controlDACLPresent  = 0x0004
	controlSelfRelative = 0x8000
	aceIsInheritable    = 0x3
)

// everyoneSID is S-1-1-0.
var everyoneSID = []byte{1, 1, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0}

// querySecurity returns the descriptor of a file system without ACLs, which restricts nobody who can reach the share.
func querySecurity(o *open, body message.QueryInfoRequest) ([]byte, error) {
	if o.GetAccess()&winfs.ReadControl == 0 {
		return nil, ntstatus.AccessDenied
	}
	descriptor, parts := message.SecurityDescriptor{Revision: 1, Control: controlSelfRelative}, []byte(nil)
	addPart := func(selector uint32, part []byte) (offset uint32) {
		if body.AdditionalInformation&selector != 0 {
			offset, parts = uint32(message.SizeOf[message.SecurityDescriptor]()+len(parts)), append(parts, part...)
		}
		return offset
	}
	aclSize := uint16(message.SizeOf[message.SingleEntryACL]() + len(everyoneSID))
	acl := message.SingleEntryACL{AclRevision: 2, AclSize: aclSize, AceCount: 1, AceSize: aclSize - 8, Mask: uint32(winfs.AllAccess)}
	if o.IsDirectory() {
		acl.AceFlags = aceIsInheritable
	}
	descriptor.OffsetOwner, descriptor.OffsetGroup = addPart(selectOwner, everyoneSID), addPart(selectGroup, everyoneSID)
	if descriptor.OffsetDacl = addPart(selectDACL, message.Encode(acl, everyoneSID)); descriptor.OffsetDacl != 0 {
		descriptor.Control |= controlDACLPresent
	}
	output := message.Encode(descriptor, parts)
	if len(output) > int(body.OutputBufferLength) {
		return message.Encode(message.ErrorResponse{StructureSize: 9, ByteCount: 4}, uint32(len(output))), ntstatus.BufferTooSmall
	}
	return encodeOutput(output), nil
}
