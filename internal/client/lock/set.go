package lock

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Mode says what a lock excludes. Its values are part of the format.
type Mode uint8

// The modes, in order of strength.
const (
	Unlocked Mode = iota
	Shared
	Exclusive
	// Mirrored excludes only Mirrored locks on the mirror image of its bytes (see Mirror). So the holders of one byte
	// exclude those of its image, and not each other. A table with this mode has no other, and is one of DeriveID.
	Mirrored
)

// Mirror returns the byte whose Mirrored locks exclude those on offset.
func Mirror(offset int64) int64 { return MaxOffset - offset }

// MaxOffset is the last byte of a lock that extends to the end of any file.
const MaxOffset = math.MaxInt64

// Lock is an advisory lock on the bytes First to Last of a file, which may lie past its end.
type Lock struct {
	Mode Mode
	// IsFlock selects the locks of flock(2), which never conflict with those of fcntl(2).
	IsFlock     bool
	First, Last int64
	// Owner identifies the holder within its client, and ProcessID and ProcessStartTime are for the caller's use.
	// None of these leaves the client, nor does Handle, so they are 0 in another client's lock.
	Owner            uint64
	ProcessID        uint32
	ProcessStartTime uint64
	// Handle is the open file through which the bytes were last locked. An unlock with a Handle releases only
	// the bytes that have it.
	Handle uint64
	// ExcludesOtherClients makes a shared lock exclusive between clients.
	ExcludesOtherClients bool
	// IsReacquirable lets a later session acquire the lock again, even if other clients have locked the file meanwhile.
	// It has an effect only if all of the client's locks on the file have it.
	IsReacquirable bool
	// isTransient marks the lock of a WriteGuard. Other clients wait for it instead of reporting it, and its own ignores it.
	isTransient bool
	// isFreeze makes the lock exclude commits to the file instead of other locks.
	isFreeze bool
	// watchingFile is set, together with isFreeze, for a lock of WatchPath.
	watchingFile *format.FileID
}

func (l Lock) validate() error {
	if l.Mode > Mirrored || l.First < 0 || l.Last < l.First {
		return errcode.New(errcode.InvalidArgument, "lock has mode %d and bytes %d to %d", l.Mode, l.First, l.Last)
	}
	return nil
}

func (l Lock) hasSameOwner(other Lock) bool {
	return l.Owner == other.Owner && l.IsFlock == other.IsFlock
}

// getRemoteView returns l as it acts between clients.
func (l Lock) getRemoteView() Lock {
	if l.ExcludesOtherClients && l.Mode == Shared {
		l.Mode = Exclusive
	}
	return l
}

// getStrongestMode returns the strongest mode in which any of locks acts between clients.
func getStrongestMode(locks []Lock) (mode Mode) {
	for _, l := range locks {
		mode = max(mode, l.getRemoteView().Mode)
	}
	return mode
}

func (l Lock) overlaps(other Lock) bool { return l.First <= other.Last && other.First <= l.Last }

// excludes reports whether l and other conflict if they have different owners.
func (l Lock) excludes(other Lock) bool {
	if l.isFreeze || other.isFreeze {
		return false
	}
	if l.Mode == Mirrored || other.Mode == Mirrored {
		return l.Mode == other.Mode && l.overlaps(Lock{First: Mirror(other.Last), Last: Mirror(other.First)})
	}
	return l.IsFlock == other.IsFlock && l.overlaps(other) && min(l.Mode, other.Mode) != Unlocked && max(l.Mode, other.Mode) == Exclusive
}

// lockSet is an immutable set of locks on one file. The locks of one owner are disjoint, and adjacent
// only if their modes or handles differ.
type lockSet []Lock

