package segmentlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func TestNewerRecordIsNotTakenForTornTail(t *testing.T) {
	record := make([]byte, HeaderSize)
	header{}.encode(record, 0, 0)
	record[4]++
	binary.LittleEndian.PutUint32(record[headerChecksumOffset:], crc32.Checksum(record[:headerChecksumOffset], castagnoli))
	reader := &segmentReader{file: bytes.NewReader(record), size: HeaderSize}
	_, _, err := reader.findTornTail()
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
}
