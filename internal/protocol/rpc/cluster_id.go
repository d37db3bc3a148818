package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// A cluster that is rebuilt from its backups keeps its certificates, so they cannot tell its nodes from those of its
// predecessor. A Pool that knows its cluster ID announces it on each connection, and a Server of another cluster
// refuses the requests that follow. Releases below format.MinFeatureLevel announce nothing.
const (
	announcementMethodID = 0xfffd
	announcementSize     = 8
	// otherClusterCode is the code of the refusal on the wire. Only a Pool that has announced an ID receives it.
	otherClusterCode errcode.Code = 1 << 16
)

// ErrOtherCluster is wrapped, with ErrRefused, by the Unavailable error of a server that has another cluster ID.
var ErrOtherCluster = errors.New("the cluster IDs differ")

// AllowOtherClusters exempts the method from the comparison of cluster IDs. It is part of the declaration.
func (m *Method[Request, Response]) AllowOtherClusters() *Method[Request, Response] {
	m.allowsOtherClusters = true
	return m
}

// RequireClusterID declares that a caller has always fetched the cluster ID before. A server that has an ID then
// refuses a caller that has announced none, because it runs an unsupported release.
func (m *Method[Request, Response]) RequireClusterID() *Method[Request, Response] {
	m.requiresClusterID = true
	return m
}

// SetClusterID makes servers of any other cluster refuse later calls. Only the first ID other than 0 counts.
func (p *Pool) SetClusterID(clusterID uint64) {
	p.mutex.Lock()
	var conns []*clientConn
	if p.clusterID == 0 && clusterID != 0 {
		p.clusterID, conns = clusterID, slices.Collect(maps.Values(p.conns))
	}
	for _, conn := range conns {
		conn.announceClusterID()
	}
	p.mutex.Unlock()
	for _, conn := range conns {
		conn.sender.flush(0)
	}
}

func (p *Pool) hasClusterID() bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.clusterID != 0
}

// announceClusterID requires the pool's mutex.
func (c *clientConn) announceClusterID() {
	if c.pool.clusterID != 0 {
		payload := rawMessage(binary.BigEndian.AppendUint64(nil, c.pool.clusterID))
		h := header{payloadSize: len(payload), kind: kindRequest, methodID: announcementMethodID, callID: oneWayCallID}
		_ = c.sender.enqueue(h, &payload) // Copying the payload cannot fail.
	}
}

// classifyMissingAnnouncement turns the refusal of a caller without a cluster ID into Unavailable, if p has one.
func (p *Pool) classifyMissingAnnouncement(method *descriptor, err error) error {
	if method.requiresClusterID && errors.Is(err, errcode.UnsupportedVersion) && p.hasClusterID() {
		return errcode.New(errcode.Unavailable, "%s arrived before the announcement of the cluster ID", method.name)
	}
	return err
}

// classifyRemoteError returns the error of a call that the server answered with remote.
func (c *clientConn) classifyRemoteError(method *descriptor, remote *errcode.Error) error {
	if remote.Code != otherClusterCode {
		return c.pool.classifyMissingAnnouncement(method, remote)
	}
	return fmt.Errorf("%w: %w: %w", ErrRefused, ErrOtherCluster, errcode.New(errcode.Unavailable, "%s", remote.Message))
}

// SetClusterID makes the server refuse the callers that have announced another ID. 0 refuses none.
func (s *Server) SetClusterID(clusterID uint64) { s.clusterID.Store(clusterID) }

// ObserveOtherClusters must precede Serve. observe is called for each connection that announces another cluster ID, and
// must not block.
func (s *Server) ObserveOtherClusters(observe func(caller Peer, clusterID uint64)) {
	s.onOtherCluster = observe
}

func isAnnouncement(h header) bool {
	return h.kind == kindRequest && h.methodID == announcementMethodID && h.payloadSize == announcementSize
}

func (c *serverConn) recordAnnouncement(payload []byte) {
	if c.clusterID = binary.BigEndian.Uint64(payload); c.isOtherCluster() && c.server.onOtherCluster != nil {
		c.server.onOtherCluster(c.peer, c.clusterID)
	}
}

// isOtherCluster reports whether the cluster IDs of both ends are known and differ.
func (c *serverConn) isOtherCluster() bool {
	own := c.server.clusterID.Load()
	return c.clusterID != own && c.clusterID != 0 && own != 0
}

func (c *serverConn) newOtherClusterError() error {
	return errcode.New(otherClusterCode, "%q belongs to cluster %d, but the server that it called belongs to cluster %d", c.peer.Name, c.clusterID, c.server.clusterID.Load())
}
