// Package seal encrypts and authenticates everything that a client stores on servers: blocks,
// lengths, names and messages. Only client code may import it.
//
// Every sealed value has the layout
//
//	key epoch (4) | nonce (24) | ciphertext | tag (16)
//
// under XChaCha20-Poly1305, with a key that HKDF derives from the epoch key for one file. Each nonce
// is read from crypto/rand, so a crash, retry or cloned process does not repeat one. The associated
// data holds the format version, purpose, volume, file and epoch, followed by the context of the
// purpose, so a value opens only where it was sealed. docs/format.md has the byte layouts.
//
// Opening a value of an epoch newer than the keys fails with errcode.StaleKeyEpoch. The epoch field
// is not authenticated at that point, so if reloading the keyring yields no such epoch, the value is
// corrupt. Every other failure is errcode.Corrupt.
//
// All types are safe for concurrent use.
package seal

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// KeySize is the size of a Key in bytes.
const KeySize = chacha20poly1305.KeySize

// Key is a uniformly random secret.
type Key [KeySize]byte

// NewKey returns a random Key.
func NewKey() (key Key) {
	rand.Read(key[:])
	return key
}

// Derive returns HKDF-Expand(SHA-256, key, label | context). No label may be a prefix of another.
func (key Key) Derive(label string, context []byte) Key {
	derived, err := hkdf.Expand(sha256.New, key[:], label+string(context), KeySize)
	if err != nil {
		panic(err) // Expand fails only for an output of more than 255 hash blocks.
	}
	return Key(derived)
}

// Keys holds the keys of one volume. It is immutable.
type Keys struct {
	volume      format.VolumeID
	epochKeys   []Key // epochKeys[i] is the key of epoch i+1
	nameFolding naming.Folding
}

// NewKeys returns the keys of a volume. epochKeys are the keys of epochs 1, 2 and so on, and must not
// be empty.
func NewKeys(volume format.VolumeID, epochKeys ...Key) *Keys {
	if len(epochKeys) == 0 {
		panic("seal: NewKeys called without epochKeys")
	}
	return &Keys{volume: volume, epochKeys: slices.Clone(epochKeys)}
}

// WithNameFolding returns a copy of k that applies folding before it hashes a name.
func (k *Keys) WithNameFolding(folding naming.Folding) *Keys {
	return &Keys{volume: k.volume, epochKeys: k.epochKeys, nameFolding: folding}
}

// NameFolding returns the rule by which the volume compares names.
func (k *Keys) NameFolding() naming.Folding { return k.nameFolding }

// Epoch returns the newest epoch, under which all values are sealed. The first epoch is 1.
func (k *Keys) Epoch() uint32 { return uint32(len(k.epochKeys)) }

// File derives the keys of one file or directory. Callers should cache the result.
func (k *Keys) File(file format.FileID) *FileKeys {
	f := &FileKeys{keys: k, file: file}
	binary.BigEndian.PutUint64(f.scope[:], uint64(k.volume))
	copy(f.scope[8:], file[:])
	f.current = f.deriveCipher(k.Epoch())
	return f
}

// FileKeys seals and opens the values of one file or directory.
type FileKeys struct {
	keys    *Keys
	file    format.FileID
	scope   [8 + format.IDSize]byte // volume ID | file ID
	current cipher.AEAD
	retired sync.Map // epoch -> cipher.AEAD, derived on first use
}

// Epoch returns the epoch under which f seals.
func (f *FileKeys) Epoch() uint32 { return f.keys.Epoch() }

// getCipher returns the cipher of an epoch in the range 1 to f.Epoch().
func (f *FileKeys) getCipher(epoch uint32) cipher.AEAD {
	if epoch == f.Epoch() {
		return f.current
	}
	aead, ok := f.retired.Load(epoch)
	if !ok {
		aead, _ = f.retired.LoadOrStore(epoch, f.deriveCipher(epoch))
	}
	return aead.(cipher.AEAD)
}

func (f *FileKeys) deriveCipher(epoch uint32) cipher.AEAD {
	key := f.keys.epochKeys[epoch-1].Derive("blindfs/v1/file-key", f.scope[:])
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		panic(err) // NewX fails only for a wrong key size or in FIPS 140-only mode.
	}
	return aead
}
