package rpc

import (
	"context"
	"fmt"
	"net"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Role is the kind of a node. It determines which methods the node may call and serve.
type Role uint8

// The roles.
const (
	RoleMeta Role = iota + 1
	RoleStorage
	RoleClient
)

func (role Role) String() string {
	switch role {
	case RoleMeta:
		return "meta"
	case RoleStorage:
		return "storage"
	case RoleClient:
		return "client"
	}
	return fmt.Sprintf("role %d", uint8(role))
}

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	for role := RoleMeta; role <= RoleClient; role++ {
		if role.String() == name {
			return role, nil
		}
	}
	return 0, errcode.New(errcode.InvalidArgument, "role is %q, expected meta, storage or client", name)
}

// Peer is the authenticated identity of a node.
type Peer struct {
	Role Role
	Name string
	// IsMember is set for a client whose certificate a metadata server issued. Its Name is its public
	// key in hexadecimal. A client that the authority itself certified administers the cluster.
	IsMember bool
	// DeviceName is set only for an Authorizer: the Name of the member whose key the request has (see WithDeviceKey).
	DeviceName string
}

// Conn is a byte stream to a peer. Close does not block, and interrupts Read and Write.
type Conn interface {
	net.Conn
	// Handshake authenticates the peer. It is called once, before Read and Write.
	Handshake(ctx context.Context) (Peer, error)
}

// AttachableConn is a Conn that an executor can read without a goroutine.
type AttachableConn interface {
	Conn
	// Attach makes Read fail with ErrWouldBlock instead of waiting. After that error, onReadable runs on e once Read may have another
	// result, which includes a Close. Attach follows Handshake, and precedes Read and Write. If it fails with errors.ErrUnsupported, the
	// connection is unchanged.
	Attach(e *executor.Executor, onReadable func()) error
}

// NonblockingWriter is a Conn that can be written without waiting for the peer.
type NonblockingWriter interface {
	// TryWrite accepts all of data, and reports whether it could send all of it. If not, Flush must be called before the next TryWrite.
	TryWrite(data []byte) (isComplete bool, err error)
	// Flush blocks until the remainder is sent.
	Flush() error
}

// ErrWouldBlock is the result of an attached connection's Read while no byte has arrived.
var ErrWouldBlock net.Error = &wouldBlockError{}

type wouldBlockError struct{}

func (*wouldBlockError) Error() string   { return "read would block" }
func (*wouldBlockError) Timeout() bool   { return false }
func (*wouldBlockError) Temporary() bool { return true }

// Listener accepts connections. After Close, Accept returns net.ErrClosed.
type Listener interface {
	Accept() (Conn, error)
	Close() error
	// Address returns the address that the listener is bound to.
	Address() string
}

// Network creates connections under the identity of one node.
type Network interface {
	Dial(ctx context.Context, address string) (Conn, error)
	// DialTunnel connects through the metadata server at proxyAddress. Handshake authenticates the server at address.
	DialTunnel(ctx context.Context, proxyAddress, address string) (Conn, error)
	Listen(address string) (Listener, error)
}

// Observer receives a decoded request before its handler does. It runs on a goroutine, concurrently for
// all connections, and delays only the requests of its own. It must not modify the request.
type Observer func(caller Peer, methodName string, request Message)

// ObserveRequests returns a Network whose servers report every request to observer.
func ObserveRequests(network Network, observer Observer) Network {
	return observedNetwork{network, observer}
}

type observedNetwork struct {
	Network
	observer Observer
}

type observedListener struct {
	Listener
	observer Observer
}

func (n observedNetwork) Listen(address string) (Listener, error) {
	listener, err := n.Network.Listen(address)
	if err != nil {
		return nil, err
	}
	return observedListener{listener, n.observer}, nil
}
