package disk

import "syscall"

// errStructureCorrupt is what ext4 and XFS call EFSCORRUPTED.
const errStructureCorrupt = syscall.EUCLEAN
