package session

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

type firstSessionKey struct{}

// WithRecoveryCheck returns a context under which no operation begins after the next recovery by force-rejoin.
// It is for a call whose last operation publishes the earlier ones, which that recovery may lose.
func (c *Client) WithRecoveryCheck(ctx context.Context) (context.Context, error) {
	sessionID, err := c.GetSessionID(ctx)
	return context.WithValue(ctx, firstSessionKey{}, sessionID), err
}

func checkRecovery(ctx context.Context, sessionID uint64) error {
	if firstID, found := ctx.Value(firstSessionKey{}).(uint64); found && format.IsRecoveryBetween(firstID, sessionID) {
		return errcode.New(errcode.Corrupt, "force-rejoin may have lost parts of this upload; the path is unchanged, so repeat it")
	}
	return nil
}

// GetLastSessionID returns the ID of the newest session, which may have expired, or 0. It sends no request.
func (c *Client) GetLastSessionID() uint64 {
	if current := c.sessions.current.Load(); current != nil {
		return current.id
	}
	return 0
}
