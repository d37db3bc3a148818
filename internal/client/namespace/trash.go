package namespace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// TrashRecord is a directory entry that was removed or replaced.
type TrashRecord struct {
	// ID increases with each removal in the volume.
	ID     uint64
	Parent format.FileID
	Entry
	WasReplaced bool
	// Time, ServiceTime and ChangeIndex are those of the removal.
	Time        time.Time
	ServiceTime time.Duration
	ChangeIndex uint64
	// AdditionIndex is the change index at which a directory last gained an entry.
	AdditionIndex uint64
	// PrecedesRecovery is set if a recovery may have lost a purge or a restore of the record.
	PrecedesRecovery bool
	// Version is set if the record has the contents that a save in place has overwritten. Info.ID then has none of its own.
	Version *content.Pin
	// isVersion is also set if those contents are lost.
	isVersion bool
	// renamed has the sealed source of a regular file's last rename, if that is known.
	renamed *wire.TrashRecord
}

// callTrashMethod calls the volume's shard, or fails with UnsupportedVersion if a metadata server may not know the trash.
func callTrashMethod[Request, Response any](ctx context.Context, t *Tree, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	if err := t.volume.CheckLive(); err != nil {
		return nil, err
	}
	client := t.volume.Client
	ctx, cancel := client.WithTimeout(ctx)
	defer cancel()
	for _, getCluster := range []func(context.Context) (*wire.ClusterInfo, error){client.Meta().GetSummary, client.Meta().RefreshSummary} {
		if info, err := getCluster(ctx); err != nil {
			return nil, err
		} else if info.Placement.MetaFeatureLevel >= format.FeatureLevel3 {
			return session.Call(ctx, client, t.volume.Shard, method, request)
		}
	}
	return nil, errcode.New(errcode.UnsupportedVersion, "the trash needs feature level %d; upgrade every metadata server", format.FeatureLevel3)
}

// visitTrashPages visits the records from firstID to lastID, and possibly later ones. It omits most that are added meanwhile.
func (t *Tree) visitTrashPages(ctx context.Context, firstID, lastID uint64, visit func(*wire.ListTrashResponse) error) error {
	for request := (&wire.ListTrashRequest{Volume: uint64(t.volume.ID), AfterId: max(firstID, 1) - 1}); ; {
		page, err := callTrashMethod(ctx, t, wire.ListTrash, request)
		if err != nil {
			return err
		}
		if len(page.Views) != len(page.Records) {
			return errcode.New(errcode.Corrupt, "a page of the trash has %d inodes for %d records", len(page.Views), len(page.Records))
		}
		lastID = min(lastID, page.Summary.GetLastId())
		if err := visit(page); err != nil || page.NextAfterId <= request.AfterId || page.NextAfterId >= lastID {
			return err
		}
		request.AfterId = page.NextAfterId
	}
}

// ListTrash returns the records from firstID to lastID, oldest first.
func (t *Tree) ListTrash(ctx context.Context, firstID, lastID uint64) (records []*TrashRecord, err error) {
	err = t.visitTrashPages(ctx, firstID, lastID, func(page *wire.ListTrashResponse) error {
		for index, sealed := range page.Records {
			if sealed.Id < firstID || sealed.Id > lastID {
				continue
			}
			record, err := t.openTrashRecord(ctx, sealed, page.Views[index])
			if err != nil {
				return err
			}
			record.PrecedesRecovery = sealed.Id < page.RecoveryBase
			records = append(records, record)
		}
		return nil
	})
	return records, err
}

func (t *Tree) openTrashName(ctx context.Context, record *wire.TrashRecord) (entry entryName, child format.FileID, err error) {
	if entry.parent, err = format.ParseID[format.FileID](record.Parent); err == nil {
		entry.name, child, err = t.openEntry(ctx, entry.parent, &wire.InodeView{File: record.Child, SealedName: record.SealedName})
	}
	return entry, child, err
}

// openTrashRecord describes a record that fails authentication as a file with lost contents, so that it hides no other.
func (t *Tree) openTrashRecord(ctx context.Context, sealed *wire.TrashRecord, view *wire.InodeView) (*TrashRecord, error) {
	entry, child, err := t.openTrashName(ctx, sealed)
	record := &TrashRecord{
		ID: sealed.Id, Parent: entry.parent, Entry: Entry{Name: entry.name}, WasReplaced: sealed.WasReplaced, Time: time.Unix(0, sealed.TimeNs),
		ServiceTime: time.Duration(sealed.ServiceTimeNs), ChangeIndex: sealed.ChangeIndex, AdditionIndex: view.GetInode().GetAdditionIndex(),
	}
	if len(sealed.RenamedParent) > 0 {
		record.renamed = &wire.TrashRecord{Parent: sealed.RenamedParent, Child: sealed.Child, SealedName: sealed.RenamedSealedName}
	}
	switch {
	case err != nil:
		record.Name = fmt.Sprintf("damaged-name-%d", sealed.Id)
	case len(view.GetInode().GetVersionOf()) > 0:
		record.Info, record.Version, err = t.openTrashVersion(ctx, child, view)
		record.isVersion = true
	default:
		record.Info, err = t.openChildInfo(ctx, child, view)
	}
	if errcode.IsDamage(err) {
		record.Info, err = Info{ID: child, areContentsLost: true}, nil
	}
	return record, err
}

