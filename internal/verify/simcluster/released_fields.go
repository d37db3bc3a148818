package simcluster

import (
	"embed"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// releaseFiles has two files for each released feature level. One has a line for each message, with its name and its field
// numbers, and the other a line for each method.
//
//go:embed level_*.txt
var releaseFiles embed.FS

// releasedProtocol is what the release with one feature level accepts.
type releasedProtocol struct {
	methodNames  []string
	fieldNumbers map[string][]string
}

var getReleasedProtocols = sync.OnceValue(func() map[uint32]releasedProtocol {
	protocols := map[uint32]releasedProtocol{}
	for level := uint32(format.MinFeatureLevel); level < format.CurrentFeatureLevel; level++ {
		protocol := releasedProtocol{methodNames: strings.Fields(readReleaseFile(level, "methods")), fieldNumbers: map[string][]string{}}
		for line := range strings.Lines(readReleaseFile(level, "fields")) {
			words := strings.Fields(line)
			protocol.fieldNumbers[words[0]] = words[1:]
		}
		protocols[level] = protocol
	}
	return protocols
})

func readReleaseFile(level uint32, kind string) string {
	data, err := releaseFiles.ReadFile(fmt.Sprintf("level_%d_%s.txt", level, kind))
	if err != nil {
		panic(err)
	}
	return string(data)
}

// checkReleasedFields fails the test if a server of Options.FeatureLevel would refuse request for an unknown method or field.
func (c *Cluster) checkReleasedFields(caller rpc.Peer, methodName string, request rpc.Message) {
	if caller.Role != rpc.RoleClient {
		return // Servers ignore each other's unknown fields.
	}
	level := c.options.FeatureLevel
	protocol := getReleasedProtocols()[level]
	if !slices.Contains(protocol.methodNames, methodName) {
		if _, isReported := c.unreleasedFields.LoadOrStore(methodName, true); !isReported {
			c.t.Errorf("a client called %s at feature level %d", methodName, level)
		}
	}
	if message, ok := request.(protoreflect.ProtoMessage); ok {
		for _, name := range protocol.listUnreleasedFields(message.ProtoReflect()) {
			if _, isReported := c.unreleasedFields.LoadOrStore(name, true); !isReported {
				c.t.Errorf("a client sent %s in %s at feature level %d", name, methodName, level)
			}
		}
	}
}

func (p releasedProtocol) listUnreleasedFields(message protoreflect.Message) (names []protoreflect.FullName) {
	for field, value := range message.Range {
		switch {
		case !slices.Contains(p.fieldNumbers[string(message.Descriptor().FullName())], strconv.Itoa(int(field.Number()))):
			names = append(names, field.FullName())
		case field.Message() != nil && field.IsList():
			for index := range value.List().Len() {
				names = append(names, p.listUnreleasedFields(value.List().Get(index).Message())...)
			}
		case field.Message() != nil:
			names = append(names, p.listUnreleasedFields(value.Message())...)
		}
	}
	return names
}
