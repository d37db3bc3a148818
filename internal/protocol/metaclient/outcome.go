package metaclient

import (
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// deliveries counts the copies of one request by what is known of their effect.
type deliveries struct {
	// unresolvedCount copies are in flight, or have ended without an answer that says what they did.
	unresolvedCount int
	// isRedirected is set once a server has answered NotLeader, which a deposed leader of an older release does after
	// proposing. This release answers Unavailable then.
	isRedirected bool
}

func (d *deliveries) recordSend() { d.unresolvedCount++ }

func (d *deliveries) recordResult(err error) {
	code := errcode.GetCode(err)
	d.isRedirected = d.isRedirected || code == errcode.NotLeader
	if errors.Is(err, rpc.ErrNotSent) || code != errcode.Unavailable && code != errcode.Closed && code != errcode.Internal {
		d.unresolvedCount--
	}
}

// classifyMutationError returns OutcomeUnknown unless err, the result of the call, shows that no copy took effect.
// Even a refusal can follow from the success of an earlier copy.
func (d *deliveries) classifyMutationError(err error) error {
	isAnswer := !errors.Is(err, errcode.Unavailable) && !errors.Is(err, errcode.Closed) && !errors.Is(err, rpc.ErrRefused)
	if err == nil || d.unresolvedCount == 0 && (isAnswer || !d.isRedirected) {
		return err
	}
	return errcode.NewOutcomeUnknown(err)
}
