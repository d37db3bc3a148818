// Package ntstatus has the NTSTATUS values ([MS-ERREF] 2.3) in which Windows' file semantics and SMB are specified.
package ntstatus

import (
	"context"
	"errors"
	"fmt"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Status is an NTSTATUS. Every value other than Success is used as an error.
type Status uint32

// The values in use, with the specification's names.
const (
	Success                       Status = 0x00000000
	Pending                       Status = 0x00000103
	NotifyCleanup                 Status = 0x0000010B
	NotifyEnumDir                 Status = 0x0000010C
	BufferOverflow                Status = 0x80000005
	NoMoreFiles                   Status = 0x80000006
	InvalidInfoClass              Status = 0xC0000003
	InfoLengthMismatch            Status = 0xC0000004
	InvalidParameter              Status = 0xC000000D
	NoSuchFile                    Status = 0xC000000F
	InvalidDeviceRequest          Status = 0xC0000010
	EndOfFile                     Status = 0xC0000011
	MoreProcessingRequired        Status = 0xC0000016
	AccessDenied                  Status = 0xC0000022
	BufferTooSmall                Status = 0xC0000023
	ObjectNameInvalid             Status = 0xC0000033
	ObjectNameNotFound            Status = 0xC0000034
	ObjectNameCollision           Status = 0xC0000035
	ObjectPathNotFound            Status = 0xC000003A
	ObjectPathSyntaxBad           Status = 0xC000003B
	DataError                     Status = 0xC000003E
	SharingViolation              Status = 0xC0000043
	EAsNotSupported               Status = 0xC000004F
	NoEAsOnFile                   Status = 0xC0000052
	FileLockConflict              Status = 0xC0000054
	LockNotGranted                Status = 0xC0000055
	DeletePending                 Status = 0xC0000056
	PrivilegeNotHeld              Status = 0xC0000061
	LogonFailure                  Status = 0xC000006D
	RangeNotLocked                Status = 0xC000007E
	DiskFull                      Status = 0xC000007F
	FileInvalid                   Status = 0xC0000098
	InsufficientResources         Status = 0xC000009A
	MediaWriteProtected           Status = 0xC00000A2
	BadImpersonationLevel         Status = 0xC00000A5
	IOTimeout                     Status = 0xC00000B5
	FileIsADirectory              Status = 0xC00000BA
	NotSupported                  Status = 0xC00000BB
	NetworkNameDeleted            Status = 0xC00000C9
	BadNetworkName                Status = 0xC00000CC
	RequestNotAccepted            Status = 0xC00000D0
	NotSameDevice                 Status = 0xC00000D4
	FileRenamed                   Status = 0xC00000D5
	InvalidOplockProtocol         Status = 0xC00000E3
	UnexpectedIOError             Status = 0xC00000E9
	DirectoryNotEmpty             Status = 0xC0000101
	NotADirectory                 Status = 0xC0000103
	TooManyOpenedFiles            Status = 0xC000011F
	Cancelled                     Status = 0xC0000120
	CannotDelete                  Status = 0xC0000121
	FileDeleted                   Status = 0xC0000123
	FileClosed                    Status = 0xC0000128
	FSDriverRequired              Status = 0xC000019C
	InvalidLockRange              Status = 0xC00001A1
	UserSessionDeleted            Status = 0xC0000203
	NotAReparsePoint              Status = 0xC0000275
	FileSystemLimitation          Status = 0xC0000427
	NoPreauthIntegrityHashOverlap Status = 0xC05D0000
)

func (s Status) Error() string { return fmt.Sprintf("NTSTATUS 0x%08X", uint32(s)) }

var statusByCode = map[errcode.Code]Status{
	errcode.InvalidArgument:  InvalidParameter,
	errcode.TooLarge:         FileSystemLimitation,
	errcode.PermissionDenied: AccessDenied,
	errcode.NotFound:         ObjectNameNotFound,
	errcode.Exists:           ObjectNameCollision,
	errcode.NotDirectory:     NotADirectory,
	errcode.IsDirectory:      FileIsADirectory,
	errcode.NotEmpty:         DirectoryNotEmpty,
	errcode.NameTooLong:      ObjectNameInvalid,
	errcode.FileDeleted:      FileDeleted,
	errcode.NoSpace:          DiskFull,
	errcode.Unavailable:      IOTimeout,
	errcode.Conflict:         FileRenamed,
	errcode.Corrupt:          DataError,
	errcode.DataMissing:      DataError,
	errcode.Closed:           FileClosed,
	errcode.LockLost:         FileInvalid,
}

// FromError returns the Status that err wraps, or the one for its errcode.Code. A mutation with an unknown outcome has
// UnexpectedIOError.
func FromError(err error) Status {
	if err == nil {
		return Success
	}
	if status, ok := errors.AsType[Status](err); ok {
		return status
	}
	code := errcode.GetCode(err)
	if status, ok := statusByCode[code]; ok {
		return status
	}
	if code != errcode.OutcomeUnknown && errors.Is(err, context.Canceled) {
		return Cancelled
	}
	return UnexpectedIOError
}
