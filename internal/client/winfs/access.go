package winfs

// Access is an ACCESS_MASK ([MS-SMB2] 2.2.13.1).
type Access uint32

// The rights. For a directory, ReadData allows listing, and WriteData and AppendData the creation of entries.
const (
	ReadData        Access = 0x00000001
	WriteData       Access = 0x00000002
	AppendData      Access = 0x00000004
	Execute         Access = 0x00000020
	ReadAttributes  Access = 0x00000080
	WriteAttributes Access = 0x00000100
	Delete          Access = 0x00010000
	ReadControl     Access = 0x00020000
	SystemSecurity  Access = 0x01000000
	MaximumAllowed  Access = 0x02000000
	GenericAll      Access = 0x10000000
	GenericExecute  Access = 0x20000000
	GenericWrite    Access = 0x40000000
	GenericRead     Access = 0x80000000

	// AllAccess has every specific and standard right, and ReadOnlyAccess those that change nothing.
	AllAccess      Access = 0x001F01FF
	ReadOnlyAccess Access = 0x001200A9

	readAccess     = ReadData | Execute
	writeAccess    = WriteData | AppendData
	reservedAccess = Access(0x0CE0FE00)
)

var genericRights = map[Access]Access{GenericAll: AllAccess, GenericExecute: 0x001200A0, GenericWrite: 0x00120116, GenericRead: 0x00120089}

// expand replaces generic rights by specific ones, and MaximumAllowed by maximum.
func (a Access) expand(maximum Access) Access {
	expanded := a & AllAccess
	for generic, specific := range genericRights {
		if a&generic != 0 {
			expanded |= specific
		}
	}
	if a&MaximumAllowed != 0 {
		expanded |= maximum
	}
	return expanded
}

// ShareMode has the kinds of access that an open leaves to others.
type ShareMode uint32

// The kinds of access.
const (
	ShareRead ShareMode = 1 << iota
	ShareWrite
	ShareDelete
	ShareAll = ShareRead | ShareWrite | ShareDelete
)

// Disposition says what an open does if the file exists, and if it does not.
type Disposition uint32

// The dispositions. Supersede and those that end in "If" create a missing file.
const (
	Supersede Disposition = iota
	Open
	Create
	OpenIf
	Overwrite
	OverwriteIf
)

func (d Disposition) allowsCreation() bool { return d != Open && d != Overwrite }

func (d Disposition) truncates() bool { return d == Supersede || d == Overwrite || d == OverwriteIf }

// Options are the options of an open. Those without a constant are hints.
type Options uint32

// The options that affect the result.
const (
	DirectoryFile    Options = 0x0001
	NonDirectoryFile Options = 0x0040
	DeleteOnClose    Options = 0x1000

	// unsupportedOptions are FILE_CREATE_TREE_CONNECTION, FILE_OPEN_BY_FILE_ID and FILE_RESERVE_OPFILTER.
	unsupportedOptions Options = 0x00102080
	reservedOptions    Options = 0xFF000000
)

// Action says what an open has done.
type Action uint32

// The actions.
const (
	Superseded Action = iota
	Opened
	Created
	Overwritten
)
