package history

import "fmt"

// Kind is the call that an operation made.
type Kind string

// The kinds of operation.
const (
	Write    Kind = "write"
	Append   Kind = "append"
	Truncate Kind = "truncate"
	Read     Kind = "read"
	Stat     Kind = "stat"
)

// IsMutation reports whether operations of this kind change a file.
func (k Kind) IsMutation() bool { return k == Write || k == Append || k == Truncate }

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
)

// Operation is one call and its result.
type Operation struct {
	Client string `json:"client,omitempty"`
	File   string `json:"file,omitempty"`
	Kind   Kind   `json:"kind,omitempty"`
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
	case Write:
		call = fmt.Sprintf("write(%d bytes, offset %d)", len(o.Data), o.Offset)
	case Append:
		call = fmt.Sprintf("append(%d bytes) = offset %d", len(o.Data), o.Offset)
	case Truncate:
		call = fmt.Sprintf("truncate(%d)", o.Length)
	case Read:
		call = fmt.Sprintf("read(%d bytes, offset %d) = %d bytes", o.Length, o.Offset, len(o.Data))
	case Stat:
		call = fmt.Sprintf("stat = size %d", o.Length)
	}
	return fmt.Sprintf("%s: %s on %s, %s, [%d, %d]", o.Client, call, o.File, o.Outcome, o.CallTime, o.ReturnTime)
}

// getObservedSize returns the size that the file had just before the operation, if its result tells.
func (o *Operation) getObservedSize() (size int64, isKnown bool) {
	switch {
	case o.Outcome != Succeeded:
		return 0, false
	case o.Kind == Append:
		return o.Offset, true
	case o.Kind == Stat:
		return o.Length, true
	}
	byteCount := int64(len(o.Data))
	return o.Offset + byteCount, o.Kind == Read && byteCount < o.Length && (byteCount > 0 || o.Offset == 0)
}

// getResultingSize returns the size that the operation sets if it changes the size at all. That of an
// append with an unknown outcome is not known.
func (o *Operation) getResultingSize() (size int64, isKnown bool) {
	if o.Kind == Truncate {
		return o.Length, true
	}
	return o.Offset + int64(len(o.Data)), o.hasKnownOffset()
}
