package wire

// GetWriterSession returns the session whose changes a commit applies, or 0 if there are several. A combiner's own
// operation changes nothing.
func (r *CommitRequest) GetWriterSession() uint64 {
	if len(r.Combined) == 0 {
		return r.Operation.Session
	}
	session := r.Combined[0].Operation.Session
	for _, combined := range r.Combined {
		if combined.Operation.Session != session {
			return 0
		}
	}
	return session
}

// ClearWriter leaves the changes of a file unattributed. A session means nothing in another cluster.
func (s *FileState) ClearWriter() { s.WriterSession, s.PreviousWriterGeneration = 0, 0 }
