package session

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// CheckRecovery fails with SessionExpired if the session of operation predates the shard's recovery recoveryNumber. The
// cluster group ends that session only later, and its client detects the recovery by the ID of the next one.
func CheckRecovery(operation *wire.OperationID, recoveryNumber uint32) error {
	if id := operation.GetSession(); id < format.GetRecoveryBase(recoveryNumber) {
		return errcode.New(errcode.SessionExpired, "session %d predates recovery %d", id, recoveryNumber)
	}
	return nil
}
