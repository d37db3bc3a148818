//nolint:revive // The names are those of the specification, which documents them.
package message

import "github.com/blindfs/blindfs/internal/client/winfs/ntstatus"

const (
	Dialect311      uint16 = 0x0311
	DialectWildcard uint16 = 0x02FF

	SigningEnabled  = 0x1
	SigningRequired = 0x2

	CapabilityLargeMTU = 0x4

	ContextPreauthIntegrity uint16 = 0x1
	ContextSigning          uint16 = 0x8
	HashSHA512              uint16 = 0x1

	SessionFlagBinding = 0x1

	ShareTypeDisk      = 0x1
	ShareTypePipe      = 0x2
	ShareFlagNoCaching = 0x30
)

type NegotiateRequest struct {
	StructureSize, DialectCount, SecurityMode uint16
	_                                         uint16
	Capabilities                              uint32
	ClientGUID                                [16]byte
	NegotiateContextOffset                    uint32
	NegotiateContextCount                     uint16
	_                                         uint16
}

type NegotiateResponse struct {
	StructureSize, SecurityMode, DialectRevision, NegotiateContextCount uint16
	ServerGUID                                                          [16]byte
	Capabilities, MaxTransactSize, MaxReadSize, MaxWriteSize            uint32
	SystemTime, ServerStartTime                                         FileTime
	SecurityBufferOffset, SecurityBufferLength                          uint16
	NegotiateContextOffset                                              uint32
}

type NegotiateContext struct {
	ContextType, DataLength uint16
	_                       uint32
}

// AppendNegotiateContext appends a context, whose data are parts, to a message or its body.
func AppendNegotiateContext(encoded []byte, contextType uint16, parts ...any) []byte {
	data := Encode(parts...)
	return append(Pad(encoded, 8), Encode(NegotiateContext{ContextType: contextType, DataLength: uint16(len(data))}, data)...)
}

// ParseNegotiateContexts returns the data of count contexts by type.
func ParseNegotiateContexts(encoded []byte, offset uint32, count uint16) (map[uint16][]byte, error) {
	contexts := map[uint16][]byte{}
	for range count {
		fixed, _ := Slice(encoded, offset, uint16(SizeOf[NegotiateContext]()))
		context, err := Decode[NegotiateContext](fixed)
		if err == nil {
			contexts[context.ContextType], err = Slice(encoded, offset+uint32(len(fixed)), context.DataLength)
		}
		if err != nil {
			return nil, err
		}
		offset += (uint32(len(fixed)) + uint32(context.DataLength) + 7) &^ 7
	}
	return contexts, nil
}

// ParseAlgorithms returns the IDs in the data of a context that starts with their count, and has them from offset on.
func ParseAlgorithms(data []byte, offset int) ([]uint16, error) {
	count, _ := Decode[uint16](data)
	if count == 0 || offset > len(data) {
		return nil, ntstatus.InvalidParameter
	}
	return DecodeArray[uint16](data[offset:], int(count))
}

type SessionSetupRequest struct {
	StructureSize                              uint16
	Flags, SecurityMode                        uint8
	Capabilities, Channel                      uint32
	SecurityBufferOffset, SecurityBufferLength uint16
	PreviousSessionID                          uint64
}

type SessionSetupResponse struct {
	StructureSize, SessionFlags, SecurityBufferOffset, SecurityBufferLength uint16
}

type TreeConnectRequest struct {
	StructureSize, Flags, PathOffset, PathLength uint16
}

type TreeConnectResponse struct {
	StructureSize                           uint16
	ShareType                               uint8
	_                                       uint8
	ShareFlags, Capabilities, MaximalAccess uint32
}

// EmptyBody is that of ECHO, CANCEL, LOGOFF and TREE_DISCONNECT, and of the responses to FLUSH and LOCK.
type EmptyBody struct {
	StructureSize uint16
	_             uint16
}

type ErrorResponse struct {
	StructureSize     uint16
	ErrorContextCount uint8
	_                 uint8
	ByteCount         uint32
}
