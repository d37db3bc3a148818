package seal

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// MaxNameLength is the length of the longest directory entry name in bytes.
	MaxNameLength = math.MaxUint8
	// namePadding is the multiple to which a name and its length byte are padded.
	namePadding = 64
	// nameHashSize equals wire.NameHashSize.
	nameHashSize = 32
)

// HashName returns the lookup key of name in directory f, for an entry that was added in an epoch from 1
// to f.Epoch(): the prefix of that epoch, and a truncated HMAC of the folded name under a key of it.
func (f *FileKeys) HashName(name string, epoch uint32) []byte {
	key := f.keys.epochKeys[epoch-1].Derive("blindfs/v1/directory-key", f.scope[:])
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte(f.keys.nameFolding.Fold(name)))
	return mac.Sum(format.AppendNameEpoch(nil, epoch))[:nameHashSize]
}

// SealName seals the name that directory f gives to child. The caller has checked that name has at
// most MaxNameLength bytes.
func (f *FileKeys) SealName(name string, child format.FileID) []byte {
	if len(name) > MaxNameLength {
		panic(fmt.Sprintf("seal: SealName called with len(name) %d", len(name)))
	}
	padded := make([]byte, getPaddedNameSize(len(name)))
	padded[0] = byte(len(name))
	copy(padded[1:], name)
	return f.SealMessage(purposeName, padded, child[:])
}

// OpenName returns the name that directory f gives to child. After a lookup by hash, the caller must
// compare the result with the name that it asked for.
func (f *FileKeys) OpenName(sealed []byte, child format.FileID) (string, error) {
	padded, err := f.OpenMessage(purposeName, sealed, child[:])
	if err != nil {
		return "", err
	}
	if len(padded) == 0 || len(padded) != getPaddedNameSize(int(padded[0])) {
		return "", errcode.New(errcode.Corrupt, "open name of file %v in directory %v: length byte does not match padded size %d", child, f.file, len(padded))
	}
	return string(padded[1:][:padded[0]]), nil
}

func getPaddedNameSize(nameLength int) int {
	return (nameLength/namePadding + 1) * namePadding
}
