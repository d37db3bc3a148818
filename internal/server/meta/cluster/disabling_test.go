package cluster

import (
	"encoding/binary"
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
	suffixes, reader := []string{"volume-a1", "volume-a2", "volume-a3", "volume-b1", "volume-c1", "volume-c2", "volume-d1", "volume-d2"}, sortedKeyReader{}
	for _, suffix := range suffixes {
		reader.keys = append(reader.keys, string([]byte{prefixApproval})+suffix)
	}
	listPages := func(hiddenVolume, firstToken string, pageSize int) (visited []string) {
		isHidden := func(volume uint64) bool { return volume == binary.BigEndian.Uint64([]byte(hiddenVolume)) }
		request := &wire.FindMemberDevicesRequest{PageToken: []byte(firstToken)}
		for more := true; more; more = len(request.PageToken) > 0 {
			response := &wire.FindMemberDevicesResponse{}
			scanApprovalPage(reader, request, response, new(maxSearchedApprovals-pageSize), isHidden, func(value []byte) { visited = append(visited, string(value[1:])) })
			request.PageToken = response.NextPageToken
			require.NotRegexp(t, "^"+hiddenVolume+".", string(request.PageToken), "the token reveals a device key")
		}
		return visited
	}
	for pageSize := 1; pageSize <= len(suffixes); pageSize++ {
		for _, hiddenVolume := range []string{"volume-a", "volume-c", "volume-z"} {
			require.Equal(t, suffixes, listPages(hiddenVolume, "", pageSize))
		}
		require.Equal(t, suffixes[4:], listPages("volume-c", "volume-c2", pageSize), "a forged token probes for a device key")
	}
}
