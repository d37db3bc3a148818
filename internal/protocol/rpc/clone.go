package rpc

// Clone returns a Pool without connections that expects the same cluster ID and server names. The caller must close it.
func (p *Pool) Clone() *Pool {
	clone := NewPool(p.network)
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	clone.serverNames, clone.clusterID = p.serverNames, p.clusterID
	return clone
}
