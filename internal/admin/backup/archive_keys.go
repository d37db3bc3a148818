package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// storedKeyring collects the keyring of a backup with the grants that one device may be able to decrypt.
type storedKeyring struct {
	deviceKey keyring.VerifyingKey
	records   [][]byte
	// grant is the device's own, or nil.
	grant       []byte
	groupGrants []groupGrant
	volume      *wire.Volume
}

type groupGrant struct {
	name  string
	grant []byte
}

func (s *storedKeyring) addRecord(record *wire.BackupRecord) {
	page := record.GetKeyring().GetVolume()
	s.records, s.volume = append(s.records, page.GetKeyring()...), record.GetTrailer().GetVolume()
	for _, member := range page.GetMembers() {
		switch approval, err := chain.DecodeApproval(member.Approval); {
		case err != nil || string(member.Grant) == chain.WithheldGrant:
		case approval.IsGroup:
			s.groupGrants = append(s.groupGrants, groupGrant{approval.MemberName, member.Grant})
		case bytes.Equal(approval.DeviceKey, s.deviceKey[:]):
			s.grant = member.Grant
		}
	}
}

// openKeys prefers the backup's keyring, which outlasts the volume. A device that joined later needs the cluster's, as
// does one from which a private epoch withheld the key.
func (s *storedKeyring) openKeys(ctx context.Context, c *client.Client, name string, volumeID uint64) (*client.Volume, error) {
	if s.volume == nil || len(s.records) == 0 {
		return nil, errcode.New(errcode.Corrupt, "the backup has no keyring")
	}
	group, err := s.selectGroupGrant(ctx, c)
	if err != nil {
		return nil, err
	}
	var opened *keyring.Keyring
	if s.grant != nil {
		// An old keyring is expected, and these keys seal nothing. So the stored heads neither apply nor change.
		s.volume.Keyring, s.volume.Grant = s.records, s.grant
		opened, err = keyring.OpenThroughGroup(name, s.volume, c.Config().Identity, keyring.Trust{Root: c.Config().Trust.Root}, group)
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

// selectGroupGrant sets a nil s.grant to that of one of the device's current groups, and returns that group, or nil.
func (s *storedKeyring) selectGroupGrant(ctx context.Context, c *client.Client) (selected *keyring.Keyring, err error) {
	record, err := chain.DecodeRecord(s.records[len(s.records)-1])
	for index := 0; err == nil && s.grant == nil && index < len(s.groupGrants); index++ {
		candidate := s.groupGrants[index]
		switch group, openErr := c.OpenKeyring(ctx, candidate.name); {
		case errors.Is(openErr, errcode.PermissionDenied) || errors.Is(openErr, errcode.NotFound):
		case openErr != nil:
			err = openErr
		case keyring.IsGrantOf(record, candidate.grant, c.Config().Identity, group): // A restored group can have another key in that epoch.
			s.grant, selected = candidate.grant, group
		}
	}
	return selected, err
}
