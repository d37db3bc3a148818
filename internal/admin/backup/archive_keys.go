package backup

import (
	"bytes"
	"context"
	"fmt"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// storedKeyring collects the keyring of a backup with the grant of one device. It ignores grants to groups: a group's
// keyring also decrypts those from before the device joined, and a backup does not record the group's devices.
type storedKeyring struct {
	deviceKey keyring.VerifyingKey
	records   [][]byte
	// grant is the device's own, or nil.
	grant  []byte
	volume *wire.Volume
}

func (s *storedKeyring) addRecord(record *wire.BackupRecord) {
	page := record.GetKeyring().GetVolume()
	s.records, s.volume = append(s.records, page.GetKeyring()...), record.GetTrailer().GetVolume()
	for _, member := range page.GetMembers() {
		approval, err := chain.DecodeApproval(member.Approval)
		if err == nil && bytes.Equal(approval.DeviceKey, s.deviceKey[:]) && string(member.Grant) != chain.WithheldGrant {
			s.grant = member.Grant
		}
	}
}

// openKeys prefers the backup's keyring, which outlasts the volume. A device that joined later needs the cluster's, as
// does a group's device, and one from which a private epoch withheld the key.
func (s *storedKeyring) openKeys(ctx context.Context, c *client.Client, name string, volumeID uint64) (_ *client.Volume, err error) {
	if s.volume == nil || len(s.records) == 0 {
		return nil, errcode.New(errcode.Corrupt, "the backup has no keyring")
	}
	var opened *keyring.Keyring
	if s.grant != nil {
		// An old keyring is expected, and these keys seal nothing. So the stored heads neither apply nor change.
		s.volume.Keyring, s.volume.Grant = s.records, s.grant
		opened, err = keyring.Open(name, s.volume, c.Config().Identity, keyring.Trust{Root: c.Config().Trust.Root})
	} else if opened, err = c.OpenKeyring(ctx, name); err != nil {
		err = fmt.Errorf("the backup has no key for this device: %w", err)
	}
	switch {
	case err != nil:
		return nil, err
	case opened.VolumeID() != volumeID:
		return nil, errcode.New(errcode.PermissionDenied, "the backup is of another volume named %q, and has no key for this device", name)
	case !opened.HasRecord(s.records[len(s.records)-1]):
		return nil, errcode.New(errcode.PermissionDenied, "the backup has no key for this device, and the keyring of volume %q lacks its key epoch %d", name, len(s.records))
	}
	return c.NewVolumeFromKeyring(name, opened), nil
}
