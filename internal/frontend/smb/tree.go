package smb

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

const (
	// maxTreeCount is per session, and maxOpenCount per connection.
	maxTreeCount = 256
	maxOpenCount = 16384
	// pipeShareName is the share that clients connect to by themselves. It has no pipe.
	pipeShareName = "IPC$"
)

// tree is a session's connection to a share.
type tree struct {
	isPipeShare bool
	// opens is guarded by the connection's mutex, and nil once the tree is disconnected.
	opens map[message.FileID]*open
	// ctx ends when the tree is disconnected, and ended is closed once none of its requests and handles has any further effect.
	ctx      context.Context
	cancel   context.CancelFunc
	ended    chan struct{}
	requests sync.WaitGroup
	// isUsed is set by the first of requests, under the connection's mutex.
	isUsed bool
}

// open is a handle, and the state that only its client interprets.
type open struct {
	*winfs.Handle
	position atomic.Uint64
	mode     atomic.Uint32
}

func (r *request) handleTreeConnect(body message.TreeConnectRequest) ([]byte, error) {
	path, err := message.SliceText(r.Bytes, body.PathOffset, body.PathLength)
	if err != nil {
		return nil, err
	}
	_, name, _ := strings.Cut(strings.TrimLeft(path, winfs.Separator), winfs.Separator)
	t := &tree{isPipeShare: strings.EqualFold(name, pipeShareName), opens: map[message.FileID]*open{}, ended: make(chan struct{})}
	response := message.TreeConnectResponse{StructureSize: 16, ShareType: message.ShareTypeDisk, ShareFlags: message.ShareFlagNoCaching, MaximalAccess: uint32(winfs.AllAccess)}
	if t.isPipeShare {
		response.ShareType = message.ShareTypePipe
	} else if !strings.EqualFold(name, r.ShareName) {
		return nil, ntstatus.BadNetworkName
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch s := r.session; {
	case s.trees == nil:
		return nil, ntstatus.UserSessionDeleted
	case len(s.trees) == maxTreeCount:
		return nil, ntstatus.InsufficientResources
	default:
		t.ctx, t.cancel = context.WithCancel(r.lifetime)
		s.lastTreeID++
		r.TreeID, s.trees[s.lastTreeID] = s.lastTreeID, t
	}
	return message.Encode(response), nil
}

func (r *request) handleTreeDisconnect(message.EmptyBody) ([]byte, error) {
	r.mutex.Lock()
	delete(r.session.trees, r.TreeID)
	r.endTree(r.tree)
	r.mutex.Unlock()
	waitForTrees(r.tree)
	return emptyBody, nil
}

// findOpen returns the open that a request names.
func (r *request) findOpen(id message.FileID) (*open, error) {
	if r.Flags&message.FlagRelated != 0 && r.createErr != nil {
		return nil, r.createErr
	}
	if r.Flags&message.FlagRelated == 0 || id != message.RelatedFileID {
		r.fileID = id
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if o := r.tree.opens[r.fileID]; o != nil {
		return o, nil
	}
	return nil, ntstatus.FileClosed
}

func (r *request) checkOpenCount() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.openCount >= maxOpenCount {
		return ntstatus.TooManyOpenedFiles
	}
	return nil
}

// addOpen sets r.fileID, and reports whether the tree is still connected.
func (r *request) addOpen(o *open) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tree.opens == nil {
		return false
	}
	id := r.lastID.Add(1)
	r.fileID = message.FileID{Persistent: id, Volatile: id}
	r.tree.opens[r.fileID] = o
	r.openCount++
	return true
}

// removeOpen follows findOpen.
func (r *request) removeOpen() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tree.opens[r.fileID] != nil {
		delete(r.tree.opens, r.fileID)
		r.openCount--
	}
}
