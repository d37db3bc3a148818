//nolint:revive // The names are those of the specification, which documents them.
package message

import "github.com/blindfs/blindfs/internal/client/winfs/ntstatus"

const (
	MaxImpersonationLevel = 3

	ContextExtendedAttributes = "ExtA"
	ContextSecurityDescriptor = "SecD"
	ContextMaximalAccess      = "MxAc"
	ContextTimewarp           = "TWrp"
	ContextOnDiskID           = "QFid"

	CloseFlagQueryAttributes = 0x1

	LockShared          = 0x01
	LockExclusive       = 0x02
	LockUnlock          = 0x04
	LockFailImmediately = 0x10

	IoctlFlagFsctl = 0x1

	QueryRestartScans = 0x01
	QuerySingleEntry  = 0x02
	QueryReopen       = 0x10

	NotifyWatchTree = 0x1

	InfoTypeFile       = 1
	InfoTypeFileSystem = 2
	InfoTypeSecurity   = 3
	InfoTypeQuota      = 4
)

type FileID struct{ Persistent, Volatile uint64 }

// RelatedFileID stands for the file of the previous request in a compound.
var RelatedFileID = FileID{1<<64 - 1, 1<<64 - 1}

type CreateRequest struct {
	StructureSize                                                                uint16
	SecurityFlags, RequestedOplockLevel                                          uint8
	ImpersonationLevel                                                           uint32
	_                                                                            [16]byte
	DesiredAccess, FileAttributes, ShareAccess, CreateDisposition, CreateOptions uint32
	NameOffset, NameLength                                                       uint16
	CreateContextsOffset, CreateContextsLength                                   uint32
}

type CreateResponse struct {
	StructureSize      uint16
	OplockLevel, Flags uint8
	CreateAction       uint32
	FileSummary
	_                                          uint32
	FileID                                     FileID
	CreateContextsOffset, CreateContextsLength uint32
}

type CreateContext struct {
	Next                   uint32
	NameOffset, NameLength uint16
	_                      uint16
	DataOffset             uint16
	DataLength             uint32
}

// EncodeCreateContext returns an entry of a List. name has 4 bytes.
func EncodeCreateContext(name string, parts ...any) []byte {
	data := Encode(parts...)
	return Encode(CreateContext{NameOffset: 16, NameLength: 4, DataOffset: 24, DataLength: uint32(len(data))}, []byte(name), uint32(0), data)
}

// ParseCreateContexts returns the data of each context in a list by name.
func ParseCreateContexts(list []byte) (map[string][]byte, error) {
	contexts := map[string][]byte{}
	for len(list) > 0 {
		context, err := Decode[CreateContext](list)
		if err != nil || context.NameLength < 4 || context.Next%8 != 0 || uint64(context.Next) >= uint64(len(list)) {
			return nil, ntstatus.InvalidParameter
		}
		entry := list
		if list = nil; context.Next != 0 {
			entry, list = entry[:context.Next], entry[context.Next:]
		}
		name, err := Slice(entry, context.NameOffset, context.NameLength)
		if err == nil {
			contexts[string(name)], err = Slice(entry, context.DataOffset, context.DataLength)
		}
		if err != nil {
			return nil, err
		}
	}
	return contexts, nil
}

// HandleRequest is that of CLOSE and FLUSH.
type HandleRequest struct {
	StructureSize, Flags uint16
	_                    uint32
	FileID               FileID
}

type CloseResponse struct {
	StructureSize, Flags uint16
	_                    uint32
	FileSummary
}

type ReadRequest struct {
	StructureSize                                uint16
	Padding, Flags                               uint8
	Length                                       uint32
	Offset                                       uint64
	FileID                                       FileID
	MinimumCount, Channel, RemainingBytes        uint32
	ReadChannelInfoOffset, ReadChannelInfoLength uint16
}

type ReadResponse struct {
	StructureSize                    uint16
	DataOffset                       uint8
	_                                uint8
	DataLength, DataRemaining, Flags uint32
}

type WriteRequest struct {
	StructureSize, DataOffset                      uint16
	Length                                         uint32
	Offset                                         uint64
	FileID                                         FileID
	Channel, RemainingBytes                        uint32
	WriteChannelInfoOffset, WriteChannelInfoLength uint16
	Flags                                          uint32
}

type WriteResponse struct {
	StructureSize uint16
	_             uint16
	Count         uint32
	_             [8]byte
}

type LockRequest struct {
	StructureSize, LockCount uint16
	LockSequence             uint32
	FileID                   FileID
}

type LockElement struct {
	Offset, Length uint64
	Flags          uint32
	_              uint32
}

type IoctlRequest struct {
	StructureSize                                       uint16
	_                                                   uint16
	CtlCode                                             uint32
	FileID                                              FileID
	InputOffset, InputCount, MaxInputResponse           uint32
	OutputOffset, OutputCount, MaxOutputResponse, Flags uint32
	_                                                   uint32
}

type IoctlResponse struct {
	StructureSize                                             uint16
	_                                                         uint16
	CtlCode                                                   uint32
	FileID                                                    FileID
	InputOffset, InputCount, OutputOffset, OutputCount, Flags uint32
	_                                                         uint32
}

type SnapshotArray struct {
	NumberOfSnapshots, NumberOfSnapshotsReturned, SnapshotArraySize uint32
}

type QueryDirectoryRequest struct {
	StructureSize                  uint16
	FileInformationClass, Flags    uint8
	FileIndex                      uint32
	FileID                         FileID
	FileNameOffset, FileNameLength uint16
	OutputBufferLength             uint32
}

type ChangeNotifyRequest struct {
	StructureSize, Flags uint16
	OutputBufferLength   uint32
	FileID               FileID
	CompletionFilter     uint32
	_                    uint32
}

type QueryInfoRequest struct {
	StructureSize                                   uint16
	InfoType, FileInfoClass                         uint8
	OutputBufferLength                              uint32
	InputBufferOffset                               uint16
	_                                               uint16
	InputBufferLength, AdditionalInformation, Flags uint32
	FileID                                          FileID
}

// OutputResponse is that of QUERY_DIRECTORY, CHANGE_NOTIFY and QUERY_INFO.
type OutputResponse struct {
	StructureSize, OutputBufferOffset uint16
	OutputBufferLength                uint32
}

type SetInfoRequest struct {
	StructureSize           uint16
	InfoType, FileInfoClass uint8
	BufferLength            uint32
	BufferOffset            uint16
	_                       uint16
	AdditionalInformation   uint32
	FileID                  FileID
}
