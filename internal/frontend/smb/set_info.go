package smb

import (
	"cmp"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// setter applies the input of one class of SET_INFO.
type setter func(r *request, o *open, input []byte) error

func newSetter[Fixed any](apply func(r *request, o *open, fixed Fixed, rest []byte) error) setter {
	return func(r *request, o *open, input []byte) error {
		fixed, err := message.Decode[Fixed](input)
		if err != nil {
			return ntstatus.InfoLengthMismatch
		}
		return apply(r, o, fixed, input[message.SizeOf[Fixed]():])
	}
}

var setters = map[uint8]setter{
	message.ClassBasic: newSetter(func(r *request, o *open, basic message.BasicInformation, _ []byte) error {
		// -1 and -2 stop and resume the updates of a time by the handle. They change nothing here.
		if min(basic.CreationTime, basic.LastAccessTime, basic.LastWriteTime, basic.ChangeTime) < -2 {
			return ntstatus.InvalidParameter
		}
		times := winfs.Times{Creation: basic.CreationTime.ToTime(), Access: basic.LastAccessTime.ToTime(), Write: basic.LastWriteTime.ToTime(), Change: basic.ChangeTime.ToTime()}
		return o.SetBasicInfo(r.ctx, times, winfs.Attributes(basic.FileAttributes))
	}),
	message.ClassRename: newSetter(func(r *request, o *open, rename message.RenameInformation, rest []byte) error {
		path, err := parseNewPath(rename, rest)
		if err != nil {
			return err
		}
		return o.Rename(r.ctx, path, rename.ReplaceIfExists)
	}),
	message.ClassLink: newSetter(func(r *request, o *open, link message.RenameInformation, rest []byte) error {
		path, err := parseNewPath(link, rest)
		if err != nil {
			return err
		}
		return o.Link(r.ctx, path, link.ReplaceIfExists)
	}),
	message.ClassDisposition: newSetter(func(r *request, o *open, isPending bool, _ []byte) error { return o.SetDeletePending(r.ctx, isPending) }),
	message.ClassEndOfFile:   newSetter(func(r *request, o *open, size int64, _ []byte) error { return o.SetSize(r.ctx, size) }),
	message.ClassAllocation:  newSetter(func(r *request, o *open, size int64, _ []byte) error { return o.SetAllocationSize(r.ctx, size) }),
	message.ClassFullEA:      func(*request, *open, []byte) error { return ntstatus.EAsNotSupported },
	message.ClassPosition: newSetter(func(_ *request, o *open, position uint64, _ []byte) error {
		o.position.Store(position)
		return nil
	}),
	message.ClassMode: newSetter(func(_ *request, o *open, mode uint32, _ []byte) error {
		if mode&^modeOptions != 0 || mode&uint32(winfs.DeleteOnClose) != 0 {
			return ntstatus.InvalidParameter
		}
		o.mode.Store(mode)
		return nil
	}),
}

func parseNewPath(fixed message.RenameInformation, rest []byte) (string, error) {
	if fixed.RootDirectory != 0 || fixed.FileNameLength == 0 {
		return "", ntstatus.InvalidParameter
	}
	return message.SliceText(rest, uint16(0), fixed.FileNameLength)
}

func (r *request) handleSetInfo(body message.SetInfoRequest) ([]byte, error) {
	o, err := r.findOpen(body.FileID)
	input, inputErr := message.Slice(r.Bytes, body.BufferOffset, body.BufferLength)
	switch err := cmp.Or(err, inputErr); {
	case err != nil:
		return nil, err
	case body.InfoType != message.InfoTypeFile:
		return nil, ntstatus.NotSupported
	case setters[body.FileInfoClass] == nil:
		return nil, ntstatus.InvalidInfoClass
	}
	return selectBody(message.Encode(uint16(2)), setters[body.FileInfoClass](r, o, input))
}
