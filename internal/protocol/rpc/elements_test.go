package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"
)

// FuzzCountElements checks that the count is never below the number of elements that decoding allocates.
func FuzzCountElements(f *testing.F) {
	f.Add([]byte("\x12\x00\x12\x02\x1a\x00\x2a\x01a"))
	messageSchema := describeMessage(new(descriptorpb.EnumDescriptorProto).ProtoReflect().Descriptor())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message descriptorpb.EnumDescriptorProto
		count, err := messageSchema.countElements(encoded, 0)
		if err == nil && proto.Unmarshal(encoded, &message) == nil {
			require.GreaterOrEqual(t, count, len(message.Value)+len(message.ReservedRange)+len(message.ReservedName))
		}
	})
}
