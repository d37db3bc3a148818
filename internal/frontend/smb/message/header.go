// Package message has the wire structures of SMB 3.1.1 ([MS-SMB2] 2.2) and of its information classes ([MS-FSCC]).
// Each structure is the fixed part of a message, as encoding/binary lays it out, with the specification's field names.
package message

import (
	"crypto/sha512"
	"encoding/binary"
	"io"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
)

// HeaderSize is the size of a Header. The offsets in a message count from the start of that.
const HeaderSize = 64

// ProtocolID starts each SMB 2 and 3 message, and LegacyProtocolID each of SMB 1.
var (
	ProtocolID       = [4]byte{0xFE, 'S', 'M', 'B'}
	LegacyProtocolID = [4]byte{0xFF, 'S', 'M', 'B'}
)

// Command is the type of a message.
type Command uint16

// The commands.
const (
	Negotiate Command = iota
	SessionSetup
	Logoff
	TreeConnect
	TreeDisconnect
	Create
	Close
	Flush
	Read
	Write
	Lock
	Ioctl
	Cancel
	Echo
	QueryDirectory
	ChangeNotify
	QueryInfo
	SetInfo
	OplockBreak
)

// The flags of a Header.
const (
	FlagResponse uint32 = 1 << iota
	FlagAsync
	FlagRelated
	FlagSigned
	FlagPriorityMask uint32 = 0x70
)

// Header starts each message.
type Header struct {
	ProtocolID    [4]byte
	StructureSize uint16
	CreditCharge  uint16
	Status        ntstatus.Status
	Command       Command
	Credits       uint16
	Flags         uint32
	NextCommand   uint32
	MessageID     uint64
	// With FlagAsync, these two are the halves of the async ID.
	ProcessID, TreeID uint32
	SessionID         uint64
	Signature         [16]byte
}

// GetAsyncID requires FlagAsync.
func (h Header) GetAsyncID() uint64 { return uint64(h.TreeID)<<32 | uint64(h.ProcessID) }

// SetAsyncID also sets FlagAsync.
func (h *Header) SetAsyncID(id uint64) {
	h.Flags, h.ProcessID, h.TreeID = h.Flags|FlagAsync, uint32(id), uint32(id>>32)
}

// Message is one request or response, with the padding that follows it in a compound.
type Message struct {
	Header
	Bytes []byte
}

// Split returns the messages of a frame, of which there can be maxCount.
func Split(frame []byte, maxCount int) (messages []Message, err error) {
	for len(messages) < maxCount {
		header, err := Decode[Header](frame)
		if err != nil || header.ProtocolID != ProtocolID || header.StructureSize != HeaderSize {
			break
		}
		if header.NextCommand == 0 {
			return append(messages, Message{header, frame}), nil
		}
		if header.NextCommand < HeaderSize || header.NextCommand%8 != 0 || uint64(header.NextCommand) > uint64(len(frame)) {
			break
		}
		messages, frame = append(messages, Message{header, frame[:header.NextCommand]}), frame[header.NextCommand:]
	}
	return nil, ntstatus.InvalidParameter
}

// Chain pads a message that another follows in its frame, and sets its NextCommand.
func Chain(encoded []byte) []byte {
	encoded = Pad(encoded, 8)
	binary.LittleEndian.PutUint32(encoded[20:], uint32(len(encoded)))
	return encoded
}

// ReadFrame reads the payload of one frame of the TCP transport ([MS-SMB2] 2.1).
func ReadFrame(reader io.Reader, maxSize uint32) ([]byte, error) {
	var size uint32
	if err := binary.Read(reader, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > maxSize {
		return nil, ntstatus.InvalidParameter
	}
	frame := make([]byte, size)
	_, err := io.ReadFull(reader, frame)
	return frame, err
}

// BuildFrame returns the buffers of the frame that has messages.
func BuildFrame(messages ...[]byte) [][]byte {
	size := 0
	for _, encoded := range messages {
		size += len(encoded)
	}
	return append([][]byte{binary.BigEndian.AppendUint32(nil, uint32(size))}, messages...)
}

// PreauthHash is the digest of the messages that negotiate a connection and set up a session.
type PreauthHash [sha512.Size]byte

// Extend adds a message to the digest.
func (h *PreauthHash) Extend(encoded []byte) {
	*h = sha512.Sum512(append(h[:len(h):len(h)], encoded...))
}
