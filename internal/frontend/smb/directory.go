package smb

import (
	"cmp"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// entryLayout has what a class of listings puts between DirectoryInformation and the name: zeros for the size of the
// EAs and the short name, the file ID, and zeros for the rest of a 128-bit ID.
type entryLayout struct {
	leadingZeroCount  int
	hasID             bool
	trailingZeroCount int
}

var entryLayouts = map[uint8]entryLayout{
	message.ClassNames:           {},
	message.ClassDirectory:       {},
	message.ClassFullDirectory:   {4, false, 0},
	message.ClassBothDirectory:   {30, false, 0},
	message.ClassIDFullDirectory: {8, true, 0},
	message.ClassIDBothDirectory: {32, true, 0},
	message.ClassIDExtdDirectory: {8, true, 8},
}

func encodeEntry(class uint8, entry winfs.Entry) []byte {
	name, layout := message.EncodeText(entry.Name), entryLayouts[class]
	if class == message.ClassNames {
		return message.Encode(message.NamesInformation{FileNameLength: uint32(len(name))}, name)
	}
	encoded := message.Encode(message.DirectoryInformation{
		FileTimes: encodeTimes(entry.Times), EndOfFile: entry.Size, AllocationSize: entry.AllocationSize,
		FileAttributes: uint32(entry.Attributes), FileNameLength: uint32(len(name)),
	}, make([]byte, layout.leadingZeroCount))
	if layout.hasID {
		encoded = message.Encode(encoded, entry.ID, make([]byte, layout.trailingZeroCount))
	}
	return append(encoded, name...)
}

func (r *request) handleQueryDirectory(body message.QueryDirectoryRequest) ([]byte, error) {
	o, err := r.findOpen(body.FileID)
	pattern, patternErr := message.SliceText(r.Bytes, body.FileNameOffset, body.FileNameLength)
	if err := cmp.Or(err, patternErr, r.checkPayloadSize(body.OutputBufferLength)); err != nil {
		return nil, err
	}
	if _, isKnown := entryLayouts[body.FileInformationClass]; !isKnown {
		return nil, ntstatus.InvalidInfoClass
	}
	output := message.List{Alignment: 8, MaxSize: int(body.OutputBufferLength)}
	err = o.List(r.ctx, pattern, body.Flags&(message.QueryRestartScans|message.QueryReopen) != 0, func(entry winfs.Entry) bool {
		return (body.Flags&message.QuerySingleEntry == 0 || len(output.Bytes) == 0) && output.Append(encodeEntry(body.FileInformationClass, entry))
	})
	if err == nil && len(output.Bytes) == 0 {
		err = ntstatus.InfoLengthMismatch
	}
	return selectBody(encodeOutput(output.Bytes), err)
}

func (r *request) handleChangeNotify(body message.ChangeNotifyRequest) ([]byte, error) {
	o, err := r.findOpen(body.FileID)
	if err := cmp.Or(err, r.checkPayloadSize(body.OutputBufferLength)); err != nil {
		return nil, err
	}
	changes, err := o.WaitForChanges(r.ctx, winfs.ChangeFilter(body.CompletionFilter), body.Flags&message.NotifyWatchTree != 0, r.beginWait)
	output := message.List{Alignment: 4, MaxSize: int(body.OutputBufferLength)}
	for _, change := range changes {
		name := message.EncodeText(change.Path)
		if !output.Append(message.Pad(message.Encode(message.NotifyInformation{Action: uint32(change.Action), FileNameLength: uint32(len(name))}, name), 4)) {
			return nil, ntstatus.NotifyEnumDir
		}
	}
	return selectBody(encodeOutput(output.Bytes), err)
}
