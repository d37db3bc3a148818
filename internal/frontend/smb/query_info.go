package smb

import (
	"cmp"
	"math"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// infoClass answers one class of QUERY_INFO.
type infoClass struct {
	// minSize is the smallest buffer that gets a truncated answer. It is 0 if the answer has a fixed size.
	minSize int
	rights  winfs.Access
	query   func(*request, *open) ([]byte, error)
}

// fromInfo returns the query of a class that encode derives from the file's Info.
func fromInfo(encode func(*request, *open, winfs.Info) []byte) func(*request, *open) ([]byte, error) {
	return func(r *request, o *open) ([]byte, error) {
		info, err := o.Stat(r.ctx)
		return encode(r, o, info), err
	}
}

func fromConstant(value any) func(*request, *open) ([]byte, error) {
	return func(*request, *open) ([]byte, error) { return message.Encode(value), nil }
}

func fromError(status ntstatus.Status) func(*request, *open) ([]byte, error) {
	return func(*request, *open) ([]byte, error) { return nil, status }
}

var fileClasses = map[uint8]infoClass{
	message.ClassBasic: {0, winfs.ReadAttributes, fromInfo(func(_ *request, _ *open, info winfs.Info) []byte {
		return message.Encode(newBasicInformation(info))
	})},
	message.ClassStandard: {0, 0, fromInfo(func(_ *request, _ *open, info winfs.Info) []byte {
		return message.Encode(newStandardInformation(info))
	})},
	message.ClassInternal: {0, 0, fromInfo(func(_ *request, _ *open, info winfs.Info) []byte { return message.Encode(info.ID) })},
	message.ClassID: {0, 0, fromInfo(func(r *request, _ *open, info winfs.Info) []byte {
		return message.Encode([3]uint64{uint64(r.getSerialNumber()), info.ID})
	})},
	message.ClassNetworkOpen: {0, winfs.ReadAttributes, fromInfo(func(_ *request, _ *open, info winfs.Info) []byte {
		return message.Encode(summarizeInfo(info), uint32(0))
	})},
	message.ClassAttributeTag: {0, winfs.ReadAttributes, fromInfo(func(_ *request, _ *open, info winfs.Info) []byte {
		return message.Encode(info.Attributes, uint32(0))
	})},
	message.ClassCompression:   {0, 0, fromInfo(func(_ *request, _ *open, info winfs.Info) []byte { return message.Encode(info.Size, uint64(0)) })},
	message.ClassAll:           {104, winfs.ReadAttributes, queryAllInformation},
	message.ClassEA:            {0, 0, fromConstant(uint32(0))},
	message.ClassAlignment:     {0, 0, fromConstant(uint32(0))},
	message.ClassFullEA:        {0, 0, fromError(ntstatus.NoEAsOnFile)},
	message.ClassAlternateName: {0, 0, fromError(ntstatus.NotSupported)},
	message.ClassAccess:        {0, 0, func(_ *request, o *open) ([]byte, error) { return message.Encode(o.GetAccess()), nil }},
	message.ClassPosition:      {0, 0, func(_ *request, o *open) ([]byte, error) { return message.Encode(o.position.Load()), nil }},
	message.ClassMode:          {0, 0, func(_ *request, o *open) ([]byte, error) { return message.Encode(o.mode.Load()), nil }},
	message.ClassStream:        {32, 0, (*request).queryStreams},
	message.ClassNormalizedName: {8, 0, func(r *request, o *open) ([]byte, error) {
		err := o.UpdatePath(r.ctx)
		name := message.EncodeText(o.GetPath())
		return message.Encode(uint32(len(name)), name), err
	}},
}

func encodeTimes(times winfs.Times) message.FileTimes {
	return message.FileTimes{
		CreationTime: message.NewFileTime(times.Creation), LastAccessTime: message.NewFileTime(times.Access),
		LastWriteTime: message.NewFileTime(times.Write), ChangeTime: message.NewFileTime(times.Change),
	}
}

func summarizeInfo(info winfs.Info) message.FileSummary {
	return message.FileSummary{FileTimes: encodeTimes(info.Times), AllocationSize: info.AllocationSize, EndOfFile: info.Size, FileAttributes: uint32(info.Attributes)}
}

func newBasicInformation(info winfs.Info) message.BasicInformation {
	return message.BasicInformation{FileTimes: encodeTimes(info.Times), FileAttributes: uint32(info.Attributes)}
}

func newStandardInformation(info winfs.Info) message.StandardInformation {
	return message.StandardInformation{
		AllocationSize: info.AllocationSize, EndOfFile: info.Size, NumberOfLinks: info.LinkCount,
		DeletePending: info.IsDeletePending, Directory: info.Attributes&winfs.Directory != 0,
	}
}

func queryAllInformation(r *request, o *open) ([]byte, error) {
	pathResult := make(chan error)
	go func() { pathResult <- o.UpdatePath(r.ctx) }()
	info, err := o.Stat(r.ctx)
	if pathErr := <-pathResult; err == nil {
		err = pathErr
	}
	name := message.EncodeText(winfs.Separator + o.GetPath())
	return message.Encode(message.AllInformation{
		Basic: newBasicInformation(info), Standard: newStandardInformation(info), IndexNumber: info.ID, AccessFlags: uint32(o.GetAccess()),
		CurrentByteOffset: o.position.Load(), Mode: o.mode.Load(), FileNameLength: uint32(len(name)),
	}, name), err
}

func (r *request) queryStreams(o *open) ([]byte, error) {
	streams, err := o.ListStreams(r.ctx)
	output := message.List{Alignment: 8, MaxSize: math.MaxInt}
	for _, stream := range streams {
		name := message.EncodeText(":" + stream.Name + ":$DATA")
		output.Append(message.Encode(message.StreamInformation{StreamNameLength: uint32(len(name)), StreamSize: stream.Size, StreamAllocationSize: stream.AllocationSize}, name))
	}
	return output.Bytes, err
}

var classesByType = map[uint8]map[uint8]infoClass{message.InfoTypeFile: fileClasses, message.InfoTypeFileSystem: fileSystemClasses}

func (r *request) handleQueryInfo(body message.QueryInfoRequest) ([]byte, error) {
	o, err := r.findOpen(body.FileID)
	if err := cmp.Or(err, r.checkPayloadSize(body.OutputBufferLength)); err != nil {
		return nil, err
	}
	class, isKnown := classesByType[body.InfoType][body.FileInfoClass]
	switch {
	case body.InfoType == message.InfoTypeSecurity:
		return querySecurity(o, body)
	case body.InfoType == message.InfoTypeQuota:
		return nil, ntstatus.NotSupported
	case !isKnown:
		return nil, ntstatus.InvalidInfoClass
	case o.GetAccess()&class.rights != class.rights:
		return nil, ntstatus.AccessDenied
	}
	output, err := class.query(r, o)
	switch limit := int(body.OutputBufferLength); {
	case err != nil:
		return nil, err
	case limit < cmp.Or(class.minSize, len(output)):
		return nil, ntstatus.InfoLengthMismatch
	case limit < len(output):
		return encodeOutput(output[:limit]), ntstatus.BufferOverflow
	}
	return encodeOutput(output), nil
}
