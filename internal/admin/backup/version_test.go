package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestNewerBackupIsRefused(t *testing.T) {
	var stream bytes.Buffer
	header := &wire.BackupHeader{Version: format.Version + 1, Id: &wire.RestoreID{Volume: 1, Backup: 1}}
	writer, err := newStreamWriter(&stream, header)
	require.NoError(t, err)
	require.NoError(t, writer.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Trailer{Trailer: &wire.BackupTrailer{}}}))
	_, err = Verify(&stream)
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
}
