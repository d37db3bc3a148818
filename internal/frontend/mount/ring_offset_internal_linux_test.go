package mount

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A queue also has the entries of earlier calls and of other files.
func TestIsAtCurrentOffset(t *testing.T) {
	const offset, current, read, write = 5, math.MaxUint64, 22, 23
	createFile := func() uint32 {
		file, err := os.CreateTemp(t.TempDir(), "")
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		_, err = file.Write(make([]byte, offset))
		require.NoError(t, err)
		return uint32(file.Fd())
	}
	own, other := createFile(), createFile()
	var stat unix.Stat_t
	require.NoError(t, unix.Fstat(int(own), &stat))
	request := directRequest{inodeNumber: stat.Ino, offset: offset, threadID: uint32(os.Getpid()), isWrite: true}
	atCurrent := submissionEntry{opcode: write, descriptor: own, offset: current}
	for name, test := range map[string]struct {
		entries  []submissionEntry
		expected bool
	}{
		"NoEntries":           {nil, false},
		"Current":             {[]submissionEntry{atCurrent}, true},
		"OtherFile":           {[]submissionEntry{{opcode: write, descriptor: other, offset: current}}, false},
		"OtherDirection":      {[]submissionEntry{{opcode: read, descriptor: own, offset: current}}, false},
		"Append":              {[]submissionEntry{{opcode: write, descriptor: own, offset: current, callFlags: unix.RWF_APPEND}}, false},
		"FixedFile":           {[]submissionEntry{{opcode: write, entryFlags: fixedFileFlag, descriptor: own, offset: current}}, false},
		"Explicit":            {[]submissionEntry{atCurrent, {opcode: write, descriptor: own, offset: offset}}, false},
		"ExplicitOnFixedFile": {[]submissionEntry{atCurrent, {opcode: write, entryFlags: fixedFileFlag, offset: offset}}, false},
		"ExplicitOnOtherFile": {[]submissionEntry{atCurrent, {opcode: write, descriptor: other, offset: offset}}, true},
	} {
		require.Equal(t, test.expected, isAtCurrentOffset(request, test.entries), name)
	}
	request.offset++
	require.False(t, isAtCurrentOffset(request, []submissionEntry{atCurrent}), "the descriptor has another offset")
}
