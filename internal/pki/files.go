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

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/rpc"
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
	if !pair.certificate.IsCA {
		return nil, errcode.New(errcode.InvalidArgument, "%s is not the certificate of an authority", certificatePath)
	}
	return &Authority{pair}, nil
}

// Save writes the authority's certificate and the node's certificate and key as PEM files. It replaces
// no file with other contents, so nodes can share authorityPath.
func (c *Credentials) Save(authorityPath, certificatePath, keyPath string) error {
	if err := writePEM(authorityPath, certificateBlockType, c.authority.Raw, 0o644); err != nil {
		return err
	}
	return c.save(certificatePath, keyPath)
}

// LoadCredentials reads the files of Credentials.Save, and checks that they belong together and have
// not expired.
func LoadCredentials(authorityPath, certificatePath, keyPath string) (*Credentials, error) {
	authority, err := readPEM(authorityPath, certificateBlockType, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	pair, err := loadKeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	c := &Credentials{keyPair: pair, authority: authority}
	options := x509.VerifyOptions{Roots: c.getRoots(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := pair.certificate.Verify(options); err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "certificate %s is not valid under authority %s: %v", certificatePath, authorityPath, err)
	}
	if c.Peer, err = rpc.ParseSubject(pair.certificate.Subject); err != nil {
		return nil, fmt.Errorf("%s: %w", certificatePath, err)
	}
	return c, nil
}

func (p keyPair) save(certificatePath, keyPath string) error {
	key, err := x509.MarshalPKCS8PrivateKey(p.key)
	if err != nil {
		return fmt.Errorf("encode key for %s: %w", keyPath, err)
	}
	if err := writePEM(keyPath, keyBlockType, key, 0o600); err != nil {
		return err
	}
	return writePEM(certificatePath, certificateBlockType, p.certificate.Raw, 0o644)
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
	key, ok := parsedKey.(ed25519.PrivateKey)
	if !ok || !key.Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
		return keyPair{}, errcode.New(errcode.InvalidArgument, "%s is not the Ed25519 key of certificate %s", keyPath, certificatePath)
	}
	return keyPair{certificate, key}, nil
}

func writePEM(path, blockType string, contents []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		isEqual, _ := readPEM(path, blockType, func(existing []byte) (bool, error) { return bytes.Equal(existing, contents), nil })
		if isEqual {
			return nil
		}
		return errcode.New(errcode.Exists, "%s has other contents and is not replaced", path)
	}
	if err != nil {
		return err
	}
	if err := errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: contents}), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// readPEM parses the first block of the given type.
func readPEM[T any](path, blockType string, parse func([]byte) (T, error)) (value T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return value, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return value, err
	}
	if len(text) > maxFileSize {
		return value, errcode.New(errcode.TooLarge, "%s has more than %d bytes", path, maxFileSize)
	}
	for block, rest := pem.Decode(bytes.TrimPrefix(text, []byte("\ufeff"))); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType {
			continue
		}
		if value, err = parse(block.Bytes); err != nil {
			return value, errcode.New(errcode.InvalidArgument, "%s: %v", path, err)
		}
		return value, nil
	}
	return value, errcode.New(errcode.InvalidArgument, "%s has no PEM block of type %s", path, blockType)
}
