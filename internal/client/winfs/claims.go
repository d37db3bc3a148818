package winfs

import (
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
)

// claims are what opens of a stream use and deny. Each bit of used conflicts with the same bit of another's denied.
type claims struct{ used, denied ShareMode }

// newOpenBit is used by an open for the instant of its check, and denied while a deletion is pending.
const newOpenBit = ShareAll + 1

// openStreamBit is used on a file while one of its named streams is open, and denied by a rename that replaces the file.
const openStreamBit = newOpenBit << 1

// newClaims returns nothing for an open that has access only to attributes.
func newClaims(access Access, shared ShareMode) (c claims) {
	for kind, rights := range map[ShareMode]Access{ShareRead: readAccess, ShareWrite: writeAccess, ShareDelete: Delete} {
		if access&rights != 0 {
			c = claims{c.used | kind, ShareAll &^ shared}
		}
	}
	return c
}

func (c claims) union(other claims) claims {
	return claims{c.used | other.used, c.denied | other.denied}
}

func (c claims) subtract(other claims) claims {
	return claims{c.used &^ other.used, c.denied &^ other.denied}
}

func (c claims) conflictsWith(other claims) bool {
	return c.used&other.denied != 0 || c.denied&other.used != 0
}

// getClaimOffset returns the byte that the users of bit lock, and whose mirror image its deniers lock. No two are
// adjacent, so their locks do not merge. The offsets are part of the format.
func getClaimOffset(bit ShareMode) int64 { return 2 * int64(bit) }

// listLocks returns a lock in mode for each claim, with newOpenBit before the share modes.
func (c claims) listLocks(mode lock.Mode) (locks []lock.Lock) {
	for bit := openStreamBit; bit > 0; bit >>= 1 {
		offset := getClaimOffset(bit)
		if c.used&bit != 0 {
			locks = append(locks, lock.Lock{Mode: mode, First: offset, Last: offset, Owner: lockOwner})
		}
		if c.denied&bit != 0 {
			locks = append(locks, lock.Lock{Mode: mode, First: lock.Mirror(offset), Last: lock.Mirror(offset), Owner: lockOwner})
		}
	}
	return locks
}

// getConflictStatus returns the error of an open that conflict, which may be nil, has prevented.
func getConflictStatus(conflict *lock.Conflict) error {
	switch {
	case conflict == nil:
		return nil
	case conflict.First == lock.Mirror(getClaimOffset(newOpenBit)):
		return ntstatus.DeletePending
	}
	return ntstatus.SharingViolation
}
