package mount_test

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// The reader continues at its offset, like tail -f. It sees the true order only if the batch's timer commits it early.
func TestReaderFollowsBufferedAppend(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "--write-back")
	defer blockForks()()
	f.writeFile(f.onB("log"), "")
	reader, log := f.openFile(f.onB("log"), os.O_RDONLY), f.openFile(f.onB("log"), os.O_WRONLY|os.O_APPEND)
	readToEnd := func() string {
		data, err := io.ReadAll(reader)
		require.NoError(t, err)
		return string(data)
	}
	f.writeString(log, "record of B\n")
	actual := readToEnd()
	f.writeString(f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND), "record of A\n")
	require.NoError(t, log.Close())
	actual += readToEnd()
	expected := readFile(t, f.onA("log"))
	require.Contains(t, []string{"record of A\nrecord of B\n", "record of B\nrecord of A\n"}, expected)
	knownbug.ExpectIntermittentFailure(t, "node3", func(t require.TestingT) { require.Equal(t, expected, actual) })
}
