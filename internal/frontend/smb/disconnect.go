package smb

// A client that gives up on a connection repeats its work on another. So the requests of a tree are cancelled with it, and no
// open begins while one of them, or the close of one of its handles, can still change a file.

import (
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
)

const closeConcurrency = 64

// enterTree reports whether the tree of r is connected, and if so adds r to its requests.
func (r *request) enterTree() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tree.opens == nil {
		return false
	}
	r.ctx, r.tree.isUsed = r.tree.ctx, true
	r.tree.requests.Add(1)
	return true
}

// endSession calls endTree for each tree of the session id, if that exists, and returns them.
func (c *connection) endSession(id uint64) (trees []*tree) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.sessions[id]; s != nil {
		trees, s.trees = slices.Collect(maps.Values(s.trees)), nil
	}
	for _, t := range trees {
		c.endTree(t)
	}
	delete(c.sessions, id)
	c.sessionOwners.Delete(id)
	return trees
}

// endTree cancels the requests of t, and closes its handles in the background. It requires the connection's mutex.
func (c *connection) endTree(t *tree) {
	opens := t.opens
	if opens == nil {
		return
	}
	t.opens, c.openCount = nil, c.openCount-len(opens)
	c.endingTrees.Store(t, nil)
	t.cancel()
	c.endings.Go(func() {
		defer close(t.ended)
		defer c.endingTrees.Delete(t)
		var closes errgroup.Group
		closes.SetLimit(closeConcurrency)
		for _, o := range opens {
			closes.Go(func() error { return o.Close(c.lifetime) })
		}
		if err := closes.Wait(); err != nil {
			c.Logger.Warn("close of a disconnected client's file failed", "error", err)
		}
		t.requests.Wait() // The closes have ended the waits for locks and changes.
		if t.isUsed {
			c.Share.WaitForAborts(c.lifetime)
		}
	})
}

func waitForTrees(trees ...*tree) {
	for _, t := range trees {
		<-t.ended
	}
}

// waitForEndingTrees returns once the trees that are disconnected have ended. It fails if that of r is disconnected.
func (r *request) waitForEndingTrees() error {
	for t := range r.endingTrees.Range {
		select {
		case <-t.(*tree).ended:
		case <-r.ctx.Done():
			return ntstatus.NetworkNameDeleted
		}
	}
	return nil
}
