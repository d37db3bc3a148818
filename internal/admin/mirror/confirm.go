package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// confirmationConcurrency hides the time in which servers enforce each step.
const confirmationConcurrency = 256

// VisitVolumes calls visit concurrently for each group that c can list, and then for each such volume, deleted or not.
// A volume's next key is wrapped to those of its groups.
func VisitVolumes(ctx context.Context, c *client.Client, visit func(ctx context.Context, name string) error) error {
	var groups, volumes []string
	err := c.VisitStoredVolumes(ctx, func(volume *wire.Volume) error {
		if chain.IsGroupName(volume.Name) {
			groups = append(groups, volume.Name)
		} else {
			volumes = append(volumes, volume.Name)
		}
		return nil
	})
	for _, names := range [][]string{groups, volumes} {
		if err == nil {
			err = session.RunWithConcurrency(ctx, confirmationConcurrency, names, func(ctx context.Context, name string) error {
				if err := visit(ctx, name); err != nil {
					return fmt.Errorf("%q: %w", name, err)
				}
				return nil
			})
		}
	}
	return err
}

// ConfirmVolume follows an unplanned promotion, which c has in keyring.Trust. As an administrator of the cluster, c admits the
// volume's administrators. As one of those, it starts a key epoch that admits the other members and tells them of the rollback.
// If it may not do one of the steps, isWritable says whether another has.
func ConfirmVolume(ctx context.Context, c *client.Client, name string) (isWritable bool, err error) {
	err = backup.ConfirmMembers(ctx, c, name, func([]*wire.Approval) error { return nil })
	if err != nil && !errors.Is(err, errcode.PermissionDenied) {
		return false, err
	}
	volume, err := c.FetchVolume(ctx, name)
	switch {
	case errors.Is(err, errcode.PermissionDenied):
		return false, nil
	case errors.Is(err, errcode.NotFound): // A deleted volume needs its key epoch only after an undeletion.
		return true, nil
	case err != nil:
		return false, err
	}
	config := c.Config()
	isWritable = !volume.NeedsReview && (!volume.IsKeyRetired || volume.IsKeyRenewable)
	if config.Identity == nil {
		return isWritable, nil
	}
	// Other devices may not trust another signer, whose revocation may be lost.
	ownKey := config.Identity.VerifyingKey()
	isMarked := slices.ContainsFunc(volume.Keyring, func(signed []byte) bool {
		record, _ := chain.DecodeRecord(signed)
		return record.GetSiteEpoch() >= config.Trust.Promotion.SiteEpoch && bytes.Equal(record.Signer, ownKey[:])
	})
	if len(volume.Grant) > 0 && !volume.NeedsPrivateEpochs && (!isMarked || volume.IsKeyRetired || volume.NeedsReview) {
		if err := c.RotateKey(ctx, name); !errors.Is(err, errcode.PermissionDenied) {
			return err == nil, err
		}
	}
	return isWritable, nil
}
