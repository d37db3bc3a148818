package mount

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
		printed := fmt.Sprint(call.number)
		for _, argument := range call.arguments {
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

func FuzzHasMapping(f *testing.F) {
	const line = "7f0000000000-7f0000001000 r--s 00000000 00:2f 4294967298 /mnt/a file\n"
	f.Add(line)
	f.Fuzz(func(t *testing.T, maps string) {
		if !hasMapping(maps+"\n"+line, 1<<32+2) || hasMapping(maps+"\n"+line, 7) != hasMapping(maps, 7) {
			t.Fatalf("maps %q change the result for the next line", maps)
		}
	})
}
