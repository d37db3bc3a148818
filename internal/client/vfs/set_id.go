package vfs

import (
	"context"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
)

// clearSetIDOnWrite returns a view of tree for the mutations of a file that the caller has just looked up.
func clearSetIDOnWrite(ctx context.Context, tree *client.Volume, info namespace.Info) *client.Volume {
	guarded := *tree
	guarded.Store = tree.RequireMode(tree.NewSetIDGuard(ctx, info))
	return &guarded
}
