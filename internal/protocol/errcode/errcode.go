// Package errcode defines the error classes that cross the network and reach applications.
//
// Code values are part of the wire format and never change. An error that is sent to a server, or
// created on one, contains no plaintext, name, key or true length.
package errcode

import (
	"errors"
	"fmt"
	"io/fs"
)

// Code is an error class. It is an error itself, so errors.Is(err, errcode.NotFound) works.
type Code uint32

// The error classes. New ones go at the end.
const (
	Internal           Code = iota + 1 // a defect or an unclassified failure
	InvalidArgument                    // the request is malformed
	TooLarge                           // a stated limit is exceeded
	UnsupportedVersion                 // the data or peer has a newer format version
	PermissionDenied                   // the caller lacks the role or key
	NotFound                           // no such name, volume or server
	Exists                             // the name is in use
	NotDirectory
	IsDirectory
	NotEmpty
	NameTooLong
	FileDeleted    // the file ID no longer exists
	NoSpace        // a disk or quota is full
	Unavailable    // no server answered; the request may have been executed
	Overloaded     // refused by backpressure; the request was not executed
	NotLeader      // resend to Error.Redirect; the request may have been executed
	Conflict       // a precondition no longer holds
	SessionExpired // the session is over, and its pins and locks are gone
	OutcomeUnknown // the mutation may or may not have taken effect
	Corrupt        // data failed its checksum or authentication
	DataMissing    // the requested block version is not stored
	StalePlacement // the caller's placement map is out of date
	StaleKeyEpoch  // the data is sealed under a retired key epoch
	Closed         // the client or file is closed
	LockLost       // the caller's lock ended with its session
)

var descriptions = map[Code]string{
	Internal:           "internal error",
	InvalidArgument:    "invalid argument",
	TooLarge:           "limit exceeded",
	UnsupportedVersion: "unsupported format version",
	PermissionDenied:   "permission denied",
	NotFound:           "not found",
	Exists:             "already exists",
	NotDirectory:       "not a directory",
	IsDirectory:        "is a directory",
	NotEmpty:           "directory not empty",
	NameTooLong:        "name too long",
	FileDeleted:        "file was deleted",
	NoSpace:            "no space left",
	Unavailable:        "cluster unavailable",
	Overloaded:         "server overloaded",
	NotLeader:          "not the leader",
	Conflict:           "conflict",
	SessionExpired:     "session expired",
	OutcomeUnknown:     "outcome unknown",
	Corrupt:            "data is corrupt",
	DataMissing:        "data is missing",
	StalePlacement:     "placement map is stale",
	StaleKeyEpoch:      "key epoch is stale",
	Closed:             "already closed",
	LockLost:           "lock was lost",
}

var standardErrors = map[Code]error{
	InvalidArgument:  fs.ErrInvalid,
	PermissionDenied: fs.ErrPermission,
	NotFound:         fs.ErrNotExist,
	Exists:           fs.ErrExist,
	Closed:           fs.ErrClosed,
}

func (code Code) Error() string {
	if description, ok := descriptions[code]; ok {
		return description
	}
	return fmt.Sprintf("error code %d", uint32(code))
}

// Is reports whether target is the io/fs error that corresponds to code.
func (code Code) Is(target error) bool {
	return target != nil && standardErrors[code] == target
}

// Error is a Code with details.
type Error struct {
	Code    Code
	Message string
	// Redirect is the leader's address in a NotLeader error, or in the Unavailable that replaces one, if it is known.
	Redirect string
	// QuotedCode is that of the cause in a result of NewOutcomeUnknown. It does not cross the network.
	QuotedCode Code
}

// New returns an error of class code with a formatted message.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewOutcomeUnknown returns the error of a mutation that may have applied. It quotes cause without wrapping it,
// so that callers cannot mistake it for a definite failure.
func NewOutcomeUnknown(cause error) error {
	unknown := New(OutcomeUnknown, "the operation may or may not have taken effect: %v", cause)
	unknown.QuotedCode = GetCode(cause)
	return unknown
}

func (e *Error) Error() string {
	if e.Message == "" {
		return e.Code.Error()
	}
	return e.Code.Error() + ": " + e.Message
}

func (e *Error) Unwrap() error { return e.Code }

// GetCode returns the class of err: zero for nil, and Internal for an unclassified error.
func GetCode(err error) Code {
	if err == nil {
		return 0
	}
	if code, ok := errors.AsType[Code](err); ok {
		return code
	}
	return Internal
}

// IsDamage reports whether err says that no replica has a usable copy of a block version.
func IsDamage(err error) bool {
	return errors.Is(err, DataMissing) || errors.Is(err, Corrupt)
}
