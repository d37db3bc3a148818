package rpc

// SetMaxConnCount must precede Serve.
func (s *Server) SetMaxConnCount(count int64) { s.maxConnCount = count }
