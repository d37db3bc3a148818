package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const (
	certificateBlockType = "CERTIFICATE"
	keyBlockType         = "PRIVATE KEY"
	maxFileSize          = 1 << 20
)

// Save writes the authority's certificate and key as PEM files. It replaces no file with other contents.
func (a *Authority) Save(certificatePath, keyPath string) error {
	return a.save(certificatePath, keyPath)
}

// LoadAuthority reads the files of Authority.Save.
func LoadAuthority(certificatePath, keyPath string) (*Authority, error) {
	pair, err := loadKeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	if !pair.certificate.IsCA || pair.certificate.MaxPathLenZero {
		return nil, errcode.New(errcode.InvalidArgument, "%s is not the certificate of an authority", certificatePath)
	}
	revocations, err := ReadRevocations(certificatePath)
	if err != nil {
		return nil, err
	}
	return (&Authority{keyPair: pair}).WithRevocations(revocations)
}

// Save writes the authority's certificate and the node's certificate and key as PEM files. It replaces
// no file with other contents, so nodes can share authorityPath.
func (c *Credentials) Save(authorityPath, certificatePath, keyPath string) error {
	if err := writePEM(authorityPath, certificateBlockType, 0o644, c.authority.Raw); err != nil {
		return err
	}
	return c.save(certificatePath, keyPath)
}

// SaveCertificates is Save without the key.
func (c *Credentials) SaveCertificates(authorityPath, certificatePath string) error {
	if err := writePEM(authorityPath, certificateBlockType, 0o644, c.authority.Raw); err != nil {
		return err
	}
	return writePEM(certificatePath, certificateBlockType, 0o644, c.encodeChain()...)
}

// LoadCredentials reads the files of Credentials.Save, and checks that they belong together and have
// not expired.
func LoadCredentials(authorityPath, certificatePath, keyPath string) (*Credentials, error) {
	pair, err := loadKeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	return loadCredentials(authorityPath, certificatePath, pair.key)
}

func loadCredentials(authorityPath, certificatePath string, key ed25519.PrivateKey) (*Credentials, error) {
	authority, err := readPEM(authorityPath, certificateBlockType, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	chain, err := readPEM(certificatePath, certificateBlockType, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	c, err := newCredentials(authority[0], chain, key)
	if err != nil {
		return nil, fmt.Errorf("certificate %s is not valid under authority %s: %w", certificatePath, authorityPath, err)
	}
	return c, nil
}

func (p keyPair) save(certificatePath, keyPath string) error {
	key, err := x509.MarshalPKCS8PrivateKey(p.key)
	if err != nil {
		return fmt.Errorf("encode key for %s: %w", keyPath, err)
	}
	if err := writePEM(keyPath, keyBlockType, 0o600, key); err != nil {
		return err
	}
	return writePEM(certificatePath, certificateBlockType, 0o644, p.certificate.Raw)
}

func loadKeyPair(certificatePath, keyPath string) (keyPair, error) {
	certificate, err := readPEM(certificatePath, certificateBlockType, x509.ParseCertificate)
	if err != nil {
		return keyPair{}, err
	}
	parsedKey, err := readPEM(keyPath, keyBlockType, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return keyPair{}, err
	}
	key, ok := parsedKey[0].(ed25519.PrivateKey)
	if !ok || !key.Public().(ed25519.PublicKey).Equal(certificate[0].PublicKey) {
		return keyPair{}, errcode.New(errcode.InvalidArgument, "%s is not the Ed25519 key of certificate %s", keyPath, certificatePath)
	}
	return keyPair{certificate[0], key}, nil
}

func writePEM(path, blockType string, mode fs.FileMode, blocks ...[]byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		existing, _ := readPEM(path, blockType, func(contents []byte) ([]byte, error) { return contents, nil })
		if slices.EqualFunc(existing, blocks, bytes.Equal) {
			return nil
		}
		return errcode.New(errcode.Exists, "%s has other contents and is not replaced", path)
	}
	if err != nil {
		return err
	}
	for _, contents := range blocks {
		err = errors.Join(err, pem.Encode(file, &pem.Block{Type: blockType, Bytes: contents}))
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// replacePEM atomically replaces the blocks of one public type. It keeps the file's other blocks, such as a key.
func replacePEM(path, blockType string, blocks [][]byte) error {
	stored, err := readText(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var text []byte
	mode := fs.FileMode(0o644)
	for block, rest := pem.Decode(stored); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType {
			text, mode = append(text, pem.EncodeToMemory(block)...), 0o600
		}
	}
	for _, contents := range blocks {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: contents})...)
	}
	return atomicfile.Write(path, text, mode)
}

// readText returns a file as UTF-8, without its byte order mark.
func readText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxFileSize {
		return nil, errcode.New(errcode.TooLarge, "%s has more than %d bytes", path, maxFileSize)
	}
	return text, nil
}

// readPEM parses the blocks of the given type, of which there must be at least one.
func readPEM[T any](path, blockType string, parse func([]byte) (T, error)) (values []T, err error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType {
			continue
		}
		value, err := parse(block.Bytes)
		if err != nil {
			return nil, errcode.New(errcode.InvalidArgument, "%s: %v", path, err)
		}
		values = append(values, value)
	}
	if len(values) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "%s has no PEM block of type %s", path, blockType)
	}
	return values, nil
}
