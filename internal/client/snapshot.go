package client

import (
	"context"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// SnapshotsDirectoryName is the entry of the root under which front ends show snapshots.
const SnapshotsDirectoryName = namespace.SnapshotsDirectoryName

// GetSnapshot describes the snapshot of a volume that has the given name.
func (c *Client) GetSnapshot(ctx context.Context, volume uint64, name string) (*wire.SnapshotInfo, error) {
	response, err := session.CallCluster(ctx, c.Client, wire.ListSnapshots, &wire.ListSnapshotsRequest{Volume: volume, Name: name})
	if err != nil {
		return nil, err
	}
	if len(response.Snapshots) != 1 || response.Snapshots[0].Name != name || response.Snapshots[0].Id == 0 {
		return nil, errcode.New(errcode.NotFound, "snapshot %q", name)
	}
	return response.Snapshots[0], nil
}

// ApproveRelease approves the release of a legal hold. It names the client's identity, so that the servers count an
// administrator of the cluster and that person's devices once.
func (c *Client) ApproveRelease(ctx context.Context, snapshot *wire.SnapshotReference, holdID uint64) (*wire.SnapshotInfo, error) {
	request := &wire.ReleaseHoldRequest{Snapshot: snapshot, HoldId: holdID}
	if identity := c.Config().Identity; identity != nil {
		key := identity.VerifyingKey()
		request.DeviceKey = key[:]
	}
	if c.RequireMetaFeatureLevel(ctx, format.FeatureLevel4, "proving the approver") == nil {
		request.Snapshot, request.CreatorApproval = proto.CloneOf(snapshot), c.Config().Trust.CreatorApproval
		request.Snapshot.DeviceProof = c.SignDeviceProof(snapshot.Volume)
	}
	return session.CallCluster(ctx, c.Client, wire.ReleaseHold, request)
}

// DeleteSnapshot adds the proof of this client's device to reference.
func (c *Client) DeleteSnapshot(ctx context.Context, reference *wire.SnapshotReference) error {
	return c.CallWithDeviceProof(ctx, reference.Volume, &reference.DeviceProof, func() error {
		_, err := session.CallCluster(ctx, c.Client, wire.DeleteSnapshot, reference)
		return err
	})
}

// SetSnapshotSchedule adds the proof of this client's device to schedule.
func (c *Client) SetSnapshotSchedule(ctx context.Context, schedule *wire.SnapshotSchedule) error {
	return c.CallWithDeviceProof(ctx, schedule.Volume, &schedule.DeviceProof, func() error {
		_, err := session.CallCluster(ctx, c.Client, wire.SetSnapshotSchedule, schedule)
		return err
	})
}

// CreateSnapshot records the whole volume as it is at one instant during the call.
func (v *Volume) CreateSnapshot(ctx context.Context, name string) (*wire.SnapshotInfo, error) {
	if err := v.opened.CheckLive(); err != nil {
		return nil, err
	}
	return session.CallCluster(ctx, v.client.Client, wire.CreateSnapshot, &wire.CreateSnapshotRequest{Volume: uint64(v.opened.ID), Name: name, Token: rand.Uint64()})
}

// ListSnapshots returns the volume's snapshots, oldest first.
func (v *Volume) ListSnapshots(ctx context.Context) ([]*wire.SnapshotInfo, error) {
	response, err := session.CallCluster(ctx, v.client.Client, wire.ListSnapshots, &wire.ListSnapshotsRequest{Volume: uint64(v.opened.ID)})
	return response.GetSnapshots(), err
}

// DeleteSnapshot deletes a snapshot. The blocks that only it has are collected in the background.
func (v *Volume) DeleteSnapshot(ctx context.Context, name string) error {
	info, err := v.client.GetSnapshot(ctx, uint64(v.opened.ID), name)
	if err == nil {
		err = v.client.DeleteSnapshot(ctx, &wire.SnapshotReference{Volume: uint64(v.opened.ID), Name: name, Id: info.Id})
	}
	return err
}

// OpenSnapshot returns a read-only Volume. Its calls fail with FileDeleted once the snapshot is dropped.
func (v *Volume) OpenSnapshot(ctx context.Context, name string) (*Volume, error) {
	info, err := v.client.GetSnapshot(ctx, uint64(v.opened.ID), name)
	if err != nil {
		return nil, err
	}
	opened, err := v.opened.OpenSnapshot(ctx, info)
	if err != nil {
		return nil, err
	}
	return v.client.newVolume(opened), nil
}

// GetSnapshotID returns the ID of the snapshot that v reads, or 0 if v is live.
func (v *Volume) GetSnapshotID() uint64 { return v.opened.SnapshotID }
