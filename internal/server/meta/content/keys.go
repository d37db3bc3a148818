package content

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The key prefixes, which the package comment describes.
const (
	prefixFile byte = 0x10 + iota
	prefixPage
	prefixRelease
	prefixPinnedGenerations
	prefixPin
	prefixCreation
	prefixSweep
	prefixFeed
	prefixSummary
	prefixPlacementFence
	prefixVolumeFence
	prefixTombstoneCursor
	prefixAccessCursor
	prefixStripeRecordsEnabled
	prefixFingerprints
)

const (
	prefixRetainedIndex     byte = 0x1f
	prefixUsage             byte = 0x30
	prefixQuotaFence        byte = 0x31 // volume ID -> wire.QuotaFence.min_version
	prefixQuotaReservation  byte = 0x32
	prefixRestoreGeneration byte = 0x33 // volume ID -> a wire.RestoreID.generation, and a byte if its ClearRestore is done
	prefixSnapshotBlocks    byte = 0x3d
)

const (
	fileKeySize     = 8 + format.IDSize
	groupPrefixSize = 1 + 4
	pageKeySize     = groupPrefixSize + fileKeySize + 8
	stripeKeySize   = pageKeySize - 1
)

// FileKey identifies the contents of a file.
type FileKey struct {
	Volume format.VolumeID
	File   format.FileID
}

// NewFileKey validates the volume and file fields of a request.
func NewFileKey(volume uint64, file []byte) (FileKey, error) {
	if volume == 0 {
		return FileKey{}, errcode.New(errcode.InvalidArgument, "volume ID is 0")
	}
	id, err := format.ParseID[format.FileID](file)
	return FileKey{Volume: format.VolumeID(volume), File: id}, err
}

// Encode returns the form of key that commands carry.
func (key FileKey) Encode() []byte { return key.appendTo(make([]byte, 0, fileKeySize)) }

func (key FileKey) appendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(key.Volume)), key.File[:]...)
}

func decodeFileKey(encoded []byte) FileKey {
	return FileKey{Volume: format.VolumeID(binary.BigEndian.Uint64(encoded)), File: format.FileID(encoded[8:fileKeySize])}
}

// ParseFileKeys decodes the file keys of a command.
func ParseFileKeys(encodedKeys [][]byte) ([]FileKey, error) {
	keys := make([]FileKey, len(encodedKeys))
	for i, encoded := range encodedKeys {
		if len(encoded) != fileKeySize {
			return nil, errcode.New(errcode.InvalidArgument, "file key has %d bytes, expected %d", len(encoded), fileKeySize)
		}
		keys[i] = decodeFileKey(encoded)
	}
	return keys, nil
}

func makeFileKey(prefix byte, key FileKey) []byte {
	return key.appendTo(append(make([]byte, 0, 1+fileKeySize), prefix))
}

func makeIntegerKey(prefix byte, value uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefix), value)
}

func appendGroupPrefix(buffer []byte, group uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, prefixPage), group)
}

func makePageKey(group uint32, key FileKey, firstBlock uint64) []byte {
	return binary.BigEndian.AppendUint64(key.appendTo(appendGroupPrefix(make([]byte, 0, pageKeySize), group)), firstBlock)
}

// decodePageKey decodes the key of a page, for which died is 0, or of a retained extent.
func decodePageKey(key []byte) (file FileKey, firstBlock, died uint64) {
	if len(key) > pageKeySize {
		died = binary.BigEndian.Uint64(key[pageKeySize:])
	}
	return decodeFileKey(key[groupPrefixSize:]), binary.BigEndian.Uint64(key[pageKeySize-8:]), died
}

// makeStripeKey returns the key of the record of a page's stripe: that of the stripe's first page without
// the last byte, which is 0. So it sorts directly before the stripe's pages.
func makeStripeKey(pageKey []byte) []byte {
	key := append(make([]byte, 0, stripeKeySize), pageKey[:stripeKeySize]...)
	key[stripeKeySize-1] &^= (format.StripeBlocks - 1) >> 8
	return key
}

func isStripeKey(key []byte) bool { return len(key) == stripeKeySize && key[0] == prefixPage }

func decodeStripeKey(key []byte) (group uint32, file FileKey, firstBlock uint64) {
	file, firstBlock, _ = decodePageKey(getSuccessor(key))
	return binary.BigEndian.Uint32(key[1:]), file, firstBlock
}

func makeReleaseKey(key FileKey, died, firstBlock uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(makeFileKey(prefixRelease, key), died), firstBlock)
}

func makeCreationKey(sessionID uint64, key FileKey) []byte {
	return key.appendTo(makeIntegerKey(prefixCreation, sessionID))
}

func makePinKey(sessionID uint64, key FileKey, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(key.appendTo(makeIntegerKey(prefixPin, sessionID)), sequence)
}

// getSuccessor returns the lowest key above key.
func getSuccessor(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// decodeInteger decodes a stored integer. An absent one is 0.
func decodeInteger(value []byte) uint64 {
	if value == nil {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}
