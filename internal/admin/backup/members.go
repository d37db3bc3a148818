package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ErrEpochNotStarted marks an error of ConfirmMembers that followed the confirmation, which stays in effect.
var ErrEpochNotStarted = errors.New("the members are confirmed, but the start of a key epoch failed")

// ConfirmMembers admits the devices of a restored volume, unless review returns an error. Without keys
// the approvals cannot be authenticated, but they are the ones by which the servers grant access. The volume then
// accepts no change until a key epoch starts, which the call does if c administers the volume. It fails, after all
// of that, if a person with a direct grant has a device that the backup lacks.
func ConfirmMembers(ctx context.Context, c *client.Client, name string, review func([]*wire.Approval) error) error {
	volume, err := call(ctx, c, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: name, IncludeDeleted: true})
	if err != nil {
		return err
	}
	var approvals []*wire.Approval
	var people []string
	request := &wire.ListMembersRequest{Volume: volume.Id, KeyEpoch: volume.KeyEpoch}
	for more := true; more; more = len(request.PageToken) > 0 {
		page, err := call(ctx, c, format.ClusterGroup, wire.ListMembers, request)
		if err != nil {
			return err
		}
		for _, member := range page.Members {
			approval, err := chain.DecodeApproval(member.Approval)
			if err != nil {
				return err
			}
			if !member.IsDisabled {
				approvals = append(approvals, approval)
			}
			if approval.IsPerson && !chain.IsGroupName(name) { // 'group sync' checks a group.
				people = append(people, approval.MemberName)
			}
		}
		request.PageToken = page.NextPageToken
	}
	if err := cmp.Or(checkGroupsConfirmed(ctx, c, approvals), review(approvals)); err != nil {
		return err
	}
	confirmation := &wire.RestoreRequest{Id: &wire.RestoreID{Volume: volume.Id}, Confirm: true, HandlesPrivateEpoch: true}
	if _, err = call(ctx, c, format.ClusterGroup, wire.RestoreVolume, confirmation); err != nil {
		return err
	}
	// The epoch removes the disabled devices, whose roles their replacements must have.
	gapErr := c.CheckPeopleRoles(ctx, name, slices.Compact(slices.Sorted(slices.Values(people))))
	switch err := replaceRetiredKey(ctx, c, name); {
	case gapErr != nil:
		return errors.Join(fmt.Errorf("the members are confirmed, but: %w", gapErr), err)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrEpochNotStarted, err)
	}
	return nil
}

// checkGroupsConfirmed fails for a suspended group, whose people would get no key in the next epoch.
func checkGroupsConfirmed(ctx context.Context, c *client.Client, approvals []*wire.Approval) error {
	for _, approval := range approvals {
		if !approval.IsGroup {
			continue
		}
		group, err := call(ctx, c, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: approval.MemberName, AfterEpoch: math.MaxUint32})
		if err != nil && !errors.Is(err, errcode.NotFound) {
			return err
		}
		if group.GetIsSuspended() {
			return errcode.New(errcode.InvalidArgument, "the volume's member %q is not confirmed; first run 'blindfs backup confirm' for it", approval.MemberName)
		}
	}
	return nil
}

// replaceRetiredKey starts a key epoch if the volume needs one and c administers it.
func replaceRetiredKey(ctx context.Context, c *client.Client, name string) error {
	volume, err := c.FetchVolume(ctx, name)
	if errors.Is(err, errcode.NotFound) { // The key of a deleted volume stays retired.
		return nil
	}
	if err != nil || !volume.IsKeyRetired || len(volume.Grant) == 0 {
		return err
	}
	if err = c.RotateKey(ctx, name); errors.Is(err, errcode.PermissionDenied) {
		return nil
	}
	return err
}
