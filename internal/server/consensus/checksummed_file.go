package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// A file starts with the CRC-32C of the message that follows. It is encoded as a fixed32 field, which older releases
// skip. Their files start with field 1.
const (
	checksumTag        = 15<<3 | byte(protowire.Fixed32Type)
	firstFieldTag      = 1<<3 | byte(protowire.VarintType)
	checksumPrefixSize = 5
	maxFileBytes       = 16 << 20
)

func getChecksumPrefix(message []byte) []byte {
	return binary.LittleEndian.AppendUint32([]byte{checksumTag}, crc32.Checksum(message, crc32.MakeTable(crc32.Castagnoli)))
}

func writeChecksummedFile(fs vfs.FS, directory, name string, message interface{ MarshalVT() ([]byte, error) }) error {
	encoded := wire.MustMarshal(message)
	return disk.WriteFile(fs, directory, name, append(getChecksumPrefix(encoded), encoded...))
}

// readChecksummedFile decodes a file into message. It also accepts one without a checksum.
func readChecksummedFile(fs vfs.FS, directory, name string, message rpc.Message) (exists, hasChecksum bool, err error) {
	path := fs.PathJoin(directory, name)
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, false, nil
	} else if err != nil {
		return false, false, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes))
	if err != nil {
		return false, false, err
	}
	hasChecksum = len(data) >= checksumPrefixSize && bytes.HasPrefix(data, getChecksumPrefix(data[checksumPrefixSize:]))
	if hasChecksum {
		data = data[checksumPrefixSize:]
	}
	if !hasChecksum && !bytes.HasPrefix(data, []byte{firstFieldTag}) || message.UnmarshalVTUnsafe(data) != nil {
		return false, false, newDamagedFileError(path)
	}
	return true, hasChecksum, nil
}

func newDamagedFileError(path string) error {
	return errcode.New(errcode.Corrupt, "%s is damaged; a server with peers refills an empty directory", path)
}
