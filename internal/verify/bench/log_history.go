package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
)

// logOperation is an append to a shared log, or a truncate, which is treated as an empty record at
// the new length.
type logOperation struct {
	isTruncate            bool
	isVerified            bool  // by a checkpoint
	offset, length        int64 // offset is unset in an append that was not acknowledged
	pattern               pattern
	started, acknowledged tick
	// horizon is the latest start among the operations acknowledged before this one started. An
	// operation acknowledged before the horizon cannot be this one's immediate predecessor.
	horizon tick
}

func (o logOperation) getResultingSize() int64 { return o.offset + o.length }

func (o logOperation) hasOffset() bool { return o.isTruncate || o.acknowledged != never }

// logHistory checks the content of a log, from offset base on, against the operations on it.
type logHistory struct {
	base           int64
	appends        []logOperation // acknowledged, by offset
	unknownAppends []logOperation
	truncates      []logOperation // by length
	// mayFollow indexes the truncates by acknowledgement and mustFollow the acknowledged ones by start.
	mayFollow, mustFollow truncateIndex
	byResultingSize       map[int64][]logOperation
}

func newLogHistory(operations []logOperation, base int64) *logHistory {
	h := &logHistory{base: base, byResultingSize: make(map[int64][]logOperation, len(operations))}
	for _, operation := range operations {
		switch {
		case !operation.hasOffset():
			h.unknownAppends = append(h.unknownAppends, operation)
			continue
		case operation.isTruncate:
			h.truncates = append(h.truncates, operation)
			h.mayFollow = append(h.mayFollow, timedLength{operation.acknowledged, operation.offset})
			if operation.acknowledged != never {
				h.mustFollow = append(h.mustFollow, timedLength{operation.started, operation.offset})
			}
		default:
			h.appends = append(h.appends, operation)
		}
		size := operation.getResultingSize()
		h.byResultingSize[size] = append(h.byResultingSize[size], operation)
	}
	compareOffsets := func(a, b logOperation) int { return cmp.Compare(a.offset, b.offset) }
	slices.SortFunc(h.appends, compareOffsets)
	slices.SortFunc(h.truncates, compareOffsets)
	h.mayFollow.build()
	h.mustFollow.build()
	return h
}

type timedLength struct {
	time   tick
	length int64
}

// truncateIndex finds the smallest length among the truncates after a given time.
type truncateIndex []timedLength

// build sorts the entries by time and replaces each length by the minimum from there on.
func (t truncateIndex) build() {
	slices.SortFunc(t, func(a, b timedLength) int { return cmp.Compare(a.time, b.time) })
	for index := len(t) - 2; index >= 0; index-- {
		t[index].length = min(t[index].length, t[index+1].length)
	}
}

func (t truncateIndex) getMinLength(after tick) int64 {
	if index := sort.Search(len(t), func(index int) bool { return t[index].time > after }); index < len(t) {
		return t[index].length
	}
	return math.MaxInt64
}

// getIntactLength returns the length of the prefix of an acknowledged append that no truncate can have removed.
func (h *logHistory) getIntactLength(record logOperation) int64 {
	return max(0, min(record.length, h.mayFollow.getMinLength(record.started)-record.offset))
}

// findAnchor returns the largest end, up to limit, of a wholly intact append that was acknowledged
// before the given time. It returns base if there is none.
func (h *logHistory) findAnchor(limit int64, before tick) int64 {
	for _, record := range slices.Backward(h.appends) {
		if end := record.getResultingSize(); end <= limit && record.acknowledged < before && h.getIntactLength(record) == record.length {
			return max(end, h.base)
		}
	}
	return h.base
}

// getRemainder returns the operations that matter to the content from base on. No operation outside
// the list started before oldestStart.
func getRemainder(operations []logOperation, base int64, oldestStart tick) (remainder []logOperation) {
	for _, operation := range operations {
		if !operation.isTruncate && operation.hasOffset() && operation.offset >= base {
			oldestStart = min(oldestStart, operation.started)
		}
	}
	for _, operation := range operations {
		mayTruncate := operation.isTruncate && operation.acknowledged > oldestStart
		if mayTruncate || !operation.hasOffset() || operation.getResultingSize() >= base {
			operation.isVerified = operation.isVerified || operation.offset < base
			remainder = append(remainder, operation)
		}
	}
	return remainder
}

// isPossibleSize reports whether the log can have the given size after all operations, of which the
// last acknowledged one started at horizon.
func (h *logHistory) isPossibleSize(size int64, horizon tick) bool {
	return len(h.unknownAppends) > 0 || h.hasPredecessor(logOperation{offset: size, horizon: horizon, acknowledged: never})
}

