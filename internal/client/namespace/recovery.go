package namespace

import "context"

// WithRecoveryCheck is session.Client.WithRecoveryCheck.
func (t *Tree) WithRecoveryCheck(ctx context.Context) (context.Context, error) {
	return t.volume.Client.WithRecoveryCheck(ctx)
}
