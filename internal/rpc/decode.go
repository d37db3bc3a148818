package rpc

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/blindfs/blindfs/internal/errcode"
)

// MaxRequestElements limits the nested messages and the elements of repeated byte fields in a
// client's request. Each takes 2 bytes on the wire and up to about 200 once it is decoded.
const MaxRequestElements = 1 << 16

const minElementSize = 2

// decodeRequest decodes payload into request. It refuses a client's request with too many elements
// before they are allocated.
func decodeRequest(caller Peer, payload []byte, request Message) error {
	if reflected, ok := request.(protoreflect.ProtoMessage); ok && caller.Role == RoleClient && len(payload) > minElementSize*MaxRequestElements {
		if _, err := countElements(reflected.ProtoReflect().Descriptor(), payload, 0); err != nil {
			return err
		}
	}
	if err := request.UnmarshalVTUnsafe(payload); err != nil {
		return errcode.New(errcode.InvalidArgument, "%v", err)
	}
	return nil
}

// countElements adds the elements of an encoded message to count. No message contains itself, so the
// depth of the recursion is small.
func countElements(message protoreflect.MessageDescriptor, encoded []byte, count int) (_ int, err error) {
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return 0, errcode.New(errcode.InvalidArgument, "%s: %v", message.Name(), protowire.ParseError(size))
		}
		field := message.Fields().ByNumber(number)
		if field != nil && wireType == protowire.BytesType && (field.IsList() || field.Message() != nil) {
			if count++; count > MaxRequestElements {
				return 0, errcode.New(errcode.TooLarge, "%s exceeds the limit of %d elements in a request", field.FullName(), MaxRequestElements)
			}
			if nested := field.Message(); nested != nil {
				_, _, tagSize := protowire.ConsumeTag(encoded)
				value, _ := protowire.ConsumeBytes(encoded[tagSize:])
				if count, err = countElements(nested, value, count); err != nil {
					return 0, err
				}
			}
		}
		encoded = encoded[size:]
	}
	return count, nil
}
