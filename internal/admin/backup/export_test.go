package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// EditRecords returns a copy of a backup with edited records and matching checksums.
func EditRecords(t *testing.T, stream []byte, edit func(*wire.BackupRecord)) []byte {
	reader, err := newStreamReader(bytes.NewReader(stream))
	require.NoError(t, err)
	var output bytes.Buffer
	writer, err := newStreamWriter(&output, reader.header)
	require.NoError(t, err)
	_, err = reader.visitRecords(func(record *wire.BackupRecord) error {
		record = proto.CloneOf(record) // The reader still needs the original.
		edit(record)
		return writer.writeFrame(record)
	})
	require.NoError(t, err)
	return output.Bytes()
}
