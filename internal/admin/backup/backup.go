package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// concurrency bounds the windows that are in flight.
const concurrency = 32

// Source names what a backup copies.
type Source struct {
	VolumeName string
	// SnapshotName is empty for the current state. The backup then takes a temporary snapshot, which lasts until the
	// client's session ends.
	SnapshotName string
	// BaseName, unless it is empty, makes the backup an increment since the snapshot of that name.
	BaseName string
	// ReportLoss, unless it is nil, makes a full backup go on past lost blocks and contents, which are then damaged in the backup too.
	// It is called concurrently.
	ReportLoss func(file format.FileID, err error)
}

type exporter struct {
	client      *client.Client
	name        string
	volume      uint64
	volumeShard uint32
	header      *wire.BackupHeader
	// keyringSnapshot is the ID of the snapshot if that has its own keyring, and else 0.
	keyringSnapshot uint64
	// sessionID is 0 unless the snapshot is temporary.
	sessionID uint64
	stream    *streamWriter
	// lastWindow is the record after which an interrupted backup continues, or nil.
	lastWindow *wire.BackupWindow
	reportLoss func(file format.FileID, err error)
	// lostFiles has the IDs of the files that skipLostContents has skipped.
	lostFiles sync.Map
}

func call[Request, Response any](ctx context.Context, c *client.Client, group uint32, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	return session.Call(ctx, c.Client, group, method, request)
}

// Write copies a volume, as it is at one instant, to output.
func Write(ctx context.Context, c *client.Client, source Source, output io.Writer) (Summary, error) {
	b, err := newExporter(ctx, c, source)
	if err != nil {
		return Summary{}, err
	}
	if b.stream, err = newStreamWriter(output, b.header); err != nil {
		return Summary{}, err
	}
	return b.copySnapshot(ctx)
}

func newExporter(ctx context.Context, c *client.Client, source Source) (*exporter, error) {
	if source.BaseName != "" && source.SnapshotName == "" {
		return nil, errcode.New(errcode.InvalidArgument, "an increment since snapshot %q needs the name of a later snapshot", source.BaseName)
	}
	volume, err := call(ctx, c, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: source.VolumeName})
	if err != nil {
		return nil, err
	}
	header := &wire.BackupHeader{Id: &wire.RestoreID{Volume: volume.Id}, VolumeName: source.VolumeName}
	b := &exporter{client: c, name: source.VolumeName, volume: volume.Id, volumeShard: format.GetVolumeShard(format.VolumeID(volume.Id), c.ShardCount()), header: header}
	if source.BaseName == "" {
		b.reportLoss = source.ReportLoss
	}
	if source.SnapshotName == "" {
		header.Snapshot, err = b.createTemporarySnapshot(ctx)
	} else if header.Snapshot, err = b.getSnapshot(ctx, source.SnapshotName); err == nil && source.BaseName != "" {
		header.Base, err = b.getSnapshot(ctx, source.BaseName)
	}
	if err != nil {
		return nil, err
	}
	if header.Base != nil && b.keyringSnapshot != 0 {
		return nil, errcode.New(errcode.InvalidArgument, "snapshot %q or %q has keys that a failback has replaced, so it can only be in a full backup", source.BaseName, source.SnapshotName)
	}
	if header.Base.GetId() >= header.Snapshot.Id {
		return nil, errcode.New(errcode.InvalidArgument, "snapshot %q is not older than snapshot %q", source.BaseName, source.SnapshotName)
	}
	header.Id.Backup, header.Version, header.StartTimeNs = deriveBackupID(header.Snapshot), getVersion(header), header.Snapshot.TimeNs
	return b, nil
}

// deriveBackupID is equal for all backups of one snapshot, so that any of them resumes the restore of another.
func deriveBackupID(snapshot *wire.SnapshotInfo) uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %d", snapshot.Id, snapshot.Token, snapshot.TimeNs))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

func (b *exporter) createTemporarySnapshot(ctx context.Context) (_ *wire.SnapshotInfo, err error) {
	if b.sessionID, err = b.client.GetSessionID(ctx); err != nil {
		return nil, err
	}
	return session.CallCluster(ctx, b.client.Client, wire.CreateSnapshot, &wire.CreateSnapshotRequest{Volume: b.volume, Token: rand.Uint64(), Session: b.sessionID})
}

// getSnapshot returns the fields that identify a snapshot, and sets keyringSnapshot.
func (b *exporter) getSnapshot(ctx context.Context, name string) (*wire.SnapshotInfo, error) {
	info, err := b.client.GetSnapshot(ctx, b.volume, name)
	if info.GetHasOwnKeyring() {
		b.keyringSnapshot = info.Id
	}
	return &wire.SnapshotInfo{Id: info.GetId(), Name: name, TimeNs: info.GetTimeNs(), Token: info.GetToken()}, err
}

func (b *exporter) copySnapshot(ctx context.Context) (Summary, error) {
	err := b.copyFiles(ctx)
	if err == nil && b.header.Base == nil {
		err = b.stream.writeTree(format.RootID[:], func(directory, token []byte) (*wire.ExportDirectoryResponse, error) {
			request := &wire.ExportDirectoryRequest{Volume: b.volume, Directory: directory, PageToken: token, VolumeSnapshot: b.header.Snapshot.Id}
			page, err := call(ctx, b.client, b.volumeShard, wire.ExportDirectory, request)
			b.markLostContents(page.GetEntries())
			return page, err
		})
	}
	if err == nil || errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.DataMissing) {
		err = cmp.Or(b.checkSnapshotsExist(ctx), err)
	}
	if err == nil {
		err = b.copyKeyring(ctx)
	}
	return b.stream.summary, err
}

// checkSnapshotsExist proves that nothing was taken for absent or unchanged because a shard had dropped a snapshot.
func (b *exporter) checkSnapshotsExist(ctx context.Context) error {
	if b.sessionID != 0 {
		_, err := call(ctx, b.client, format.ClusterGroup, wire.RenewSession, &wire.SessionRequest{Id: b.sessionID})
		if errors.Is(err, errcode.SessionExpired) {
			return errcode.New(errcode.SessionExpired, "the temporary snapshot was dropped while this client was paused or disconnected; the backup of a named snapshot can resume")
		}
		return err
	}
	for _, expected := range []*wire.SnapshotInfo{b.header.Snapshot, b.header.Base} {
		if expected == nil {
			continue
		}
		if info, err := b.getSnapshot(ctx, expected.Name); err != nil && !errors.Is(err, errcode.NotFound) {
			return err
		} else if info.Id != expected.Id {
			return errcode.New(errcode.FileDeleted, "snapshot %q was deleted during the backup", expected.Name)
		}
	}
	return nil
}
