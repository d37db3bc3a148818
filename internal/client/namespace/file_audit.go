package namespace

import (
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// RemovedEntry is a name that a file once had. Name is empty if it is unknown.
type RemovedEntry struct {
	Parent format.FileID
	Name   string
}

// FileAuditRecord is a wire.FileAuditRecord with its author.
type FileAuditRecord struct {
	Device   *wire.FileAuditDevice
	File     format.FileID
	Action   wire.FileAuditRecord_Action
	Time     time.Time
	Snapshot uint64
	// Entry is that of a rename or removal.
	Entry RemovedEntry
}

func (t *Tree) readFileAudit(ctx context.Context, request *wire.ReadFileAuditRequest) (*wire.ReadFileAuditResponse, error) {
	if err := t.volume.CheckLive(); err != nil {
		return nil, err
	}
	if err := t.volume.Client.RequireMetaFeatureLevel(ctx, format.FeatureLevel3, "the file audit"); err != nil {
		return nil, err
	}
	request.Volume, request.DeviceProof = uint64(t.volume.ID), t.signDeviceProof()
	return session.Call(ctx, t.volume.Client, t.volume.Shard, wire.ReadFileAudit, request)
}

// openRemovedEntry takes a name that fails authentication for unknown, so that a writer cannot hide records with one.
func (t *Tree) openRemovedEntry(ctx context.Context, parent, child, sealedName []byte) (RemovedEntry, error) {
	entry, _, err := t.openTrashName(ctx, &wire.TrashRecord{Parent: parent, Child: child, SealedName: sealedName})
	if errcode.IsDamage(err) {
		return RemovedEntry{}, nil
	}
	return RemovedEntry{entry.parent, entry.name}, err
}

// ReadFileAudit returns the records of memberName, or of all if that is empty, from since on, in no particular order. It also
// returns each device of theirs that has records of any time.
func (t *Tree) ReadFileAudit(ctx context.Context, memberName string, since time.Time) (records []FileAuditRecord, devices map[string]*wire.FileAuditDevice, err error) {
	request, devices := &wire.ReadFileAuditRequest{MemberName: memberName}, map[string]*wire.FileAuditDevice{}
	if since.After(time.Unix(0, 0)) {
		request.MinTimeNs = since.Sub(time.Unix(0, 0)).Nanoseconds() // Unlike UnixNano, it saturates.
	}
	for {
		page, err := t.readFileAudit(ctx, request)
		if err != nil {
			return nil, nil, err
		}
		for _, batch := range page.Batches {
			devices[batch.Device.GetPrincipal()] = batch.Device
			for _, sealed := range batch.Records {
				record := FileAuditRecord{Device: batch.Device, Action: sealed.Action, Time: time.Unix(0, sealed.TimeNs), Snapshot: sealed.Snapshot}
				if record.File, err = format.ParseID[format.FileID](sealed.File); err == nil && len(sealed.Parent) > 0 {
					record.Entry, err = t.openRemovedEntry(ctx, sealed.Parent, sealed.File, sealed.SealedName)
				}
				if err != nil {
					return nil, nil, err
				}
				records = append(records, record)
			}
		}
		if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
			return records, devices, nil
		}
	}
}

// ReadRemovedEntries returns the last removed entry of each of files for which the file audit has one.
func (t *Tree) ReadRemovedEntries(ctx context.Context, files []format.FileID) (map[format.FileID]RemovedEntry, error) {
	entries := map[format.FileID]RemovedEntry{}
	for batch := range slices.Chunk(files, wire.MaxFileAuditRecords) {
		request := &wire.ReadFileAuditRequest{}
		for _, file := range batch {
			request.Files = append(request.Files, file[:])
		}
		response, err := t.readFileAudit(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, name := range response.Names {
			file, err := format.ParseID[format.FileID](name.File)
			if err == nil {
				entries[file], err = t.openRemovedEntry(ctx, name.Parent, name.File, name.SealedName)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return entries, nil
}
