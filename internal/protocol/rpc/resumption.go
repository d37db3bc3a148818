package rpc

// A new connection resumes the TLS session of the last one to its address. That saves both sides the signatures and the
// verification of the chain. The resumed peer has the certificate of the full handshake, which is checked for expiry and
// revocation again.

import (
	"crypto/tls"
)

// maxCachedSessions is the number of servers with which a process can resume.
const maxCachedSessions = 4096

// tlsSessions has the keys of the tickets that a network issues, inside config, and the tickets that it has received.
type tlsSessions struct {
	config  *tls.Config
	tickets tls.ClientSessionCache
}

// ForgetSessions makes each new connection, in either direction, present this node's current certificate.
func (n *TLSNetwork) ForgetSessions() {
	n.sessions.Store(&tlsSessions{config: n.config.Clone(), tickets: tls.NewLRUClientSessionCache(maxCachedSessions)})
}

// newClientConfig keys the tickets by address, because all servers have the same TLS server name.
func (s *tlsSessions) newClientConfig(address string, protocols ...string) *tls.Config {
	config := s.config.Clone()
	config.ClientSessionCache, config.NextProtos = addressTickets{s.tickets, address}, protocols
	return config
}

type addressTickets struct {
	tickets tls.ClientSessionCache
	address string
}

func (a addressTickets) Get(string) (*tls.ClientSessionState, bool) { return a.tickets.Get(a.address) }

func (a addressTickets) Put(_ string, session *tls.ClientSessionState) {
	a.tickets.Put(a.address, session)
}
