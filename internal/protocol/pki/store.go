package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// RenewalPeriod is the time before its expiry from which a certificate is due for renewal. It is long,
// because a device renews its certificate only while it is connected.
const RenewalPeriod = 365 * 24 * time.Hour

// Files names a node's credentials.
type Files struct {
	AuthorityPath, CertificatePath string
	// KeyPath is read unless Key is set. A member's key is part of its identity.
	KeyPath string
	Key     ed25519.PrivateKey
}

func (f Files) load() (*Credentials, error) {
	if f.Key != nil {
		return LoadMemberCredentials(f.AuthorityPath, f.CertificatePath, f.Key)
	}
	return LoadCredentials(f.AuthorityPath, f.CertificatePath, f.KeyPath)
}

// Store holds a node's current credentials and the revocations that it knows, in memory and in its
// files. A renewal affects only new connections, and a revocation also ends open ones. It is safe for
// concurrent use.
type Store struct {
	files       Files
	network     *rpc.TLSNetwork
	credentials atomic.Pointer[Credentials]
	revocations atomic.Pointer[revocationSet]

	// mutex serializes changes.
	mutex sync.Mutex
	// hasUnsavedRevocations is set until a write of the file succeeds.
	hasUnsavedRevocations bool
}

// OpenStore loads files.
func OpenStore(files Files) (*Store, error) {
	credentials, err := files.load()
	if err != nil {
		return nil, err
	}
	s := &Store{files: files}
	s.credentials.Store(credentials)
	s.revocations.Store(&revocationSet{})
	s.network = rpc.NewCheckedTLSNetwork(s.newTLSConfig(), s.CheckRevocation)
	return s, s.loadRevocations()
}

// newTLSConfig returns a configuration that presents the current certificate.
func (s *Store) newTLSConfig() *tls.Config {
	config := s.credentials.Load().TLSConfig()
	config.Time = verificationClock{time.Now(), func() time.Time { return s.credentials.Load().GetExpiry() }}.getTime
	config.Certificates = nil
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return s.credentials.Load().getTLSCertificate(), nil
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return config.GetCertificate(nil) }
	return config
}

// NewExemptingNetwork returns a network that ignores the revocations of the server names that isExempt accepts. The holder of
// a stolen key can answer on it, and a later revocation or renewal does not affect its connections.
func (s *Store) NewExemptingNetwork(isExempt func(serverName string) bool) rpc.Network {
	return s.newExemptingNetwork(s.newTLSConfig(), isExempt)
}

// NewAnonymousNetwork is NewExemptingNetwork for a metadata server, but presents a member's certificate for a random key. That
// has no role, and no revocation covers it.
func (s *Store) NewAnonymousNetwork(isExempt func(serverName string) bool) rpc.Network {
	config := s.newTLSConfig()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		publicKey, key, err := ed25519.GenerateKey(nil)
		if err != nil {
			return nil, err
		}
		chain, err := s.credentials.Load().IssueMember(publicKey)
		return &tls.Certificate{Certificate: chain, PrivateKey: key}, err
	}
	return s.newExemptingNetwork(config, isExempt)
}

func (s *Store) newExemptingNetwork(config *tls.Config, isExempt func(serverName string) bool) rpc.Network {
	return rpc.NewCheckedTLSNetwork(config, func(certificate *x509.Certificate) error {
		if isExempt(certificate.Subject.CommonName) {
			return nil
		}
		return s.CheckRevocation(certificate)
	})
}

// GetNetwork returns the network that presents the current certificate and refuses revoked servers.
func (s *Store) GetNetwork() rpc.Network { return s.network }

// GetCredentials returns the current credentials.
func (s *Store) GetCredentials() *Credentials { return s.credentials.Load() }

// ListRevocations returns the known revocations. The caller must not modify them.
func (s *Store) ListRevocations() []*wire.Revocation { return s.revocations.Load().list() }

// CheckRevocation fails if a known revocation covers certificate.
func (s *Store) CheckRevocation(certificate *x509.Certificate) error {
	return s.revocations.Load().checkCertificate(certificate)
}

// Reload adopts what another process has written to the files. It keeps the current credentials if
// the new ones are invalid, or belong to another node or cluster.
func (s *Store) Reload() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reload()
}

func (s *Store) reload() error {
	loaded, err := s.files.load()
	if err == nil {
		err = s.checkIdentity(loaded)
	}
	if err != nil {
		return err
	}
	s.adoptCredentials(loaded)
	return s.loadRevocations()
}

func (s *Store) adoptCredentials(next *Credentials) {
	if previous := s.credentials.Swap(next); !previous.certificate.Equal(next.certificate) {
		s.network.ForgetSessions()
	}
}

func (s *Store) checkIdentity(next *Credentials) error {
	switch current := s.credentials.Load(); {
	case !next.authority.Equal(current.authority):
		return errcode.New(errcode.InvalidArgument, "%s holds another authority than the one that the process started with", s.files.AuthorityPath)
	case next.Peer != current.Peer:
		return errcode.New(errcode.InvalidArgument, "the new certificate belongs to %v, expected %v", next.Peer, current.Peer)
	}
	return nil
}

func (s *Store) loadRevocations() error {
	stored, err := ReadRevocations(s.files.AuthorityPath)
	if err != nil {
		return err
	}
	if _, err := s.enforceRevocations(stored); err != nil {
		return fmt.Errorf("%s: %w", getRevocationsPath(s.files.AuthorityPath), err)
	}
	return nil
}

func (s *Store) enforceRevocations(revocations []*wire.Revocation) (hasChanged bool, err error) {
	union, err := s.revocations.Load().merge(s.credentials.Load().authority, revocations)
	if union != nil {
		s.revocations.Store(&union)
		s.network.RecheckConnections()
	}
	return union != nil, err
}

// AddRevocations verifies, enforces and saves revocations. They are enforced even if saving fails.
func (s *Store) AddRevocations(revocations []*wire.Revocation) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasChanged, err := s.enforceRevocations(revocations)
	if err == nil && (hasChanged || s.hasUnsavedRevocations) {
		err = SaveRevocations(s.files.AuthorityPath, s.ListRevocations())
		s.hasUnsavedRevocations = err != nil
	}
	return err
}

// InstallCertificate adopts a DER chain for the node's key, unless the current one lasts as long. It is
// in use even if saving fails, so that a device with a read-only configuration stays connected.
func (s *Store) InstallCertificate(chain [][]byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The files may hold a new key, whose certificate must not be overwritten.
	if stored, err := s.files.load(); err == nil && !stored.key.Equal(s.credentials.Load().key) {
		if err := s.reload(); err != nil {
			return err
		}
	}
	current := s.credentials.Load()
	renewed, err := NewMemberCredentials(current.authority.Raw, chain, current.key)
	if err != nil {
		return fmt.Errorf("the new certificate is not valid: %w", err)
	}
	if err := s.checkIdentity(renewed); err != nil || !renewed.GetExpiry().After(current.GetExpiry()) {
		return err
	}
	s.adoptCredentials(renewed)
	return replacePEM(s.files.CertificatePath, certificateBlockType, chain)
}
