package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// GetSubject returns the certificate subject that identifies peer.
func GetSubject(peer Peer) pkix.Name {
	return pkix.Name{OrganizationalUnit: []string{peer.Role.String()}, CommonName: peer.Name}
}

// ParseSubject is the inverse of GetSubject.
func ParseSubject(subject pkix.Name) (Peer, error) {
	if len(subject.OrganizationalUnit) != 1 {
		return Peer{}, errcode.New(errcode.InvalidArgument, "certificate subject %q has %d roles, expected 1", subject, len(subject.OrganizationalUnit))
	}
	role, err := ParseRole(subject.OrganizationalUnit[0])
	return Peer{Role: role, Name: subject.CommonName}, err
}

// ParseChain returns the identity in a verified chain that ends with the authority. A certificate that
// the authority did not issue itself can only be a member's, and is known by its key alone.
func ParseChain(chain []*x509.Certificate) (Peer, error) {
	peer, err := ParseSubject(chain[0].Subject)
	if err != nil || len(chain) <= 2 {
		return peer, err
	}
	key, ok := chain[0].PublicKey.(ed25519.PublicKey)
	if !ok || peer.Role != RoleClient {
		return Peer{}, errcode.New(errcode.PermissionDenied, "certificate %q was issued by a server, but is not a client's Ed25519 certificate", chain[0].Subject)
	}
	return NewMemberPeer(key), nil
}

// NewMemberPeer returns the identity of the member device with the given public key.
func NewMemberPeer(key []byte) Peer {
	return Peer{Role: RoleClient, Name: hex.EncodeToString(key), IsMember: true}
}

// NewTLSNetwork returns a Network over TCP. Whatever config says, it uses TLS 1.3 and requires a
// verified client certificate.
func NewTLSNetwork(config *tls.Config) Network {
	return NewCheckedTLSNetwork(config, func(*x509.Certificate) error { return nil })
}

// NewCheckedTLSNetwork is NewTLSNetwork, and also refuses a server whose verified certificate fails
// checkServer, whichever side has dialled.
func NewCheckedTLSNetwork(config *tls.Config, checkServer func(*x509.Certificate) error) *TLSNetwork {
	config = config.Clone()
	config.MinVersion = tls.VersionTLS13
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.DynamicRecordSizingDisabled = true
	config.NextProtos = []string{tunnelProtocol}
	n := &TLSNetwork{config: config, checkServer: checkServer, resolver: resolver{lookUp: net.DefaultResolver.LookupNetIP}}
	n.ForgetSessions()
	return n
}

// TLSNetwork is the Network over TCP.
type TLSNetwork struct {
	// config is only cloned, so that it never gets ticket keys.
	config      *tls.Config
	sessions    atomic.Pointer[tlsSessions]
	checkServer func(*x509.Certificate) error
	resolver    resolver
	serverConns sync.Map // Conn -> the *x509.Certificate of its peer
}

// RecheckConnections closes the open connections whose servers now fail the check.
func (n *TLSNetwork) RecheckConnections() {
	for conn, certificate := range n.serverConns.Range {
		if n.checkServer(certificate.(*x509.Certificate)) != nil {
			conn.(Conn).Close()
		}
	}
}

// handshakeKeepAlive probes a server whose handshake has stalled. A killed process accepts connections
// until the kernel has closed its listener, and then resets each once. A client that misses the reset has
// nothing to send, and cannot ping yet (journal/hung-handshakes.md).
var handshakeKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: int(clientHandshakeTimeout / time.Second)}

// idleKeepAlive frees the connection of a vanished peer after 135 s. Servers and idle clients send no pings.
// Most of a client's connections are idle, so frequent probes would be much of its traffic.
var idleKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Minute, Interval: 5 * time.Second, Count: 3}

// Dial implements Network.
func (n *TLSNetwork) Dial(ctx context.Context, address string) (Conn, error) {
	conn, err := n.dialTLS(ctx, address)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

func (n *TLSNetwork) dialTLS(ctx context.Context, address string, protocols ...string) (*tlsConn, error) {
	conn, err := n.resolver.dialAddress(ctx, &net.Dialer{KeepAliveConfig: handshakeKeepAlive}, address)
	if err != nil {
		return nil, err
	}
	return newTLSConn(conn, n, n.sessions.Load().newClientConfig(address, protocols...), tls.Client)
}

// Listen implements Network.
func (n *TLSNetwork) Listen(address string) (Listener, error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return tlsListener{listener, n}, nil
}

type tlsListener struct {
	net.Listener
	network *TLSNetwork
}

func (l tlsListener) Accept() (Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted, err := newTLSConn(conn, l.network, l.network.sessions.Load().config, tls.Server)
	if err != nil {
		return nil, err
	}
	return &acceptedTLSConn{tlsConn: accepted}, nil
}

func (l tlsListener) Address() string { return l.Addr().String() }

type tlsConn struct {
	*tls.Conn
	socket  *socket
	network *TLSNetwork
}

func newTLSConn(conn net.Conn, network *TLSNetwork, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) (*tlsConn, error) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		conn.Close()
		return nil, err
	}
	socket := &socket{Conn: conn, raw: raw}
	socket.transfers.initialize()
	return &tlsConn{wrap(socket, config), socket, network}, nil
}

