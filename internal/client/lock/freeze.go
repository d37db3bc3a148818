package lock

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// FreezeCall is one call that freezes files.
type FreezeCall struct {
	manager *Manager
	// progressTime is when the call last began or ended a freeze. sharedFreezes.mutex guards it.
	progressTime time.Time
}

// StartFreezeCall waits for the client's old freezes of files. The call has no freeze yet, so its wait extends none.
func (m *Manager) StartFreezeCall(ctx context.Context, files ...format.FileID) *FreezeCall {
	m.freezes.awaitOldFreezes(ctx, files)
	return &FreezeCall{manager: m}
}

// Freeze is FreezeCall.Freeze for a call with one file.
func (m *Manager) Freeze(ctx context.Context, id format.FileID) (unfreeze func(), err error) {
	return m.StartFreezeCall(ctx, id).Freeze(ctx, id)
}

// Freeze makes commits to a file wait until unfreeze is called. The caller calls it even after an error.
func (c *FreezeCall) Freeze(ctx context.Context, id format.FileID) (unfreeze func(), err error) {
	m := c.manager
	owner, removeCall := rand.Uint64(), m.freezes.addCall(id, c)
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
