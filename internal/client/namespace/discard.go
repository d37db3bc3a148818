package namespace

// The contents of a new file are committed before its inode exists. If the creation fails, they would count against
// the quota until the session ends. A shard reclaims the contents of a creation that it refuses for its name, unless
// the inode exists. So the client sends one whose parent cannot exist: the file itself.

import (
	"context"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// createContents is CreateContentAfter, and discards the contents after an error that does not rule out their commit.
func (t *Tree) createContents(ctx context.Context, id format.FileID, data []byte, awaitApproval func() error) (content.Info, error) {
	contents, err := t.contents.CreateContentAfter(ctx, id, data, awaitApproval)
	if errors.Is(err, errcode.OutcomeUnknown) || errors.Is(err, errcode.Unavailable) {
		t.discardContents(id, t.volume.Client.GetLastSessionID())
	}
	return contents, err
}

// discardContents deletes the contents of a failed creation in the background, unless their inode exists. It stops when
// sessionID ends, which deletes them too.
func (t *Tree) discardContents(id format.FileID, sessionID uint64) {
	t.volume.Client.StartTask(func(ctx context.Context) {
		t.volume.Client.WaitForAborts(ctx) // Then neither the commit nor the link can still apply, unless ctx has ended.
		backoff := retry.Backoff{Initial: time.Second, Max: time.Minute}
		for ctx.Err() == nil {
			err := t.sendDiscard(ctx, id, sessionID)
			if !errors.Is(err, errcode.OutcomeUnknown) && !errors.Is(err, errcode.Unavailable) && !errors.Is(err, errcode.NoSpace) {
				return
			}
			backoff.Wait(ctx)
		}
	})
}

// sendDiscard returns the shard's refusal, or errCreatorReplaced once sessionID has ended.
func (t *Tree) sendDiscard(ctx context.Context, id format.FileID, sessionID uint64) error {
	_, err := t.volume.RunOperation(ctx, session.AcceptAnySession, func(ctx context.Context, operation *wire.OperationID) error {
		if operation.Session != sessionID {
			return errCreatorReplaced
		}
		return t.volume.Retry(ctx, func() error {
			keys, entry := t.volume.Keys(), entryName{id, "discarded"}
			create := &wire.ChangeNamespaceRequest_Create{
				File:             id[:],
				Type:             wire.Inode_FILE,
				SealedAttributes: []byte{0},
				Key:              &wire.EntryKey{Parent: id[:], NameHash: keys.File(id).HashName(entry.name, keys.Epoch())},
				SealedName:       entry.buildValue(keys, id).SealedName,
			}
			_, err := metaclient.Call(ctx, t.volume.Client.Meta(), t.volume.Shard, wire.ChangeNamespace, &wire.ChangeNamespaceRequest{
				Volume: uint64(t.volume.ID), Operation: operation, KeyEpoch: keys.Epoch(), Change: &wire.ChangeNamespaceRequest_Create_{Create: create},
			})
			return err
		})
	})
	return err
}
