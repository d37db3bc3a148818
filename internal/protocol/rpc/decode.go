package rpc

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// MaxRequestElements limits the nested messages and the list elements in a client's request. Each
// takes as little as 1 byte on the wire, and up to elementMemory once it is decoded.
const MaxRequestElements = 1 << 16

// schema describes a message for countElements, indexed by field number. No message contains itself,
// so schemas are finite, and so is the nesting of a request.
type schema struct {
	name   protoreflect.FullName
	fields []schemaField
}

type schemaField struct {
	// name is empty if the message has no field with this number.
	name   protoreflect.FullName
	nested *schema
	isList bool
	// isPacked is set for a list of numbers.
	isPacked bool
}

// newSchema returns nil for a request that is not a protobuf message.
func newSchema(request Message) *schema {
	if reflected, ok := request.(protoreflect.ProtoMessage); ok {
		return describeMessage(reflected.ProtoReflect().Descriptor())
	}
	return nil
}

func describeMessage(message protoreflect.MessageDescriptor) *schema {
	s := &schema{name: message.FullName()}
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		number := int(field.Number())
		s.fields = append(s.fields, make([]schemaField, max(0, number+1-len(s.fields)))...)
		s.fields[number] = schemaField{name: field.FullName(), isList: field.IsList(), isPacked: field.IsPacked()}
		if nested := field.Message(); nested != nil {
			s.fields[number].nested = describeMessage(nested)
		}
	}
	return s
}

// countElements adds the elements of an encoded message to count, without allocating. It refuses unknown
// and duplicate fields: no validation would see their bytes, which the decoded message keeps in memory.
func (s *schema) countElements(encoded []byte, count int) (_ int, err error) {
	var seen uint64
	for len(encoded) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(encoded)
		if tagSize < 0 {
			return 0, errcode.New(errcode.InvalidArgument, "%s: %v", s.name, protowire.ParseError(tagSize))
		}
		if int(number) >= len(s.fields) || s.fields[number].name == "" || wireType == protowire.StartGroupType {
			return 0, errcode.New(errcode.InvalidArgument, "%s has no field %d of wire type %d", s.name, number, wireType)
		}
		field := &s.fields[number]
		if !field.isList && seen&(1<<number) != 0 {
			return 0, errcode.New(errcode.InvalidArgument, "%s occurs twice", field.name)
		}
		seen |= 1 << number

		var value []byte
		var size int
		if encoded = encoded[tagSize:]; wireType == protowire.BytesType {
			value, size = protowire.ConsumeBytes(encoded)
		} else {
			size = protowire.ConsumeFieldValue(number, wireType, encoded)
		}
		if size < 0 {
			return 0, errcode.New(errcode.InvalidArgument, "%s: %v", field.name, protowire.ParseError(size))
		}
		encoded = encoded[size:]

		if field.isPacked {
			count += max(1, countVarints(value))
		} else if field.isList || field.nested != nil {
			count++
		}
		if count > MaxRequestElements {
			return 0, errcode.New(errcode.TooLarge, "%s exceeds the limit of %d elements in a request", field.name, MaxRequestElements)
		}
		if field.nested != nil {
			if count, err = field.nested.countElements(value, count); err != nil {
				return 0, err
			}
		}
	}
	return count, nil
}

func countVarints(packed []byte) (count int) {
	for _, b := range packed {
		if b < 0x80 {
			count++
		}
	}
	return count
}

// decodeRequest decodes payload. It first counts the memory that a client's request will take.
func (call *serverCall) decodeRequest(payload []byte) (Message, error) {
	if call.caller.Role == RoleClient && call.handler.schema != nil {
		count, err := call.handler.schema.countElements(payload, 0)
		if err != nil {
			return nil, err
		}
		if size := int64(count) * elementMemory; size > callMemory/4 {
			if err := call.addRequestMemory(size); err != nil {
				return nil, err
			}
		}
	}
	request := call.handler.newRequest()
	if err := request.UnmarshalVTUnsafe(payload); err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "%v", err)
	}
	return request, nil
}
