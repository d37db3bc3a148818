package lock

import (
	"crypto/sha256"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// NewAuxiliaryManager returns a Manager for locks by which clients coordinate among themselves. No call depends on
// them, so their loss fails none. It must lock only results of DeriveID, because a session has one record per ID.
func (m *Manager) NewAuxiliaryManager() *Manager {
	return NewManager(m.table.auxiliary, m.volume)
}

// DeriveID returns the ID of the lock table that a file has for purpose. No inode has that ID.
func DeriveID(id format.FileID, purpose string) format.FileID {
	digest := sha256.Sum256(append(id[:], purpose...))
	return format.FileID(digest[:format.IDSize])
}

// DeriveNamedID is DeriveID for the part of a file that has name, which servers cannot guess from the result. It uses
// the key of the first epoch, so that all clients agree. The slash keeps its hash apart from that of every entry.
func (m *Manager) DeriveNamedID(id format.FileID, purpose, name string) format.FileID {
	return DeriveID(id, purpose+string(m.volume.Keys().File(id).HashName("/"+name, 1)))
}
