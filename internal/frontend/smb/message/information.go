//nolint:revive // The names are those of the specification, which documents them.
package message

// The information classes of files and directories ([MS-FSCC] 2.4).
const (
	ClassDirectory       = 1
	ClassFullDirectory   = 2
	ClassBothDirectory   = 3
	ClassBasic           = 4
	ClassStandard        = 5
	ClassInternal        = 6
	ClassEA              = 7
	ClassAccess          = 8
	ClassRename          = 10
	ClassLink            = 11
	ClassNames           = 12
	ClassDisposition     = 13
	ClassPosition        = 14
	ClassFullEA          = 15
	ClassMode            = 16
	ClassAlignment       = 17
	ClassAll             = 18
	ClassAllocation      = 19
	ClassEndOfFile       = 20
	ClassAlternateName   = 21
	ClassStream          = 22
	ClassCompression     = 28
	ClassNetworkOpen     = 34
	ClassAttributeTag    = 35
	ClassIDBothDirectory = 37
	ClassIDFullDirectory = 38
	ClassNormalizedName  = 48
	ClassID              = 59
	ClassIDExtdDirectory = 60
)

// The information classes of file systems ([MS-FSCC] 2.5).
const (
	ClassFsVolume     = 1
	ClassFsSize       = 3
	ClassFsDevice     = 4
	ClassFsAttribute  = 5
	ClassFsFullSize   = 7
	ClassFsSectorSize = 11
)

type FileTimes struct{ CreationTime, LastAccessTime, LastWriteTime, ChangeTime FileTime }

// FileSummary is FileNetworkOpenInformation without its padding.
type FileSummary struct {
	FileTimes
	AllocationSize, EndOfFile int64
	FileAttributes            uint32
}

type BasicInformation struct {
	FileTimes
	FileAttributes uint32
	_              uint32
}

type StandardInformation struct {
	AllocationSize, EndOfFile int64
	NumberOfLinks             uint32
	DeletePending, Directory  bool
	_                         uint16
}

type AllInformation struct {
	Basic                                      BasicInformation
	Standard                                   StandardInformation
	IndexNumber                                uint64
	EaSize, AccessFlags                        uint32
	CurrentByteOffset                          uint64
	Mode, AlignmentRequirement, FileNameLength uint32
}

// RenameInformation is also FileLinkInformation.
type RenameInformation struct {
	ReplaceIfExists bool
	_               [7]byte
	RootDirectory   uint64
	FileNameLength  uint32
}

type StreamInformation struct {
	NextEntryOffset, StreamNameLength uint32
	StreamSize, StreamAllocationSize  int64
}

type NotifyInformation struct{ NextEntryOffset, Action, FileNameLength uint32 }

type NamesInformation struct{ NextEntryOffset, FileIndex, FileNameLength uint32 }

// DirectoryInformation starts an entry of every other class of listings.
type DirectoryInformation struct {
	NextEntryOffset, FileIndex uint32
	FileTimes
	EndOfFile, AllocationSize      int64
	FileAttributes, FileNameLength uint32
}

type FsVolumeInformation struct {
	VolumeCreationTime                    FileTime
	VolumeSerialNumber, VolumeLabelLength uint32
	SupportsObjects                       bool
	_                                     uint8
}

type FsSizeInformation struct {
	TotalAllocationUnits, AvailableAllocationUnits uint64
	SectorsPerAllocationUnit, BytesPerSector       uint32
}

type FsFullSizeInformation struct {
	TotalAllocationUnits, CallerAvailableAllocationUnits, ActualAvailableAllocationUnits uint64
	SectorsPerAllocationUnit, BytesPerSector                                             uint32
}

type FsDeviceInformation struct{ DeviceType, Characteristics uint32 }

type FsAttributeInformation struct {
	FileSystemAttributes, MaximumComponentNameLength, FileSystemNameLength uint32
}

type FsSectorSizeInformation struct {
	LogicalBytesPerSector, PhysicalBytesPerSectorForAtomicity, PhysicalBytesPerSectorForPerformance uint32
	FileSystemEffectivePhysicalBytesPerSectorForAtomicity, Flags                                    uint32
	ByteOffsetForSectorAlignment, ByteOffsetForPartitionAlignment                                   uint32
}

// SecurityDescriptor is the self-relative form ([MS-DTYP] 2.4.6).
type SecurityDescriptor struct {
	Revision                                         uint8
	_                                                uint8
	Control                                          uint16
	OffsetOwner, OffsetGroup, OffsetSacl, OffsetDacl uint32
}

// SingleEntryACL is an ACL with one ACCESS_ALLOWED_ACE, without the SID of that.
type SingleEntryACL struct {
	AclRevision       uint8
	_                 uint8
	AclSize, AceCount uint16
	_                 uint16
	AceType, AceFlags uint8
	AceSize           uint16
	Mask              uint32
}
