package pki

import (
	"crypto/ed25519"
	"crypto/x509"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// IssueMember certifies the Ed25519 key of a member device or an invitation, and returns the DER chain
// without the authority. c belongs to a metadata server. The certificate only opens connections; the
// cluster's member tables decide what the key may do.
func (c *Credentials) IssueMember(publicKey []byte) ([][]byte, error) {
	if len(publicKey) != ed25519.PublicKeySize {
		return nil, errcode.New(errcode.InvalidArgument, "public key has %d bytes, expected %d", len(publicKey), ed25519.PublicKeySize)
	}
	// The chain is valid only while the issuer is, so copying its period loses nothing, and needs no clock.
	template := newNodeTemplate(rpc.NewMemberPeer(publicKey))
	template.NotBefore, template.NotAfter = c.certificate.NotBefore, c.certificate.NotAfter
	certificate, err := signCertificate(template, publicKey, &c.keyPair)
	if err != nil {
		return nil, err
	}
	return [][]byte{certificate.Raw, c.certificate.Raw}, nil
}

// NewMemberCredentials combines the DER encodings of the authority and of a result of IssueMember with
// the certified key.
func NewMemberCredentials(authority []byte, chain [][]byte, key ed25519.PrivateKey) (*Credentials, error) {
	var certificates []*x509.Certificate
	for _, encoded := range append([][]byte{authority}, chain...) {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, errcode.New(errcode.InvalidArgument, "%v", err)
		}
		certificates = append(certificates, certificate)
	}
	if len(chain) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "the certificate chain is empty")
	}
	return newCredentials(certificates[0], certificates[1:], key)
}

// LoadMemberCredentials reads the files of Credentials.SaveCertificates, for a key that is held elsewhere.
func LoadMemberCredentials(authorityPath, certificatePath string, key ed25519.PrivateKey) (*Credentials, error) {
	return loadCredentials(authorityPath, certificatePath, key)
}

// ReadAuthority returns the DER encoding of the authority's certificate at path.
func ReadAuthority(path string) ([]byte, error) {
	certificates, err := readPEM(path, certificateBlockType, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	return certificates[0].Raw, nil
}

// ReadHolder returns the peer that the certificate at path names. It verifies nothing.
func ReadHolder(path string) (rpc.Peer, error) {
	certificates, err := readPEM(path, certificateBlockType, x509.ParseCertificate)
	if err != nil {
		return rpc.Peer{}, err
	}
	return rpc.ParseChain(append(certificates, nil)) // The file lacks the authority, with which a chain ends.
}

// ReplaceCertificate atomically stores the chain of c at path.
func (c *Credentials) ReplaceCertificate(path string) error {
	return replacePEM(path, certificateBlockType, c.encodeChain())
}
