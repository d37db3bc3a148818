package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxKeyringAttempts bounds the attempts to read a keyring that keeps changing.
const maxKeyringAttempts = 10

// copyKeyring ends the backup. The keyring is read last, so that it covers the epoch of every block.
func (b *exporter) copyKeyring(ctx context.Context) error {
	volume, pages, err := b.readKeyring(ctx)
	for attempt := 1; attempt < maxKeyringAttempts && errors.Is(err, errcode.Conflict); attempt++ {
		volume, pages, err = b.readKeyring(ctx)
	}
	if err != nil {
		return err
	}
	for _, page := range pages {
		if err := b.stream.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Keyring{Keyring: page}}); err != nil {
			return err
		}
	}
	quota, err := call(ctx, b.client, format.ClusterGroup, wire.GetQuota, &wire.Quota{Volume: b.volume})
	if err != nil {
		return err
	}
	return b.stream.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Trailer{Trailer: &wire.BackupTrailer{Volume: volume, LimitBlocks: quota.LimitBlocks}}})
}

// readKeyring fails with Conflict if the key epoch or the administrators change meanwhile.
func (b *exporter) readKeyring(ctx context.Context) (volume *wire.Volume, pages []*wire.KeyringPage, err error) {
	var epoch uint32
	for volume == nil || epoch < volume.KeyEpoch {
		if volume, err = b.getVolume(ctx, epoch); err != nil {
			return nil, nil, err
		}
		pages = append(pages, &wire.KeyringPage{FirstEpoch: epoch + 1, Volume: &wire.Volume{Keyring: volume.Keyring}})
		epoch += uint32(len(volume.Keyring))
	}
	for token, isFirst := []byte(nil), true; isFirst || len(token) > 0; isFirst = false {
		request := &wire.ListMembersRequest{Volume: b.volume, KeyEpoch: epoch, PageToken: token, IncludeRecipients: true, IncludeGrants: true, Snapshot: b.keyringSnapshot}
		reply, err := call(ctx, b.client, format.ClusterGroup, wire.ListMembers, request)
		if err != nil {
			return nil, nil, err
		}
		for members := range slices.Chunk(reply.Members, wire.MaxMembersPerRequest) {
			pages = append(pages, &wire.KeyringPage{Volume: &wire.Volume{KeyCommitment: volume.KeyCommitment, Members: members}})
		}
		token = reply.NextPageToken
	}
	current, err := b.getVolume(ctx, epoch)
	if err == nil && (current.KeyEpoch != epoch || len(current.Delegations) != len(volume.Delegations)) {
		err = errcode.New(errcode.Conflict, "the keyring of volume %q changed while it was read", b.name)
	}
	return current, pages, err
}

func (b *exporter) getVolume(ctx context.Context, afterEpoch uint32) (*wire.Volume, error) {
	volume, err := call(ctx, b.client, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: b.name, AfterEpoch: afterEpoch, Snapshot: b.keyringSnapshot})
	if err == nil && volume.Id != b.volume {
		err = errcode.New(errcode.NotFound, "volume %q was deleted during the backup", b.name)
	}
	return volume, err
}
