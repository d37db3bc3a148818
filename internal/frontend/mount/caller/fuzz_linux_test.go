package caller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParseSystemCall checks that a parsed call, printed as the kernel prints it, parses to itself.
func FuzzParseSystemCall(f *testing.F) {
	f.Add("328 0x3 0x7ffc 0x1 0x0 0x0 0x10 0x7ffd 0x7f12\n")
	f.Add("running\n")
	f.Fuzz(func(t *testing.T, line string) {
		call, ok := parseSystemCall(line)
		if !ok {
			return
		}
		printed := fmt.Sprint(call.Number)
		for _, argument := range call.Arguments {
			printed += fmt.Sprintf(" %#x", argument)
		}
		reparsed, ok := parseSystemCall(printed + " 0x1 0x1\n")
		require.True(t, ok)
		require.Equal(t, call, reparsed)
	})
}

func FuzzParseFileSizeLimit(f *testing.F) {
	f.Add(uint64(4096), "unlimited            bytes\nMax data size")
	f.Fuzz(func(t *testing.T, limit uint64, suffix string) {
		parseFileSizeLimit(suffix)
		require.Equal(t, limit, parseFileSizeLimit(fmt.Sprintf("Limit\n%-25s %-20d %s", "Max file size", limit, suffix)))
	})
}
