package simcluster

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// level2Fields has a line for each message of the release with feature level 2: its name and its field numbers.
//
//go:embed level_2_fields.txt
var level2Fields string

// level2Methods has a line for each method of that release.
//
//go:embed level_2_methods.txt
var level2Methods string

var getLevel2Methods = sync.OnceValue(func() []string { return strings.Fields(level2Methods) })

var getLevel2Fields = sync.OnceValue(func() map[string][]string {
	numbers := map[string][]string{}
	for line := range strings.Lines(level2Fields) {
		words := strings.Fields(line)
		numbers[words[0]] = words[1:]
	}
	return numbers
})

// checkReleasedFields fails the test if a server of feature level 2 would refuse request for an unknown method or field.
func (c *Cluster) checkReleasedFields(caller rpc.Peer, methodName string, request rpc.Message) {
	if caller.Role != rpc.RoleClient {
		return // Servers ignore each other's unknown fields.
	}
	if !slices.Contains(getLevel2Methods(), methodName) {
		if _, isReported := c.unreleasedFields.LoadOrStore(methodName, true); !isReported {
			c.t.Errorf("a client called %s at feature level 2", methodName)
		}
	}
	if message, ok := request.(protoreflect.ProtoMessage); ok {
		for _, name := range listUnreleasedFields(message.ProtoReflect()) {
			if _, isReported := c.unreleasedFields.LoadOrStore(name, true); !isReported {
				c.t.Errorf("a client sent %s in %s at feature level 2", name, methodName)
			}
		}
	}
}

func listUnreleasedFields(message protoreflect.Message) (names []protoreflect.FullName) {
	for field, value := range message.Range {
		switch {
		case !slices.Contains(getLevel2Fields()[string(message.Descriptor().FullName())], strconv.Itoa(int(field.Number()))):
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
