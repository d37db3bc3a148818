package session

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// ForbidRecoveryAfter returns guard, extended to fail once a recovery by force-rejoin has followed the session firstID.
func ForbidRecoveryAfter(firstID uint64, guard Guard) Guard {
	return func(ctx context.Context, sessionID uint64) error {
		if format.IsRecoveryBetween(firstID, sessionID) {
			return errcode.New(errcode.Corrupt, "force-rejoin may have lost parts of this upload; the path is unchanged, so repeat it")
		}
		return guard(ctx, sessionID)
	}
}

// GetLastSessionID returns the ID of the newest session, which may have expired, or 0. It sends no request.
func (c *Client) GetLastSessionID() uint64 {
	if current := c.sessions.current.Load(); current != nil {
		return current.id
	}
	return 0
}

func (c *Client) recordOperationSession(sessionID uint64) {
	for first := &c.firstOperationSessionID; ; {
		if old := first.Load(); old != 0 && old <= sessionID || first.CompareAndSwap(old, sessionID) {
			return
		}
	}
}

// MayHaveLostOperations reports whether a recovery by force-rejoin separates the client's first operation from sessionID.
func (c *Client) MayHaveLostOperations(sessionID uint64) bool {
	firstID := c.firstOperationSessionID.Load()
	return firstID != 0 && sessionID > firstID && format.IsRecoveryBetween(firstID, sessionID)
}