func (c *tlsConn) Handshake(ctx context.Context) (Peer, error) {
	if err := c.HandshakeContext(ctx); err != nil {
		return Peer{}, classifyTLSError(err)
	}
	c.socket.buffered = true
	_ = c.socket.Conn.(*net.TCPConn).SetKeepAliveConfig(idleKeepAlive) // Like package net, tolerate a system without these options.
	return c.network.admitPeer(c, c.ConnectionState())
}

// admitPeer follows the handshake of conn, whose Close must remove it from serverConns.
func (n *TLSNetwork) admitPeer(conn Conn, state tls.ConnectionState) (Peer, error) {
	chain := state.VerifiedChains[0]
	peer, err := ParseChain(chain)
	if err != nil || peer.Role == RoleClient {
		return peer, err
	}
	// In this order, a concurrent RecheckConnections cannot miss the connection.
	n.serverConns.Store(conn, chain[0])
	return peer, n.checkServer(chain[0])
}

func (c *tlsConn) Read(destination []byte) (int, error) { return readClassified(c.Conn, destination) }

// readClassified classifies errors, because in TLS 1.3 a client learns that its certificate was refused only
// after its handshake.
func readClassified(conn *tls.Conn, destination []byte) (int, error) {
	size, err := conn.Read(destination)
	if err != nil && err != ErrWouldBlock { //nolint:errorlint // It is never wrapped.
		err = classifyTLSError(err)
	}
	return size, err
}

// classifyTLSError maps the refusal of a certificate, by either side, to PermissionDenied. A certificate outside its
// dates gives Unavailable, because the cause can be one node's clock.
func classifyTLSError(err error) error {
	if failure, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		if _, isForeign := errors.AsType[x509.UnknownAuthorityError](failure.Err); isForeign {
			return errcode.New(errcode.PermissionDenied, "the peer's certificate was issued for another cluster: %v", err)
		}
		if invalid, ok := errors.AsType[x509.CertificateInvalidError](failure.Err); ok && invalid.Reason == x509.Expired {
			return errcode.New(errcode.Unavailable, "%v; check this machine's clock", err)
		}
		return errcode.New(errcode.PermissionDenied, "%v", err)
	}
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		// crypto/tls does not export the type of a received alert. These are the codes of RFC 8446, section 6.
		if alert.Err.Error() == tls.AlertError(45).Error() {
			return errcode.New(errcode.Unavailable, "this node's certificate is expired or not yet valid by the peer's clock: %v", err)
		}
		for _, code := range []tls.AlertError{42, 43, 44, 46, 48, 116} {
			if alert.Err.Error() == code.Error() {
				return errcode.New(errcode.PermissionDenied, "the peer refused this node's certificate: %v", err)
			}
		}
	}
	return err
}

func (c *tlsConn) Write(data []byte) (written int, err error) {
	for written < len(data) {
		piece := data[written:min(len(data), written+maxWriteSize)]
		if _, err := c.TryWrite(piece); err != nil {
			return written, err
		}
		if err := c.Flush(); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}

// TryWrite implements NonblockingWriter.
func (c *tlsConn) TryWrite(data []byte) (complete bool, err error) {
	c.socket.reserve(len(data))
	if _, err := c.Conn.Write(data); err != nil {
		return false, err
	}
	return c.socket.tryFlush()
}

func (c *tlsConn) isAcknowledging(period time.Duration) bool {
	return isAcknowledging(c.socket.raw, period)
}

// Attach implements AttachableConn. crypto/tls keeps a partial record, and resumes it after ErrWouldBlock.
func (c *tlsConn) Attach(e *executor.Executor, onReadable func()) error {
	return c.socket.attach(e, onReadable)
}

func (c *tlsConn) Flush() error { return c.socket.flush() }

// Close omits the close_notify alert, which can block. Frames have lengths, so truncation is detected.
func (c *tlsConn) Close() error {
	c.network.serverConns.Delete(c)
	return c.socket.Close()
}
