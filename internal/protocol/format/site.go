package format

// siteEpochShift leaves room for 256 recoveries in the range of one site epoch.
const siteEpochShift = 48

// MaxSiteEpoch keeps GetSiteBase within an int64.
const MaxSiteEpoch = 1<<(63-siteEpochShift) - 1

// GetSiteBase returns the value from which generations, snapshot IDs and the audit log continue after the promotion that
// starts epoch. It exceeds every value that the former primary can have issued.
func GetSiteBase(epoch uint32) uint64 { return uint64(epoch) << siteEpochShift }

// GetGenerationBase returns the value from which generation continues after the promotion that starts epoch. A generation from
// the backup of another cluster can exceed GetSiteBase. It continues in the next range, of which each epoch has its own part.
func GetGenerationBase(epoch uint32, generation uint64) uint64 {
	if generation < GetSiteBase(epoch) {
		return GetSiteBase(epoch)
	}
	return GetSiteBase(min(GetSiteEpoch(generation)+1, MaxSiteEpoch)) + uint64(epoch)<<32
}

// GetSiteEpoch returns the epoch in whose range value lies.
func GetSiteEpoch(value uint64) uint32 { return uint32(value >> siteEpochShift) }

// HiddenSnapshotBit is the upper half of a recovery's range of snapshot IDs, which only the mirror enters. The odd IDs
// there are hidden, so a server needs no state to refuse them to members.
const HiddenSnapshotBit = 1 << 39

// IsHiddenSnapshot reports whether id belongs to a snapshot of the mirror.
func IsHiddenSnapshot(id uint64) bool { return id&(HiddenSnapshotBit|1) == HiddenSnapshotBit|1 }
