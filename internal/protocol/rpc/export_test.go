package rpc

import "context"

// SetMaxConnCount must precede Serve.
func (s *Server) SetMaxConnCount(count int64) { s.maxConnCount = count }

// DeliverAsMetadataServer sends what a proxy sends for a request of the metadata server callerName.
func DeliverAsMetadataServer(ctx context.Context, pool *Pool, address, callerName string, methodID uint16, request Message) error {
	_, err := deliverMetaMethod.Call(ctx, pool, address, &envelope{methodID: methodID, role: RoleMeta, name: callerName, request: request})
	return err
}
