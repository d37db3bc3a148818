package namespace

import (
	"cmp"
	"context"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// AcceptsTrashCopies reports whether the cluster supports AddTrashCopy, and the volume has a trash.
func (t *Tree) AcceptsTrashCopies(ctx context.Context) (bool, error) {
	if isSupported, err := t.volume.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel4); !isSupported {
		return false, err
	}
	summary, err := t.GetTrashSummary(ctx)
	return summary.Policy.GetRetention() > 0, err
}

// AddTrashCopy puts a result of CreateUnlinked into the trash, as if original had replaced it at an entry. It fails with
// Conflict unless original has that entry.
func (t *Tree) AddTrashCopy(ctx context.Context, id, parent format.FileID, name string, original Info) error {
	entry := entryName{parent, name}
	t = t.replaceConditions(conditionSet{conditions: []EntryCondition{{Parent: parent, Name: name, Expected: &original}}})
	_, err := t.changeNamespace(ctx, func(ctx context.Context, keys *seal.Keys, request *wire.ChangeNamespaceRequest) error {
		key, err := t.buildChangeKey(ctx, keys, entry)
		request.Change = &wire.ChangeNamespaceRequest_Link_{Link: &wire.ChangeNamespaceRequest_Link{Key: key, Value: entry.buildValue(keys, id), IsTrashCopy: true}}
		return cmp.Or(err, t.contents.RequireOwnCommits(request, id))
	}, entry)
	return err
}
