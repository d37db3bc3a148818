// Package pki issues and loads the certificates of a cluster.
//
// A cluster has one certificate authority. A node's certificate carries its role and name in the
// subject. Only the certificates of servers have the server key usage and the DNS name that dialers
// verify, so a client cannot pose as a server. Certificates name no address, so nodes can move. These
// keys authenticate connections only; they give no access to file contents.
//
// A client that the authority certifies administers the cluster. The certificates of members are issued
// by the metadata servers, so the authority's key can stay offline. rpc.ParseChain accepts nothing
// else from them.
//
// Renewals and revocations carry the authority's signature. So they travel over the cluster's own
// connections, need no quorum, and cannot be forged by a server.
package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	serverName    = "server.blindfs.invalid"
	maxNameLength = 64 // The limit of X.509 on a common name.
	// maxClockSkew backdates certificates, for nodes whose clocks are behind the issuer's.
	maxClockSkew      = 24 * time.Hour
	authorityLifetime = 20 * 365 * 24 * time.Hour
	nodeLifetime      = 10 * 365 * 24 * time.Hour
)

// Authority is the certificate authority of a cluster.
type Authority struct {
	keyPair
	// revocations are those that its new certificates supersede.
	revocations revocationSet
}

// Credentials is what one node needs to make and accept connections.
type Credentials struct {
	// Peer is the identity in the node's certificate.
	Peer rpc.Peer
	keyPair
	authority *x509.Certificate
	// issuers lead from the certificate to the authority. Only a member has any.
	issuers []*x509.Certificate
}

type keyPair struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// NewAuthority creates an authority with a random key.
func NewAuthority() (*Authority, error) {
	pair, err := createKeyPair(&x509.Certificate{
		// The random suffix lets TLS tell a foreign authority from a bad signature.
		Subject:               pkix.Name{CommonName: "blindfs cluster " + rand.Text()},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLen:            1,
	}, authorityLifetime, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{keyPair: pair}, nil
}

// Issue creates a key and a certificate for peer.
func (a *Authority) Issue(peer rpc.Peer) (*Credentials, error) {
	if _, err := rpc.ParseRole(peer.Role.String()); err != nil {
		return nil, err
	}
	if peer.Name == "" || len(peer.Name) > maxNameLength || !utf8.ValidString(peer.Name) {
		return nil, errcode.New(errcode.InvalidArgument, "node name is %q, expected 1 to %d bytes of UTF-8", peer.Name, maxNameLength)
	}
	pair, err := createKeyPair(a.newOrderedTemplate(peer), nodeLifetime, &a.keyPair)
	if err != nil {
		return nil, err
	}
	return &Credentials{Peer: peer, keyPair: pair, authority: a.certificate}, nil
}

// HasIssued reports whether the authority itself has signed certificate.
func (a *Authority) HasIssued(certificate *x509.Certificate) bool {
	return certificate.CheckSignatureFrom(a.certificate) == nil
}

// Renew returns a new certificate with the subject and key of the given one, both in DER. The old one
// must be the authority's, belong to expected and pass checkRevocation.
func (a *Authority) Renew(encoded []byte, expected rpc.Peer, checkRevocation func(*x509.Certificate) error) ([]byte, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "%v", err)
	}
	peer, err := rpc.ParseSubject(certificate.Subject)
	key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if err != nil || !isEd25519 || peer != expected || !a.HasIssued(certificate) {
		return nil, errcode.New(errcode.PermissionDenied, "certificate %q is not one that the authority issued to %s %q", certificate.Subject, expected.Role, expected.Name)
	}
	if err := checkRevocation(certificate); err != nil {
		return nil, err
	}
	if certificate, err = createCertificate(a.newOrderedTemplate(peer), nodeLifetime, key, &a.keyPair); err != nil {
		return nil, err
	}
	return certificate.Raw, nil
}

func newNodeTemplate(peer rpc.Peer) *x509.Certificate {
	template := &x509.Certificate{
		Subject:               rpc.GetSubject(peer),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	if peer.Role != rpc.RoleClient {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{serverName}
	}
	if peer.Role == rpc.RoleMeta {
		template.IsCA, template.MaxPathLenZero = true, true
		template.KeyUsage |= x509.KeyUsageCertSign
	}
	return template
}

// createKeyPair self-signs if issuer is nil.
func createKeyPair(template *x509.Certificate, lifetime time.Duration, issuer *keyPair) (keyPair, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return keyPair{}, fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer = &keyPair{template, key}
	}
	certificate, err := createCertificate(template, lifetime, publicKey, issuer)
	return keyPair{certificate, key}, err
}

func createCertificate(template *x509.Certificate, lifetime time.Duration, publicKey ed25519.PublicKey, issuer *keyPair) (*x509.Certificate, error) {
	template.NotBefore, template.NotAfter = time.Now().Add(-maxClockSkew), time.Now().Add(lifetime)
	return signCertificate(template, publicKey, issuer)
}

func signCertificate(template *x509.Certificate, publicKey ed25519.PublicKey, issuer *keyPair) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, publicKey, issuer.key)
	if err != nil {
		return nil, fmt.Errorf("create certificate for %q: %w", template.Subject, err)
	}
	return x509.ParseCertificate(encoded)
}

// newCredentials checks that chain, which starts with the leaf, certifies key under authority.
func newCredentials(authority *x509.Certificate, chain []*x509.Certificate, key ed25519.PrivateKey) (*Credentials, error) {
	c := &Credentials{keyPair: keyPair{chain[0], key}, authority: authority, issuers: chain[1:]}
	if !key.Public().(ed25519.PublicKey).Equal(c.certificate.PublicKey) {
		return nil, errcode.New(errcode.InvalidArgument, "it is not for the configured Ed25519 key")
	}
	options := x509.VerifyOptions{Roots: c.getRoots(), Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, issuer := range c.issuers {
		options.Intermediates.AddCert(issuer)
	}
	verified, err := c.certificate.Verify(options)
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired && time.Now().Before(c.GetExpiry()) {
		return nil, errcode.New(errcode.Unavailable, "%v; check this machine's clock", err) // It becomes valid once the clock is set.
	}
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "%v", err)
	}
	if c.Peer, err = rpc.ParseChain(verified[0]); err != nil {
		return nil, err
	}
	return c, nil
}

// encodeChain returns the DER encodings of the certificate and its issuers.
func (c *Credentials) encodeChain() [][]byte {
	chain := [][]byte{c.certificate.Raw}
	for _, issuer := range c.issuers {
		chain = append(chain, issuer.Raw)
	}
	return chain
}

// GetCertificate returns the node's own certificate.
func (c *Credentials) GetCertificate() *x509.Certificate { return c.certificate }

// GetExpiry returns the time at which the first certificate of the chain expires, the authority's included.
func (c *Credentials) GetExpiry() time.Time {
	chain := append([]*x509.Certificate{c.certificate, c.authority}, c.issuers...)
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

func (c *Credentials) getTLSCertificate() *tls.Certificate {
	return &tls.Certificate{Certificate: c.encodeChain(), PrivateKey: c.key, Leaf: c.certificate}
}

// TLSConfig returns the configuration for rpc.NewTLSNetwork. It trusts only the cluster's authority.
func (c *Credentials) TLSConfig() *tls.Config {
	roots := c.getRoots()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{*c.getTLSCertificate()},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ServerName:   serverName,
	}
}

func (c *Credentials) getRoots() *x509.CertPool {
	roots := x509.NewCertPool()
	roots.AddCert(c.authority)
	return roots
}