// hasPredecessor reports whether an operation that can immediately precede record ends at its offset.
func (h *logHistory) hasPredecessor(record logOperation) bool {
	return slices.ContainsFunc(h.byResultingSize[record.offset], func(previous logOperation) bool {
		return previous.acknowledged > record.horizon && previous.started < record.acknowledged
	})
}

// check returns an error unless the operations can produce content at offset base. If isFinal is
// false the log continues after content.
func (h *logHistory) check(content []byte, isFinal bool) error {
	records := slices.DeleteFunc(slices.Clone(h.appends), func(record logOperation) bool {
		return record.isVerified || !isFinal && record.offset >= h.base+int64(len(content))
	})
	if err := h.checkOffsets(records); err != nil {
		return err
	}
	if err := h.checkPresence(records, content); err != nil {
		return err
	}
	return h.checkOrigin(records, content)
}

// checkOffsets checks that each append starts where a different operation ended. This also finds a
// lost or repeated append that a later truncate has removed. Each append of unknown outcome can precede one.
func (h *logHistory) checkOffsets(records []logOperation) error {
	toleratedCount, sameOffsetCount := len(h.unknownAppends), 0
	for index, record := range records {
		if record.offset < h.base {
			return fmt.Errorf("an append returned offset %d, expected at least %d", record.offset, h.base)
		}
		if sameOffsetCount++; index > 0 && records[index-1].offset != record.offset {
			sameOffsetCount = 1
		}
		if sameOffsetCount > len(h.byResultingSize[record.offset]) || !h.hasPredecessor(record) {
			if toleratedCount--; toleratedCount < 0 {
				return fmt.Errorf("an append returned offset %d, which was not the size before it", record.offset)
			}
		}
	}
	return nil
}

// checkPresence checks that whatever no truncate can have removed is at its offset and in real-time order.
func (h *logHistory) checkPresence(records []logOperation, content []byte) error {
	var latestStart tick // among the appends at lower offsets
	for _, record := range records {
		if length := h.getIntactLength(record); length > 0 {
			start := min(record.offset-h.base, int64(len(content)))
			if int64(record.pattern.countMatching(content[start:min(start+length, int64(len(content)))], 0)) < length {
				return fmt.Errorf("the acknowledged append of %d bytes at offset %d is missing or damaged", record.length, record.offset)
			}
			if record.acknowledged < latestStart {
				return fmt.Errorf("the append at offset %d lies after one that started later", record.offset)
			}
		}
		latestStart = max(latestStart, record.started)
	}
	return nil
}

// checkOrigin checks that content is a sequence of whole appends, appends shortened by a truncate, and
// zeros up to the length of a truncate. It visits the offsets at which such a sequence can end in
// ascending order; there can be several, because short prefixes of different appends may be equal.
func (h *logHistory) checkOrigin(records []logOperation, content []byte) error {
	end := h.base + int64(len(content))
	unknownAppends, truncates := slices.Clone(h.unknownAppends), h.truncates
	pending := []int64{h.base}
	for {
		offset := pending[0]
		if pending = pending[1:]; offset == end {
			return nil
		}
		rest := content[offset-h.base:]
		for len(records) > 0 && records[0].offset < offset {
			records = records[1:]
		}
		for len(truncates) > 0 && truncates[0].offset <= offset {
			truncates = truncates[1:]
		}
		// addEnds adds the offsets at which record can end if it starts here.
		addEnds := func(record logOperation) (isWhole bool) {
			matchEnd := offset + int64(record.pattern.countMatching(rest[:min(record.length, int64(len(rest)))], 0))
			matchEnd = min(matchEnd, h.mustFollow.getMinLength(record.acknowledged))
			for index := 0; index < len(truncates) && truncates[index].offset <= matchEnd; index++ {
				if truncates[index].acknowledged > record.started {
					pending = append(pending, truncates[index].offset)
				}
			}
			if isWhole = matchEnd == offset+record.length; isWhole {
				pending = append(pending, matchEnd)
			}
			return isWhole
		}
		isExplained := rest[0] == 0
		if isExplained && len(truncates) > 0 {
			addEnds(logOperation{pattern: zeros, length: truncates[0].offset - offset, acknowledged: never})
		}
		for index := 0; index < len(records) && records[index].offset == offset; index++ {
			isExplained = addEnds(records[index]) || isExplained
		}
		if !isExplained {
			unknownAppends = slices.DeleteFunc(unknownAppends, addEnds)
		}
		if len(pending) == 0 {
			return fmt.Errorf("the bytes from offset %d come from no append or extension that can be there", offset)
		}
		slices.Sort(pending)
		pending = slices.Compact(pending)
	}
}
