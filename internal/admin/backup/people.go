package backup

import (
	"context"
	"io"
	"time"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// WritePeople copies the cluster's enrolments and disabled devices to output. It has each change that preceded the call.
func WritePeople(ctx context.Context, c *client.Client, output io.Writer) (Summary, error) {
	if err := c.RequireMetaFeatureLevel(ctx, format.FeatureLevel3, "a backup of people"); err != nil {
		return Summary{}, err
	}
	stream, err := newStreamWriter(output, &wire.BackupHeader{Version: peopleVersion, Id: &wire.RestoreID{}, StartTimeNs: time.Now().UnixNano(), HasPeople: true})
	if err != nil {
		return Summary{}, err
	}
	for request, hasMore := (&wire.PageRequest{}), true; hasMore; hasMore = len(request.PageToken) > 0 {
		page, err := call(ctx, c, format.ClusterGroup, wire.ExportPeople, request)
		if err != nil {
			return Summary{}, err
		}
		request.PageToken, page.NextPageToken = page.NextPageToken, nil
		if err := stream.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_People{People: page}}); err != nil {
			return Summary{}, err
		}
	}
	err = stream.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Trailer{Trailer: &wire.BackupTrailer{}}})
	return stream.summary, err
}

// restorePeople goes on after a name that the cluster has given to other devices, and then fails with Conflict.
func restorePeople(ctx context.Context, c *client.Client, stream *streamReader) (Summary, error) {
	if err := c.RequireMetaFeatureLevel(ctx, format.FeatureLevel3, "a restore of people"); err != nil {
		return Summary{}, err
	}
	var conflictingNames []string
	summary, err := stream.visitRecords(func(record *wire.BackupRecord) error {
		if record.GetPeople().SizeVT() == 0 {
			return nil
		}
		reply, err := call(ctx, c, format.ClusterGroup, wire.RestorePeople, record.GetPeople())
		conflictingNames = append(conflictingNames, reply.GetConflictingNames()...)
		return err
	})
	if err == nil && len(conflictingNames) > 0 {
		err = errcode.New(errcode.Conflict, "%d people keep the devices that this cluster has for them, and all others are restored: %q",
			len(conflictingNames), conflictingNames[:min(len(conflictingNames), 100)])
	}
	return summary, err
}

// RecordCompletion tells the cluster's metrics that a backup is durable. It does nothing below feature level 3.
func RecordCompletion(ctx context.Context, c *client.Client, summary Summary) error {
	if c.Meta().GetCachedCluster().GetPlacement().GetFeatureLevel() < format.FeatureLevel3 {
		return nil
	}
	_, err := call(ctx, c, format.ClusterGroup, wire.RecordBackup, &wire.CompletedBackup{Volume: summary.VolumeID, Time: summary.StartTime.Unix()})
	return err
}
