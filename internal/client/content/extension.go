package content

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
