package simcluster

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// level1Fields has a line for each message of the release with feature level 1: its name and its field numbers.
//
//go:embed level_1_fields.txt
var level1Fields string

var getLevel1Fields = sync.OnceValue(func() map[string][]string {
	numbers := map[string][]string{}
	for line := range strings.Lines(level1Fields) {
		words := strings.Fields(line)
		numbers[words[0]] = words[1:]
	}
	return numbers
})

// checkReleasedFields fails the test if a server of feature level 1 would refuse request for an unknown field.
func (c *Cluster) checkReleasedFields(caller rpc.Peer, methodName string, request rpc.Message) {
	if _, isProbe := request.(*wire.ReceiptKeyRequest); isProbe || caller.Role != rpc.RoleClient {
		return // Servers ignore each other's unknown fields, and a refusal answers a probe of the link.
	}
	if message, ok := request.(protoreflect.ProtoMessage); ok {
		for _, name := range listUnreleasedFields(message.ProtoReflect()) {
			if _, isReported := c.unreleasedFields.LoadOrStore(name, true); !isReported {
				c.t.Errorf("a client sent %s in %s at feature level 1", name, methodName)
			}
		}
	}
}

func listUnreleasedFields(message protoreflect.Message) (names []protoreflect.FullName) {
	for field, value := range message.Range {
		switch {
		case !slices.Contains(getLevel1Fields()[string(message.Descriptor().FullName())], strconv.Itoa(int(field.Number()))):
			names = append(names, field.FullName())
		case field.Message() != nil && field.IsList():
			for index := range value.List().Len() {
				names = append(names, listUnreleasedFields(value.List().Get(index).Message())...)
			}
		case field.Message() != nil:
			names = append(names, listUnreleasedFields(value.Message())...)
		}
	}
	return names
}
