package rpc

import (
	"maps"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// serverNames maps the addresses of one role's servers to their certificate names.
type serverNames struct {
	version   uint64
	byAddress map[string]string
}

// ExpectServerNames makes the pool refuse a server of role whose certificate does not have the name that
// byAddress gives for its address, so that one server cannot count as two replicas. Established
// connections are checked too. Names of a lower version than the current ones are ignored.
func (p *Pool) ExpectServerNames(role Role, version uint64, byAddress map[string]string) {
	p.mutex.Lock()
	current := &p.serverNames[role]
	if version < current.version || version == current.version && maps.Equal(byAddress, current.byAddress) {
		p.mutex.Unlock()
		return
	}
	*current = serverNames{version, byAddress}
	failures := map[*clientConn]error{}
	for _, conn := range p.conns {
		if err := p.checkServerName(conn); err != nil {
			failures[conn] = err
		}
	}
	p.mutex.Unlock()
	for conn, err := range failures {
		conn.fail(err)
	}
}

// admitServer records and checks the name that a connection's server has proved.
func (p *Pool) admitServer(conn *clientConn, name string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	conn.serverName = name
	return p.checkServerName(conn)
}

// checkServerName fails with Unavailable, because the expected server has merely left its address if the
// caller's map is stale. The caller holds the mutex.
func (p *Pool) checkServerName(conn *clientConn) error {
	if expected := p.serverNames[conn.target.role].byAddress[conn.target.address]; expected != "" && conn.serverName != "" && conn.serverName != expected {
		return errcode.New(errcode.Unavailable, "server %q answers at %s, expected %q", conn.serverName, conn.target.address, expected)
	}
	return nil
}
