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
	// refusedCount copies have ended with NotLeader or Overloaded.
	refusedCount int
}

func (d *deliveries) recordSend() { d.unresolvedCount++ }

func (d *deliveries) recordResult(err error) {
	code := errcode.GetCode(err)
	if errors.Is(err, rpc.ErrNotSent) || code != errcode.Unavailable && code != errcode.Closed && code != errcode.Internal {
		d.unresolvedCount--
	}
	if !errors.Is(err, rpc.ErrNotSent) && (code == errcode.NotLeader || code == errcode.Overloaded) {
		d.refusedCount++
	}
}

// countUnresolvedRefusals is for a method whose handler can return NotLeader or Overloaded after a proposal. Such a copy
// may apply, which matters if err, the result of the call, is not the answer of a later leader.
func (d *deliveries) countUnresolvedRefusals(err error) {
	if errors.Is(err, errcode.Unavailable) {
		d.unresolvedCount += d.refusedCount
	}
}

// classifyMutationError returns OutcomeUnknown unless err, the result of the call, shows that no copy took effect.
// Even a refusal can follow from the success of an earlier copy.
func (d *deliveries) classifyMutationError(err error) error {
	if err == nil || d.unresolvedCount == 0 {
		return err
	}
	return errcode.NewOutcomeUnknown(err)
}
