package content

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Every block of an append depends on its offset, so a large one holds the file's lease for its whole upload, and
// any other append voids that upload. If both cannot finish in time, the large one yields.

var errYielded = errors.New("the lease was given up for other writers")

// canYield reports whether the transaction is a large append of a client that may yield.
func (t *transaction) canYield() bool {
	m := &t.mutations[0]
	return len(t.mutations) == 1 && m.kind == kindAppend && !m.isQueueable() && !t.file.Volume.Client.Config().IsYieldDisabled
}

// yieldLease releases held. It returns nil the first time, because the other writers may have finished by the next attempt.
func (t *transaction) yieldLease(ctx context.Context, held *lease) error {
	held.stop(false)
	held.release(ctx) // A submission that overtook the release would get the same lease again.
	if t.hasYielded {
		return errcode.New(errcode.TooLarge, "append of %d bytes to file %v twice kept other writers waiting too long on this link; append it in smaller parts",
			len(t.mutations[0].data), t.file.ID)
	}
	t.hasYielded = true
	return nil
}
