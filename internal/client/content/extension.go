package content

import "slices"

// GetFinalSize returns the size of the file after a commit of b, if a truncate or an extension determines it.
func (b Batch) GetFinalSize() (size int64, isKnown bool) {
	for index, change := range slices.Backward(b) {
		if change.mutation.mustExtend || change.mutation.kind == kindTruncate {
			return b[index:].Overlay(nil, 0, 0), true
		}
	}
	return 0, false
}

// HasMovableAppend reports whether b leaves an append whose offset depends on the size before b.
func (b Batch) HasMovableAppend() bool {
	index := slices.IndexFunc(b, func(c Change) bool { return c.mutation.kind == kindAppend })
	if index < 0 || b.ReplacesContents() {
		return false
	}
	_, isOffsetKnown := b[:index].GetFinalSize()
	return !isOffsetKnown
}

// areExtensionsAtEnd reports whether each extension among mutations meets its condition, on a file of that length.
func areExtensionsAtEnd(mutations []mutation, length int64) bool {
	for _, m := range mutations {
		if m.mustExtend && m.offset != length {
			return false
		}
		length = Batch{{m}}.Overlay(nil, 0, length)
	}
	return true
}
