package vfs

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// These are the methods of client.Volume that Inodes passes on unchanged.

// entryOperations are documented in namespace.Tree.
type entryOperations interface {
	Lookup(ctx context.Context, parent format.FileID, name string) (namespace.Info, error)
	ResolveFrom(ctx context.Context, directory format.FileID, names []string) ([]namespace.Info, error)
	ReadDirectory(ctx context.Context, id format.FileID, cursor []byte) (entries []namespace.Entry, next []byte, err error)
	ReadDirectoryWithPositions(ctx context.Context, id format.FileID, cursor []byte) (positioned []namespace.PositionedEntry, next []byte, err error)
	Link(ctx context.Context, id, parent format.FileID, name string, replace bool) (namespace.Info, error)
	Unlink(ctx context.Context, parent format.FileID, name string) error
	RemoveDirectory(ctx context.Context, parent format.FileID, name string) error
	Rename(ctx context.Context, oldParent format.FileID, oldName string, newParent format.FileID, newName string, flags namespace.RenameFlags) error
	AddTrashVersion(ctx context.Context, parent format.FileID, name string, id format.FileID) (*format.FileID, error)
	Open(id format.FileID) *namespace.Handle
	OpenHeld(ctx context.Context, id format.FileID, predict namespace.OpenPredictor) (*namespace.Handle, error)
}

// attributeOperations are documented in namespace.Tree.
type attributeOperations interface {
	Stat(ctx context.Context, id format.FileID) (namespace.Info, error)
	TraceEntry(ctx context.Context, id, parent format.FileID, name string, changeIndex uint64) (namespace.TracedEntry, error)
	GetLinkCount(ctx context.Context, id format.FileID) (uint32, error)
	SetAttributes(ctx context.Context, id format.FileID, change namespace.AttributeChange) (namespace.Info, error)
	ShareSetIDGuard(id format.FileID, checked *namespace.CheckedMode) *namespace.SetIDGuard
	GetExtendedAttributes(ctx context.Context, id format.FileID) (map[string][]byte, error)
	SetExtendedAttribute(ctx context.Context, id format.FileID, name string, value []byte, flags namespace.ExtendedAttributeFlags) error
	UpdateExtendedAttributes(ctx context.Context, id format.FileID, edit func(map[string][]byte) error) error
	RemoveExtendedAttribute(ctx context.Context, id format.FileID, name string) error
}

// contentOperations are documented in content.Store.
type contentOperations interface {
	StatContent(ctx context.Context, id format.FileID) (content.Info, error)
	ReadAt(ctx context.Context, id format.FileID, buffer []byte, offset int64) (int, error)
	ReadWithInfo(ctx context.Context, id format.FileID, buffer []byte, offset int64) (int, content.Info, error)
	Prefetch(ctx context.Context, id format.FileID, blockCount uint64) error
	PadEndReads(reads *content.EndReads, read func(ctx context.Context, buffer []byte, offset int64)) (isStarted bool)
	Seek(ctx context.Context, id format.FileID, offset int64, target content.SeekTarget) (int64, error)
	PinLease(ctx context.Context, id format.FileID) (*readlease.Pin, error)
	HasForeignChange(ctx context.Context, id format.FileID, sinceGeneration uint64, current content.Info) (bool, error)
	Commit(ctx context.Context, id format.FileID, batch content.Batch) error
	CommitIfPrivate(ctx context.Context, id format.FileID, batch content.Batch, sinceGeneration uint64) error
	ClaimQuota(ctx context.Context, id format.FileID, blockCount uint64) bool
	FinishQuotaClaim(id format.FileID, blockCount uint64)
	ReleaseIdleQuota(ctx context.Context)
	Append(ctx context.Context, id format.FileID, data []byte) (int64, error)
	Extend(ctx context.Context, id format.FileID, length int64) error
	ZeroRange(ctx context.Context, id format.FileID, offset, byteCount int64, mayExtend bool) error
	EditBlocks(ctx context.Context, id format.FileID, firstBlock uint64, blockCount int, sinceGeneration uint64, edit content.BlockEditor) error
	CheckWriteHistory(ctx context.Context, id format.FileID, history *content.WriteHistory) error
	MayHaveLostWrites(history *content.WriteHistory) bool
}

// Locks are advisory locks. The methods are documented in lock.Manager.
type Locks interface {
	SetLock(ctx context.Context, id format.FileID, changes ...lock.Lock) (*lock.Conflict, error)
	TestLock(ctx context.Context, id format.FileID, query lock.Lock) (*lock.Conflict, error)
	CheckLocks(ctx context.Context, id format.FileID) error
	HasLostLocks() bool
	HasLocksOfHandle(id format.FileID, handle uint64) bool
	NewWriteGuard(id format.FileID) *lock.WriteGuard
	NewAuxiliaryManager() *lock.Manager
	DeriveNamedID(id format.FileID, purpose, name string) format.FileID
}

// volumeOperations concern the volume as a whole.
type volumeOperations interface {
	CheckWritable(ctx context.Context) error
	GetCapacity(ctx context.Context) (BlockCapacity, error)
	GetClusterCapacity(ctx context.Context) (BlockCapacity, error)
	GetFreeQuotaBlocks(ctx context.Context) (uint64, error)
	ListSnapshots(ctx context.Context) ([]*wire.SnapshotInfo, error)
	GetSnapshotID() uint64
	GetNameFolding() naming.Folding
	EnableSessionRecovery() (disable func())
	EnableReadLeases(clock readlease.Clock)
	EnableLeasePins(clock readlease.Clock)
	HasReadLeases() bool
	EnableSpareFiles()
	GetMaxSpareFiles() uint64
	TrimCaches()
	WaitForAborts(ctx context.Context)
}
