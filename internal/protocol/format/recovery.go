package format

// GetRecoveryBase returns the value from which a Raft group's counters continue after its recovery with the given
// number. It exceeds every value that the lost commits can have issued.
func GetRecoveryBase(recoveryNumber uint32) uint64 { return uint64(recoveryNumber) << 40 }

// MaxRecoveryNumber keeps GetRecoveryBase within an int64.
const MaxRecoveryNumber = 1 << 22

// IsRecoveryBetween reports whether a recovery separates two values of a counter.
func IsRecoveryBetween(first, second uint64) bool {
	return first/GetRecoveryBase(1) != second/GetRecoveryBase(1)
}

// GenerationsPerRecovery exceeds the number of commits that one file can have lost.
const GenerationsPerRecovery = 1 << 32

// IsRecoveryBetweenGenerations reports whether a recovery separates two generations of a file.
func IsRecoveryBetweenGenerations(first, second uint64) bool {
	return first/GenerationsPerRecovery != second/GenerationsPerRecovery
}

// MaxRequiredGenerations limits wire.ChangeNamespaceRequest.RequiredGenerations.
const MaxRequiredGenerations = 64
