package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/history"
)

func TestOnlyZerosOfAnOverlappingTruncateAreTrimmed(t *testing.T) {
	for name, test := range map[string]struct {
		method, data, expected string
		callTime               int64
	}{
		"overlapping truncate": {"sendfile", "ab\x00\x00", "ab", 15},
		"earlier truncate":     {"sendfile", "ab\x00\x00", "ab\x00\x00", 25},
		"later truncate":       {"sendfile", "ab\x00\x00", "ab\x00\x00", 5},
		"data after the zeros": {"sendfile", "ab\x00d", "ab\x00d", 15},
		"another method":       {"pread", "ab\x00\x00", "ab\x00\x00", 15},
	} {
		operations := []history.Operation{
			{Kind: history.Read, Method: test.method, Data: []byte(test.data), CallTime: test.callTime, ReturnTime: test.callTime + 1},
			{Kind: history.Truncate, Length: 2, CallTime: 10, ReturnTime: 20, Outcome: history.Succeeded},
		}
		trimZeroedPageTails(operations)
		require.Equal(t, test.expected, string(operations[0].Data), name)
	}
}