// OpenRenamedEntry returns the entry that the regular file of record had before its last rename.
func (t *Tree) OpenRenamedEntry(ctx context.Context, record *TrashRecord) (RemovedEntry, error) {
	if record.renamed == nil {
		return RemovedEntry{}, nil
	}
	return t.openRemovedEntry(ctx, record.renamed.Parent, record.renamed.Child, record.renamed.SealedName)
}

// RestoreTrashRecord moves a record out of the trash, to an unused name. A directory is empty afterwards.
func (t *Tree) RestoreTrashRecord(ctx context.Context, record *TrashRecord, parent format.FileID, name string) error {
	if record.Info.Mode.IsRegular() { // The shard returns the contents to the quota before it checks the name.
		if _, err := t.Lookup(ctx, parent, name); err == nil {
			return errcode.New(errcode.Exists, "%q", name)
		}
	}
	link := func(t *Tree, id format.FileID) error {
		_, err := t.linkInode(ctx, id, entryName{parent, name}, false, record.ID)
		return err
	}
	switch {
	case record.Version != nil:
		return t.copyTrashVersion(ctx, record, link)
	case record.isVersion:
		return record.Info.CheckContents()
	}
	return link(t, record.Info.ID)
}

// ProbeTrashRecord is content.Store.ProbeExtents for the regular file of record.
func (t *Tree) ProbeTrashRecord(ctx context.Context, record *TrashRecord) error {
	if record.Version != nil {
		return record.Version.ProbeExtents(ctx)
	}
	return t.contents.ProbeExtents(ctx, record.Info.ID)
}

// GetContentsID returns the file for which the blocks of r are sealed.
func (r *TrashRecord) GetContentsID() format.FileID {
	if r.Version != nil {
		return r.Version.GetFileID()
	}
	return r.Info.ID
}

// PurgeTrashRecords erases records. It ignores those that do not exist.
func (t *Tree) PurgeTrashRecords(ctx context.Context, ids []uint64) error {
	for batch := range slices.Chunk(ids, wire.MaxPurgedRecords) {
		if _, err := callTrashMethod(ctx, t, wire.PurgeTrash, &wire.PurgeTrashRequest{Volume: uint64(t.volume.ID), Ids: batch, DeviceProof: t.signDeviceProof()}); err != nil {
			return err
		}
	}
	return nil
}

// EmptyTrash erases every record that exists at the start of the call.
func (t *Tree) EmptyTrash(ctx context.Context) error {
	summary, err := t.GetTrashSummary(ctx)
	for response := (&wire.PurgeTrashResponse{More: true}); err == nil && response.More; {
		response, err = callTrashMethod(ctx, t, wire.PurgeTrash, &wire.PurgeTrashRequest{Volume: uint64(t.volume.ID), ThroughId: summary.LastId, DeviceProof: t.signDeviceProof()})
	}
	return err
}

// GetTrashSummary returns the policy and the size of the trash.
func (t *Tree) GetTrashSummary(ctx context.Context) (*wire.TrashSummary, error) {
	page, err := callTrashMethod(ctx, t, wire.ListTrash, &wire.ListTrashRequest{Volume: uint64(t.volume.ID), OmitRecords: true})
	return cmp.Or(page.GetSummary(), &wire.TrashSummary{}), err
}

// SetTrashPolicy replaces the policy of the trash. It sets policy.Version.
func (t *Tree) SetTrashPolicy(ctx context.Context, policy *wire.TrashPolicy) error {
	return t.UpdateTrashPolicy(ctx, func(*wire.TrashPolicy) (*wire.TrashPolicy, error) { return policy, nil })
}

// UpdateTrashPolicy replaces the policy of the trash by the result of update, atomically, and sets its Version. It calls
// update again if another client has changed the policy meanwhile.
func (t *Tree) UpdateTrashPolicy(ctx context.Context, update func(current *wire.TrashPolicy) (*wire.TrashPolicy, error)) error {
	for {
		summary, err := t.GetTrashSummary(ctx)
		if err != nil {
			return err
		}
		policy, err := update(summary.Policy)
		if err != nil {
			return err
		}
		policy.Version = summary.Policy.GetVersion() + 1
		_, err = callTrashMethod(ctx, t, wire.SetTrashPolicy, &wire.SetTrashPolicyRequest{Volume: uint64(t.volume.ID), Policy: policy, DeviceProof: t.signDeviceProof()})
		if !errors.Is(err, errcode.Conflict) {
			return err
		}
	}
}

func (t *Tree) signDeviceProof() []byte { return t.volume.Client.SignDeviceProof(uint64(t.volume.ID)) }
