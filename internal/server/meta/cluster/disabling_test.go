package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// sortedKeyReader has each of its keys as that key's value.
type sortedKeyReader struct {
	kv.Reader
	keys []string
}

func (r sortedKeyReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	for _, key := range r.keys {
		if string(lower) <= key && key < string(upper) && !visit([]byte(key), []byte(key)) {
			return
		}
	}
}

func TestApprovalPagesVisitEachApprovalOnce(t *testing.T) {
	suffixes, reader := []string{"a1", "a2", "a3", "b1", "c1", "c2", "d1", "d2"}, sortedKeyReader{}
	for _, suffix := range suffixes {
		reader.keys = append(reader.keys, string([]byte{prefixApproval})+suffix)
	}
	listPages := func(prefixes []string, pageSize int) (visited []string) {
		request := &wire.FindMemberDevicesRequest{}
		for more := true; more; more = len(request.PageToken) > 0 {
			response := &wire.FindMemberDevicesResponse{}
			scanApprovalPage(reader, prefixes, request, response, new(maxSearchedApprovals-pageSize), func(value []byte) { visited = append(visited, string(value[1:])) })
			request.PageToken = response.NextPageToken
		}
		return visited
	}
	for pageSize := 1; pageSize <= len(suffixes); pageSize++ {
		require.Equal(t, suffixes, listPages(allVolumePrefixes, pageSize))
		require.Equal(t, slices.Concat(suffixes[:3], suffixes[4:]), listPages([]string{"a", "c", "d"}, pageSize))
	}
}
