package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// logLine is one line of JSON: a call, or the return of the call with the same Index.
type logLine struct {
	Index int `json:"index"`
	Operation
}

// ReadLog returns the operations in one Recorder's log. It ignores a last line without a newline,
// which a killed process can leave.
func ReadLog(log io.Reader) ([]Operation, error) {
	var operations []Operation
	reader := bufio.NewReader(log)
	for lineNumber := 1; ; lineNumber++ {
		text, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return operations, nil
		}
		if err == nil {
			operations, err = addLine(operations, text)
		}
		if err != nil {
			return nil, fmt.Errorf("history log line %d: %w", lineNumber, err)
		}
	}
}

func addLine(operations []Operation, text []byte) ([]Operation, error) {
	var line logLine
	if err := json.Unmarshal(text, &line); err != nil {
		return nil, err
	}
	if min(line.Offset, line.Length) < 0 || max(line.Offset, line.Length) > format.MaxFileSize {
		return nil, fmt.Errorf("offset %d or length %d is outside the largest file", line.Offset, line.Length)
	}
	if line.ReturnTime == 0 {
		if line.Index != len(operations) || line.Outcome != Unknown || !slices.Contains(contentKinds, line.Kind) && !line.Kind.IsOnEntries() {
			return nil, fmt.Errorf("invalid call with index %d, kind %q and outcome %q after %d calls", line.Index, line.Kind, line.Outcome, len(operations))
		}
		return append(operations, line.Operation), nil
	}
	if line.Index < 0 || line.Index >= len(operations) {
		return nil, fmt.Errorf("return with index %d has no call", line.Index)
	}
	call := &operations[line.Index]
	if call.ReturnTime != 0 || line.ReturnTime < call.CallTime || !slices.Contains([]Outcome{Succeeded, Failed, Unknown, Refused}, line.Outcome) {
		return nil, fmt.Errorf("invalid return at %d with outcome %q of %v", line.ReturnTime, line.Outcome, call)
	}
	call.Offset, call.Length, call.ReturnTime, call.Outcome, call.Error = line.Offset, line.Length, line.ReturnTime, line.Outcome, line.Error
	if call.IsMissing = line.IsMissing; call.Kind.returnsData() {
		call.Data = line.Data
	}
	return operations, nil
}
