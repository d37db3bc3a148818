package namespace

import (
	"context"
	"io/fs"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// RemoveSetID returns mode as a write leaves it. It keeps the setgid bit of a file that its group cannot
// execute, as Linux does.
func RemoveSetID(mode fs.FileMode) fs.FileMode {
	if mode&0o010 != 0 {
		mode &^= fs.ModeSetgid
	}
	return mode &^ fs.ModeSetuid
}

func (t *Tree) statWithoutContents(ctx context.Context, id format.FileID) (Info, error) {
	var opened openedInode
	if !t.leases.View(func(view *readlease.View) bool {
		opened, _ = view.Get(getLeasedObject(id), inodeFactKey{}).(openedInode)
		return opened.attributes != nil
	}) {
		view, err := t.fetchInode(ctx, &wire.GetInodeRequest{File: id[:], OmitState: true})
		if err == nil {
			opened, err = t.openInode(ctx, id, view)
		}
		if err != nil {
			return Info{}, err
		}
		t.leaseInode(opened)
	}
	return opened.buildInfo(content.Info{}), nil
}

// ClearSetID atomically applies RemoveSetID to a file. It stores a new version of the attributes in any case.
func (t *Tree) ClearSetID(ctx context.Context, id format.FileID) (Info, error) {
	return t.SetAttributes(ctx, id, AttributeChange{clearsSetID: true})
}

// SetIDGuard is the content.ModeGuard that clears a file's set-ID bits before each change of its contents, so that
// no new contents run with the privileges of its owner or group.
type SetIDGuard struct {
	tree    *Tree
	id      format.FileID
	checked *CheckedMode
}

// CheckedMode is an attribute version without set-ID bits that was read at feature level 3. The zero value has none.
type CheckedMode struct {
	last atomic.Pointer[checkedVersion]
}

// checkedVersion is valid until a recovery follows sessionID, because that can lose an announcement or issue a version again.
type checkedVersion struct{ version, sessionID uint64 }

// NewSetIDGuard returns the guard of a file that the caller has just looked up.
func (t *Tree) NewSetIDGuard(ctx context.Context, info Info) *SetIDGuard {
	g := t.ShareSetIDGuard(info.ID, new(CheckedMode))
	g.RecordMode(ctx, info)
	return g
}

// RecordMode takes the result of a lookup or creation that has just returned, which saves the first check its request.
func (g *SetIDGuard) RecordMode(ctx context.Context, info Info) {
	if hasLevel, _ := g.tree.volume.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel3); hasLevel && info.Mode == RemoveSetID(info.Mode) {
		g.checked.last.Store(&checkedVersion{info.AttributeVersion, g.tree.volume.Client.GetLastSessionID()})
	}
}

// ShareSetIDGuard returns a guard for one call through a descriptor. Its calls share checked.
func (t *Tree) ShareSetIDGuard(id format.FileID, checked *CheckedMode) *SetIDGuard {
	return &SetIDGuard{t, id, checked}
}

// CheckMode implements content.ModeGuard. Below feature level 3, each call fetches the mode.
func (g *SetIDGuard) CheckMode(ctx context.Context, minVersion uint64, conflictCount int) (uint64, error) {
	sessionID := g.tree.volume.Client.GetLastSessionID()
	if last := g.checked.last.Load(); last != nil && last.version >= max(minVersion, 1) && conflictCount < optimisticAttemptCount &&
		!format.IsRecoveryBetween(last.sessionID, sessionID) {
		return last.version, nil
	}
	ctx, cancel := g.tree.volume.Client.WithTimeout(ctx)
	defer cancel()
	hasLevel, err := g.tree.volume.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel3)
	if err != nil {
		return 0, err
	}
	if conflictCount >= optimisticAttemptCount {
		g.tree.updateReservation(ctx, &wire.ReserveInodeRequest{File: g.id[:]}) // It must outlast the commit, so it expires.
	}
	info, err := g.tree.statWithoutContents(ctx, g.id)
	// A version below minVersion means that an announced chmod has yet to apply. Taking its version makes it conflict.
	for err == nil && (info.Mode != RemoveSetID(info.Mode) || info.AttributeVersion < minVersion) {
		info, err = g.tree.ClearSetID(ctx, g.id)
	}
	if err != nil || !hasLevel {
		return 0, err
	}
	g.checked.last.Store(&checkedVersion{info.AttributeVersion, sessionID})
	return info.AttributeVersion, nil
}
