package message

import (
	"encoding/binary"
	"time"
	"unicode/utf16"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
)

// Decode returns the structure at the start of data.
func Decode[T any](data []byte) (structure T, err error) {
	if _, err := binary.Decode(data, binary.LittleEndian, &structure); err != nil {
		return structure, ntstatus.InvalidParameter
	}
	return structure, nil
}

// DecodeArray returns the count structures at the start of data.
func DecodeArray[T any](data []byte, count int) ([]T, error) {
	if count > len(data)/SizeOf[T]() {
		return nil, ntstatus.InvalidParameter
	}
	structures := make([]T, count)
	_, err := binary.Decode(data, binary.LittleEndian, structures)
	return structures, err
}

// SizeOf returns the encoded size of T.
func SizeOf[T any]() int { return binary.Size(new(T)) }

// EndOf returns the offset of the variable part of a message whose body is T.
func EndOf[T any]() uint16 { return uint16(HeaderSize + SizeOf[T]()) }

// Encode concatenates structures, integers and slices of those.
func Encode(parts ...any) (encoded []byte) {
	for _, part := range parts {
		var err error
		if encoded, err = binary.Append(encoded, binary.LittleEndian, part); err != nil {
			panic(err) // The type of part has no fixed size.
		}
	}
	return encoded
}

// Slice returns length bytes of data from offset on. The offset of an empty slice is ignored.
func Slice[Offset, Length uint16 | uint32](data []byte, offset Offset, length Length) ([]byte, error) {
	if length == 0 {
		return nil, nil
	}
	end := uint64(offset) + uint64(length)
	if end > uint64(len(data)) {
		return nil, ntstatus.InvalidParameter
	}
	return data[offset:end:end], nil
}

// Pad appends zeros up to a multiple of alignment.
func Pad(data []byte, alignment int) []byte {
	return append(data, make([]byte, -len(data)&(alignment-1))...)
}

// EncodeText returns text as UTF-16.
func EncodeText(text string) []byte { return Encode(utf16.Encode([]rune(text))) }

// SliceText is Slice for UTF-16. It refuses an unpaired surrogate, which UTF-8 cannot store.
func SliceText[Offset, Length uint16 | uint32](data []byte, offset Offset, length Length) (string, error) {
	encoded, err := Slice(data, offset, length)
	if err != nil || length%2 != 0 {
		return "", ntstatus.InvalidParameter
	}
	units, _ := DecodeArray[uint16](encoded, len(encoded)/2)
	text := string(utf16.Decode(units))
	if string(EncodeText(text)) != string(encoded) {
		return "", ntstatus.ObjectNameInvalid
	}
	return text, nil
}

// List builds a list of entries that each start with the 32-bit offset of the next.
type List struct {
	// Alignment is that of each entry. MaxSize limits the list.
	Alignment, MaxSize int
	Bytes              []byte
	lastOffset         int
}

// Append adds an entry, which must start with a zero offset, and reports whether it has fit.
func (l *List) Append(entry []byte) bool {
	offset := len(l.Bytes) + -len(l.Bytes)&(l.Alignment-1)
	if offset+len(entry) > l.MaxSize {
		return false
	}
	l.Bytes = append(Pad(l.Bytes, l.Alignment), entry...)
	binary.LittleEndian.PutUint32(l.Bytes[l.lastOffset:], uint32(offset-l.lastOffset))
	l.lastOffset = offset
	return true
}

// FileTime counts 100 ns since 1601.
type FileTime int64

const (
	ticksPerSecond = 10_000_000
	unixEpoch      = 11_644_473_600
	maxUnixSeconds = 1<<63/ticksPerSecond - unixEpoch - 1
)

// NewFileTime returns the nearest FileTime that is valid.
func NewFileTime(instant time.Time) FileTime {
	seconds := min(max(instant.Unix(), 1-unixEpoch), maxUnixSeconds)
	return FileTime((seconds+unixEpoch)*ticksPerSecond + int64(instant.Nanosecond()/100))
}

// ToTime returns the zero Time for the values up to 0, which select no time.
func (t FileTime) ToTime() time.Time {
	if t <= 0 {
		return time.Time{}
	}
	return time.Unix(int64(t)/ticksPerSecond-unixEpoch, int64(t)%ticksPerSecond*100)
}
