package buffered

import (
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Origin describes the caller of a change. Several processes can share one File.
type Origin struct {
	// LockScope selects the locks on which the change depends.
	LockScope lock.Scope
	// ClearsSetID is set for a caller without CAP_FSETID.
	ClearsSetID bool
}

// GetChecks returns the checks of a change that is made through no File.
func (v *Volume) GetChecks(origin Origin, id format.FileID) vfs.Checks {
	return v.buildChecks(origin, id, new(namespace.CheckedMode))
}

func (v *Volume) buildChecks(origin Origin, id format.FileID, checkedMode *namespace.CheckedMode) vfs.Checks {
	checks := vfs.Checks{LockScope: origin.LockScope}
	if origin.ClearsSetID {
		checks.ModeGuard = v.Require(checks).ShareSetIDGuard(id, checkedMode)
	}
	return checks
}
