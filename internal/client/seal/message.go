package seal

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Purpose separates the kinds of sealed values. Its values are part of the format and never change.
type Purpose uint8

// The purposes. New ones go at the end.
const (
	purposeBlock Purpose = iota + 1
	purposeLength
	purposeName
	PurposeOperation          // a mutation that is queued for a combiner
	PurposeResult             // the result of a mutation, such as an append offset
	PurposeAttributes         // mode, owner, times and symbolic link target
	PurposeExtendedAttributes // extended attribute names and values
	PurposePreviousKey        // the key of the previous epoch, in a keyring record
	PurposeLocks              // the locks of a session on a file
)

var purposeNames = map[Purpose]string{
	purposeBlock:              "block",
	purposeLength:             "length",
	purposeName:               "name",
	PurposeOperation:          "operation",
	PurposeResult:             "result",
	PurposeAttributes:         "attributes",
	PurposeExtendedAttributes: "extended attributes",
	PurposePreviousKey:        "previous epoch key",
	PurposeLocks:              "locks",
}

func (p Purpose) String() string {
	if name, ok := purposeNames[p]; ok {
		return name
	}
	return fmt.Sprintf("purpose %d", uint8(p))
}

const (
	// formatVersion is authenticated with every stored value, so it cannot follow format.Version. A new
	// layout needs a new key epoch, whose keyring record has a version that older clients refuse.
	formatVersion = 1

	epochSize  = 4
	headerSize = epochSize + chacha20poly1305.NonceSizeX
)

// associatedDataBuffer holds the associated data of a block, which would otherwise escape to the heap
// through the cipher.AEAD interface.
type associatedDataBuffer [64]byte

var associatedDataPool = sync.Pool{New: func() any { return new(associatedDataBuffer) }}

// SealMessage returns plaintext sealed for a purpose and bound to context. The result is
// format.SealOverhead bytes longer than plaintext, so the caller pads a plaintext of secret size.
func (f *FileKeys) SealMessage(purpose Purpose, plaintext, context []byte) []byte {
	sealed := make([]byte, len(plaintext)+format.SealOverhead)
	f.seal(sealed, purpose, plaintext, context)
	return sealed
}

// GetPlaintextRange returns the part of a buffer for SealInPlace that the plaintext takes.
func GetPlaintextRange(buffer []byte) []byte {
	return buffer[headerSize : len(buffer)-chacha20poly1305.Overhead]
}

// SealInPlace turns buffer, whose GetPlaintextRange is set, into the result of SealMessage.
func (f *FileKeys) SealInPlace(purpose Purpose, buffer, context []byte) {
	f.seal(buffer, purpose, GetPlaintextRange(buffer), context)
}

// OpenInPlace is OpenMessage, and overwrites sealed unless the error is StaleKeyEpoch.
func (f *FileKeys) OpenInPlace(purpose Purpose, sealed, context []byte) ([]byte, error) {
	return f.openMessage(sealed[min(headerSize, len(sealed)):][:0], purpose, sealed, context)
}

// OpenMessage returns the plaintext of a value that SealMessage returned for purpose and context.
func (f *FileKeys) OpenMessage(purpose Purpose, sealed, context []byte) ([]byte, error) {
	return f.openMessage(nil, purpose, sealed, context)
}

func (f *FileKeys) openMessage(destination []byte, purpose Purpose, sealed, context []byte) ([]byte, error) {
	plaintext, failure := f.open(destination, purpose, sealed, context)
	if failure != nil {
		return nil, errcode.New(failure.Code, "open %v of file %v: %s", purpose, f.file, failure.Message)
	}
	return plaintext, nil
}

// seal fills destination, which is format.SealOverhead bytes longer than plaintext.
func (f *FileKeys) seal(destination []byte, purpose Purpose, plaintext, context []byte) {
	binary.BigEndian.PutUint32(destination, f.Epoch())
	nonce := destination[epochSize:headerSize]
	rand.Read(nonce)

	buffer := associatedDataPool.Get().(*associatedDataBuffer)
	defer associatedDataPool.Put(buffer)
	f.current.Seal(destination[:headerSize], nonce, plaintext, f.encodeAssociatedData(buffer, purpose, f.Epoch(), context))
}

// open appends the plaintext of sealed to destination.
func (f *FileKeys) open(destination []byte, purpose Purpose, sealed, context []byte) ([]byte, *errcode.Error) {
	if len(sealed) < format.SealOverhead {
		return nil, errcode.New(errcode.Corrupt, "sealed size is %d, expected at least %d", len(sealed), format.SealOverhead)
	}
	epoch := binary.BigEndian.Uint32(sealed)
	if epoch == 0 {
		return nil, errcode.New(errcode.Corrupt, "key epoch is 0")
	}
	if epoch > f.Epoch() {
		return nil, errcode.New(errcode.StaleKeyEpoch, "key epoch is %d, newest known is %d", epoch, f.Epoch())
	}

	buffer := associatedDataPool.Get().(*associatedDataBuffer)
	defer associatedDataPool.Put(buffer)
	associatedData := f.encodeAssociatedData(buffer, purpose, epoch, context)
	plaintext, err := f.getCipher(epoch).Open(destination, sealed[epochSize:headerSize], sealed[headerSize:], associatedData)
	if err != nil {
		return nil, errcode.New(errcode.Corrupt, "authentication failed under key epoch %d", epoch)
	}
	return plaintext, nil
}

func (f *FileKeys) encodeAssociatedData(buffer *associatedDataBuffer, purpose Purpose, epoch uint32, context []byte) []byte {
	data := buffer[:0]
	data = append(data, formatVersion, byte(purpose))
	data = append(data, f.scope[:]...)
	data = binary.BigEndian.AppendUint32(data, epoch)
	return append(data, context...)
}
