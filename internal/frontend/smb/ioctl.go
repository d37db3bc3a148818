package smb

import (
	"cmp"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

const (
	controlEnumerateSnapshots = 0x00144064
	controlGetReparsePoint    = 0x000900A8
	// snapshotTokenLayout formats the time of a snapshot ([MS-SMB] 2.2.1.1.1).
	snapshotTokenLayout = "@GMT-2006.01.02-15.04.05"
)

// statusByServerControl refuses the controls that name no file.
var statusByServerControl = map[uint32]ntstatus.Status{
	0x00060194: ntstatus.FSDriverRequired, // FSCTL_DFS_GET_REFERRALS
	0x000601B0: ntstatus.FSDriverRequired, // FSCTL_DFS_GET_REFERRALS_EX
	0x00110018: ntstatus.NotSupported,     // FSCTL_PIPE_WAIT
	0x001401FC: ntstatus.NotSupported,     // FSCTL_QUERY_NETWORK_INTERFACE_INFO
	0x00140204: ntstatus.NotSupported,     // FSCTL_VALIDATE_NEGOTIATE_INFO, which SMB 3.1.1 has replaced
}

func (r *request) handleIoctl(body message.IoctlRequest) ([]byte, error) {
	if status, isServerControl := statusByServerControl[body.CtlCode]; isServerControl || body.Flags != message.IoctlFlagFsctl {
		return nil, cmp.Or(status, ntstatus.NotSupported)
	}
	o, err := r.findOpen(body.FileID)
	switch err := cmp.Or(err, r.checkPayloadSize(body.MaxOutputResponse)); {
	case err != nil:
		return nil, err
	case body.CtlCode == controlGetReparsePoint:
		return nil, ntstatus.NotAReparsePoint
	case body.CtlCode != controlEnumerateSnapshots:
		return nil, ntstatus.NotSupported
	}
	output, err := r.enumerateSnapshots(o, int(body.MaxOutputResponse))
	offset := uint32(message.EndOf[message.IoctlResponse]())
	fixed := message.IoctlResponse{StructureSize: 49, CtlCode: body.CtlCode, FileID: r.fileID, InputOffset: offset, OutputOffset: offset, OutputCount: uint32(len(output))}
	return selectBody(message.Encode(fixed, output), err)
}

// enumerateSnapshots returns only the count and the size if the list exceeds maxSize ([MS-SMB2] 3.3.5.15.1).
func (r *request) enumerateSnapshots(o *open, maxSize int) ([]byte, error) {
	const minSize = 16
	if maxSize < minSize {
		return nil, ntstatus.InvalidParameter
	}
	times, err := o.ListSnapshotTimes(r.ctx)
	var tokens []byte
	for _, instant := range times {
		tokens = append(tokens, message.EncodeText(instant.Format(snapshotTokenLayout)+"\x00")...)
	}
	tokens = append(tokens, 0, 0)
	fixed := message.SnapshotArray{NumberOfSnapshots: uint32(len(times)), SnapshotArraySize: uint32(len(tokens))}
	if len(times) == 0 || message.SizeOf[message.SnapshotArray]()+len(tokens) > maxSize {
		return message.Encode(fixed, uint32(0)), err
	}
	fixed.NumberOfSnapshotsReturned = fixed.NumberOfSnapshots
	return message.Encode(fixed, tokens), err
}
