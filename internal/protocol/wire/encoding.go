package wire

import "fmt"

type unmarshaler interface{ UnmarshalVTUnsafe([]byte) error }

// MustMarshal encodes message. Generated code fails only if the message is modified meanwhile.
func MustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}

// MustUnmarshal decodes a result of MustMarshal that was stored under a checksum, so a failure is a
// defect. message aliases stored.
func MustUnmarshal(message unmarshaler, stored []byte) {
	if err := message.UnmarshalVTUnsafe(stored); err != nil {
		panic(fmt.Sprintf("decode stored %T: %v", message, err))
	}
}

// DecodeStored is MustUnmarshal into a new message. It returns nil if stored is nil.
func DecodeStored[Message any, Pointer interface {
	*Message
	unmarshaler
}](stored []byte) Pointer {
	if stored == nil {
		return nil
	}
	message := Pointer(new(Message))
	MustUnmarshal(message, stored)
	return message
}
