package mount_test

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The reader continues at its offset, like tail -f.
func TestReaderFollowsBufferedAppend(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const localRecord, otherRecord = "record of B\n", "record of A\n"
	readToEnd := func(f *fixture, reader *os.File) string {
		data, err := io.ReadAll(reader)
		require.NoError(f, err)
		return string(data)
	}
	root := newFixture(t, "--write-back")
	for name, consumeRecord := range map[string]func(*fixture, *os.File) string{
		"Read": readToEnd,
		"Copy": func(f *fixture, reader *os.File) string {
			_, err := unix.CopyFileRange(int(reader.Fd()), nil, int(f.openFile(f.onB("copy"), os.O_WRONLY|os.O_CREATE).Fd()), nil, len(localRecord), 0)
			require.NoError(f, err)
			return readFile(f.T, f.onB("copy"))
		},
		"Seek": func(f *fixture, reader *os.File) string {
			_, err := reader.Seek(0, io.SeekEnd)
			require.NoError(f, err)
			return localRecord
		},
	} {
		for order, isReaderFirst := range map[string]bool{"OpenedBeforeWrite": true, "OpenedAfterWrite": false} {
			root.runCase(name+order, func(f *fixture) {
				defer blockForks()()
				f.writeFile(f.onB("log"), "")
				var reader *os.File
				if isReaderFirst {
					reader = f.openFile(f.onB("log"), os.O_RDONLY)
				}
				log := f.openFile(f.onB("log"), os.O_WRONLY|os.O_APPEND)
				f.writeString(log, localRecord)
				if !isReaderFirst {
					reader = f.openFile(f.onB("log"), os.O_RDONLY)
				}
				actual := consumeRecord(f, reader)
				f.writeString(f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND), otherRecord)
				require.NoError(f, log.Close())
				actual += readToEnd(f, reader)
				expected := readFile(f.T, f.onA("log"))
				require.Contains(f, []string{otherRecord + localRecord, localRecord + otherRecord}, expected)
				require.Equal(f, expected, actual)
			})
		}
	}
}
