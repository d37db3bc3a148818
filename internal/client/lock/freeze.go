package lock

import (
	"context"
	"math/rand/v2"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Freeze makes commits to a file wait until unfreeze is called. The caller calls it even after an error.
func (m *Manager) Freeze(ctx context.Context, id format.FileID) (unfreeze func(), err error) {
	m.freezes.awaitOldFreeze(ctx, id)
	owner, removeCall := rand.Uint64(), m.freezes.addCall(id)
	conflict, err := m.SetLock(ctx, id, Lock{Mode: Shared, Owner: owner, isFreeze: true})
	if conflict != nil { // Only a lost lock conflicts with a freeze.
		err = errcode.New(errcode.LockLost, "locks on file %v ended with an earlier session", id)
	}
	// A release that times out continues in the background.
	return func() {
		_, _ = m.SetLock(context.WithoutCancel(ctx), id, Lock{Owner: owner})
		removeCall()
	}, err
}
