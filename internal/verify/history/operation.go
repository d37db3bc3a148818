package history

import (
	"errors"
	"fmt"
	"slices"
)

// Kind is the call that an operation made.
type Kind string

// The kinds of operation on the contents of a file.
const (
	Write    Kind = "write"
	Append   Kind = "append"
	Truncate Kind = "truncate"
	Read     Kind = "read"
	Stat     Kind = "stat"
	// Store is a write of one byte through a mapping. It has no effect past the end of the file.
	Store Kind = "store"
	// Replace sets the whole contents to Data.
	Replace Kind = "replace"
)

// The kinds of operation on a group of directory entries. The contents of an entry's file identify its version.
const (
	// Publish makes Entry refer to a new file that holds Data.
	Publish  Kind = "publish"
	Rename   Kind = "rename"
	Exchange Kind = "exchange"
	Remove   Kind = "remove"
	// Lookup returns the contents of Entry's file in Data.
	Lookup Kind = "lookup"
)

var (
	contentKinds = []Kind{Write, Append, Truncate, Read, Stat, Store, Replace}
	entryKinds   = []Kind{Publish, Rename, Exchange, Remove, Lookup}
)

// IsOnEntries reports whether operations of this kind act on directory entries.
func (k Kind) IsOnEntries() bool { return slices.Contains(entryKinds, k) }

func (k Kind) returnsData() bool { return k == Read || k == Lookup }

// IsMutation reports whether operations of this kind change a file or an entry.
func (k Kind) IsMutation() bool { return k != Stat && !k.returnsData() }

// Outcome says whether an operation took effect.
type Outcome string

// The outcomes of an operation.
const (
	// Succeeded means that it took effect between its call and its return.
	Succeeded Outcome = "succeeded"
	// Failed means that it never takes effect.
	Failed Outcome = "failed"
	// Unknown means that it takes effect at some time after its call, or never.
	Unknown Outcome = "unknown"
	// Refused is Failed with an error that the documentation allows in a race, such as HTTP status 412.
	Refused Outcome = "refused"
)

// ErrRefused is wrapped by the error of a call whose outcome is Refused.
var ErrRefused = errors.New("refused")

// Operation is one call and its result.
type Operation struct {
	Client string `json:"client,omitempty"`
	// File names the file, or the group of entries.
	File string `json:"file,omitempty"`
	Kind Kind   `json:"kind,omitempty"`
	// Method is the system call, HTTP method or method of package blindfs. It is empty for a call of File.
	Method string `json:"method,omitempty"`
	// Entry is the argument of an operation on entries, and Target the second one of a rename or an exchange.
	Entry  string `json:"entry,omitempty"`
	Target string `json:"target,omitempty"`
	// Expected, unless it is empty, makes a mutation of entries conditional: it takes effect only if Entry's file holds these bytes.
	// A rename or removal without an Entry is through a handle, and acts on whichever entry holds them.
	Expected []byte `json:"expected,omitempty"`
	// IsMissing is the result of an operation that changed nothing because an entry did not exist.
	IsMissing bool `json:"missing,omitempty"`
	// IsOffsetUnknown marks an append that returns no offset, as with O_APPEND.
	IsOffsetUnknown bool `json:"offset_unknown,omitempty"`
	// Offset is the argument of a write or a read, and the result of an append.
	Offset int64 `json:"offset,omitempty"`
	// Length is the argument of a truncate, the buffer size of a read, and the result of a stat.
	Length int64 `json:"length,omitempty"`
	// Data is the argument of a write or an append, and the result of a read.
	Data []byte `json:"data,omitempty"`
	// CallTime and ReturnTime are Unix nanoseconds. ReturnTime is 0 if the call never returned.
	CallTime   int64   `json:"call_ns,omitempty"`
	ReturnTime int64   `json:"return_ns,omitempty"`
	Outcome    Outcome `json:"outcome"`
	Error      string  `json:"error,omitempty"`
}

func (o *Operation) String() string {
	var call string
	switch o.Kind {
	case Write, Store, Replace:
		call = fmt.Sprintf("%s(%d bytes, offset %d)", o.Kind, len(o.Data), o.Offset)
	case Append:
		if call = fmt.Sprintf("append(%d bytes)", len(o.Data)); o.hasKnownOffset() {
			call += fmt.Sprintf(" = offset %d", o.Offset)
		}
	case Truncate:
		call = fmt.Sprintf("truncate(%d)", o.Length)
	case Read:
		call = fmt.Sprintf("read(%d bytes, offset %d) = %d bytes", o.Length, o.Offset, len(o.Data))
	case Stat:
		call = fmt.Sprintf("stat = size %d", o.Length)
	case Rename, Exchange:
		call = fmt.Sprintf("%s(%s, %s)", o.Kind, o.Entry, o.Target)
	case Publish, Remove, Lookup:
		call = fmt.Sprintf("%s(%s) %s", o.Kind, o.Entry, describeContents(o.Data))
	}
	if len(o.Expected) > 0 {
		call += fmt.Sprintf(" if it holds %s", describeContents(o.Expected))
	}
	if o.IsMissing {
		call += " = missing"
	}
	if o.Method != "" {
		call += " by " + o.Method
	}
	return fmt.Sprintf("%s: %s on %s, %s, [%d, %d]", o.Client, call, o.File, o.Outcome, o.CallTime, o.ReturnTime)
}

// describeContents abbreviates contents of more than 8 bytes.
func describeContents(data []byte) string {
	if len(data) > 8 {
		return fmt.Sprintf("%.8x... (%d bytes)", data, len(data))
	}
	return fmt.Sprintf("%x", data)
}

// isRelevant reports whether the operation returned a result or may have changed something.
func (o *Operation) isRelevant() bool {
	return o.Outcome == Succeeded || o.Outcome == Unknown && o.Kind.IsMutation()
}

// getObservedSize returns the size that the file had just before the operation, if its result tells.
func (o *Operation) getObservedSize() (size int64, isKnown bool) {
	switch {
	case o.Outcome != Succeeded:
		return 0, false
	case o.Kind == Append:
		return o.Offset, !o.IsOffsetUnknown
	case o.Kind == Stat:
		return o.Length, true
	}
	byteCount := int64(len(o.Data))
	return o.Offset + byteCount, o.Kind == Read && byteCount < o.Length && (byteCount > 0 || o.Offset == 0)
}

// getResultingSize returns the size that the operation sets if it changes the size at all. That of an
// append with an unknown outcome or offset is not known.
func (o *Operation) getResultingSize() (size int64, isKnown bool) {
	if o.Kind == Truncate {
		return o.Length, true
	}
	return o.Offset + int64(len(o.Data)), o.hasKnownOffset()
}