// apply returns the set in which the owner of change holds its bytes in its mode. Like fcntl(2), it
// splits and merges that owner's other locks.
func (s lockSet) apply(change Lock) lockSet {
	result := make(lockSet, 0, len(s)+2)
	for _, held := range s {
		switch {
		case !held.hasSameOwner(change), change.Mode == Unlocked && change.Handle != 0 && change.Handle != held.Handle:
			result = append(result, held)
		case held.Mode == change.Mode && held.Handle == change.Handle && held.ExcludesOtherClients == change.ExcludesOtherClients && held.First-1 <= change.Last && change.First-1 <= held.Last:
			change.First, change.Last = min(change.First, held.First), max(change.Last, held.Last)
		default:
			if before := held; held.First < change.First {
				before.Last = min(held.Last, change.First-1)
				result = append(result, before)
			}
			if after := held; held.Last > change.Last {
				after.First = max(held.First, change.Last+1)
				result = append(result, after)
			}
		}
	}
	if change.Mode != Unlocked {
		result = append(result, change)
	}
	return result
}

func (s lockSet) isReacquirable() bool {
	return !slices.ContainsFunc(s, func(held Lock) bool { return !held.IsReacquirable })
}

// covers reports whether the owner of change holds all its bytes in its mode or a stronger one.
func (s lockSet) covers(change Lock) bool {
	var heldCount uint64
	for _, held := range s {
		if held.hasSameOwner(change) && held.overlaps(change) && held.Mode >= change.Mode && held.getRemoteView().Mode >= change.getRemoteView().Mode {
			heldCount += uint64(min(held.Last, change.Last)-max(held.First, change.First)) + 1
		}
	}
	return change.Mode == Unlocked || heldCount == uint64(change.Last-change.First)+1
}

// isDowngradedBy reports whether change lets other clients lock bytes that its owner denies them now.
func (s lockSet) isDowngradedBy(change Lock) bool {
	return slices.ContainsFunc(s, func(held Lock) bool {
		return held.hasSameOwner(change) && held.overlaps(change) && held.getRemoteView().Mode > change.getRemoteView().Mode
	})
}

// A record is an array of encodedLock, big-endian. Entries of zeros pad it to a power of two, so its
// size depends on no offset. transientMarker follows the entry of a transient lock.
type encodedLock struct {
	Mode        Mode
	IsFlock     bool
	First, Last int64
}

// transientMarker is padding to earlier releases, which so take the lock for an ordinary one.
var transientMarker = encodedLock{IsFlock: true}

const (
	encodedLockSize    = 18
	minPaddedLockCount = 8
	// maxLockCount limits the locks of one client on one file.
	maxLockCount = 8192
)

func encodeLocks(locks lockSet) ([]byte, error) {
	var entries []encodedLock
	for _, held := range locks {
		entry := encodedLock{held.getRemoteView().Mode, held.IsFlock, held.First, held.Last}
		if held.isFreeze {
			entry = encodedLock{}
		}
		if entries = append(entries, entry); held.isTransient {
			entries = append(entries, transientMarker)
		}
	}
	if len(entries) > maxLockCount {
		return nil, errcode.New(errcode.TooLarge, "client would hold %d locks on one file, expected at most %d", len(entries), maxLockCount)
	}
	entries = append(entries, make([]encodedLock, 1<<bits.Len(uint(max(len(entries), minPaddedLockCount)-1))-len(entries))...)
	return binary.Append(nil, binary.BigEndian, entries)
}

func decodeLocks(record []byte) (lockSet, error) {
	var locks lockSet
	for encoded := range slices.Chunk(record, encodedLockSize) {
		var entry encodedLock
		_, err := binary.Decode(encoded, binary.BigEndian, &entry)
		held := Lock{Mode: entry.Mode, IsFlock: entry.IsFlock, First: entry.First, Last: entry.Last}
		if err != nil || held.validate() != nil {
			return nil, errcode.New(errcode.Corrupt, "lock record of %d bytes is malformed", len(record))
		}
		if held.Mode != Unlocked {
			locks = append(locks, held)
		} else if entry == transientMarker && len(locks) > 0 {
			locks[len(locks)-1].isTransient = true
		}
	}
	return locks, nil
}
