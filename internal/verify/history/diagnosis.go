package history

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	// maxDescribedOperations bounds each list of operations in an error.
	maxDescribedOperations = 12
	// maxDescribedSources bounds the operations that an error names as the source of wrong bytes.
	maxDescribedSources = 3
	// maxComparedBytes bounds the wrong bytes whose source an error looks for.
	maxComparedBytes = 8
)

// describeDeepestState explains why the search got no further. It suffices for a diagnosis without the history.
func (m *model) describeDeepestState() string {
	s, successCount := m.deepest, len(m.events)-m.unknownCount
	candidates := m.getCandidates(s)
	getRank := func(e *event) int64 {
		if size, isKnown := e.getObservedSize(); isKnown && size == s.contents.size {
			return 0
		}
		return e.deadline
	}
	slices.SortStableFunc(candidates, func(a, b *event) int { return cmp.Compare(getRank(a), getRank(b)) })
	var text strings.Builder
	fmt.Fprintf(&text, "the longest order has %d of %d successful operations (%d more are unknown) and ends at size %d, with %d candidates:",
		successCount-s.pendingCount, successCount, m.unknownCount, s.contents.size, len(candidates))
	isReadDescribed := false
	for _, e := range candidates[:min(len(candidates), maxDescribedOperations)] {
		fmt.Fprintf(&text, "\n  %v", e.Operation)
		isReadDescribed = isReadDescribed || m.describeWrongBytes(&text, e.Operation)
	}
	text.WriteString("\nthe order ends with these mutations, each followed by the last read of its result:")
	for _, step := range s.listLastSteps() {
		fmt.Fprintf(&text, "\n  size %d: %v", step.contents.size, step.lastEvent.Operation)
	}
	if omitted := m.listOmittedMutations(); len(omitted) > 0 {
		text.WriteString("\nit omits these earlier mutations without a success:")
		for _, operation := range omitted {
			fmt.Fprintf(&text, "\n  %v: %s", operation, cmp.Or(operation.Error, "no return"))
		}
	}
	return text.String()
}

// describeWrongBytes reports whether operation is a read whose bytes differ from those of the deepest state.
func (m *model) describeWrongBytes(text *strings.Builder, operation *Operation) bool {
	if operation.Kind != Read {
		return false
	}
	var offsets []int64
	var expected, returned []byte
	for index, actual := range operation.Data {
		offset := operation.Offset + int64(index)
		if value := m.deepest.contents.getByte(offset); value >= 0 && value != int(actual) {
			if offsets = append(offsets, offset); offset == offsets[0]+int64(len(returned)) && len(returned) < maxComparedBytes {
				expected, returned = append(expected, byte(value)), append(returned, actual)
			}
		}
	}
	if len(offsets) == 0 {
		return false
	}
	first := offsets[0]
	fmt.Fprintf(text, "\n    %d bytes differ from offset %d to %d, first %x instead of %x", len(offsets), first, offsets[len(offsets)-1], returned, expected)
	writer := m.deepest.findLastChange(func(c contents) bool { return c.getByte(first) != int(expected[0]) })
	fmt.Fprintf(text, "\n    the expected bytes are from %v", writer.Operation)
	if eraser := m.deepest.findLastChange(func(c contents) bool { return c.isReadResult(returned, first, int64(len(returned))) }); eraser != nil {
		fmt.Fprintf(text, "\n    the file had the returned bytes until %v", eraser.Operation)
	}
	sources := slices.DeleteFunc(slices.Clone(m.operations), func(o *Operation) bool { return !o.canWriteBytes(returned, first) })
	for _, source := range sources[:min(len(sources), maxDescribedSources)] {
		fmt.Fprintf(text, "\n    the returned bytes are in %v", source)
	}
	return true
}

// canWriteBytes reports whether the operation's payload has data at offset, or anywhere if its own offset is unknown.
func (o *Operation) canWriteBytes(data []byte, offset int64) bool {
	if !o.hasKnownOffset() {
		return o.Kind == Append && bytes.Contains(o.Data, data)
	}
	_, isCovered := o.getByte(offset)
	if !isCovered {
		return false
	}
	payload := o.Data[offset-o.Offset:]
	return bytes.HasPrefix(payload, data) || bytes.HasPrefix(data, payload)
}

// findLastChange returns the last event on the way to s that was applied to contents that isMatch accepts, or nil.
func (s *state) findLastChange(isMatch func(contents) bool) *event {
	for ; s.previous != nil; s = s.previous {
		if isMatch(s.previous.contents) {
			return s.lastEvent
		}
	}
	return nil
}

// listLastSteps returns the states on the way to s after the last mutations, and after the last read of each one's result.
func (s *state) listLastSteps() (steps []*state) {
	for mutationCount := 0; s.previous != nil && mutationCount < maxDescribedOperations; s = s.previous {
		if s.lastEvent.Kind.IsMutation() {
			steps, mutationCount = append(steps, s), mutationCount+1
		} else if s.lastEvent.Kind == Read && (len(steps) == 0 || steps[len(steps)-1].lastEvent.Kind != Read) {
			steps = append(steps, s)
		}
	}
	slices.Reverse(steps)
	return steps
}

// listOmittedMutations returns the last mutations without a success that the deepest state lacks, and whose calls precede its next step.
func (m *model) listOmittedMutations() (omitted []*Operation) {
	applied := map[*Operation]bool{}
	for _, e := range m.events {
		applied[e.Operation] = m.deepest.isApplied(e)
	}
	var deadline int64
	for _, operation := range m.operations {
		switch {
		case applied[operation] || deadline != 0 && operation.CallTime > deadline:
		case operation.Outcome == Succeeded:
			deadline = min(cmp.Or(deadline, operation.ReturnTime), operation.ReturnTime)
		case operation.Kind.IsMutation():
			omitted = append(omitted, operation)
		}
	}
	return omitted[max(0, len(omitted)-maxDescribedOperations):]
}
