package winfs

import "strings"

// wildcards are *, ? and their DOS forms: DOS_STAR, DOS_QM and DOS_DOT.
const wildcards = `*?<>"`

// matchPattern implements [MS-FSA] 2.1.4.4. Its time is at most the product of the two lengths.
func matchPattern(pattern, name string) bool {
	if pattern == "*" || pattern == "*.*" {
		return true
	}
	symbols, lastDotIndex := []rune(pattern), strings.LastIndexByte(name, '.')
	// isActive[i] is set if symbols[:i] match the name so far.
	isActive := make([]bool, len(symbols)+1)
	isActive[0] = true
	skipEmptyMatches := func(isAtEnd, isAtDot bool) {
		for i, symbol := range symbols {
			if isActive[i] && (symbol == '*' || symbol == '<' || symbol == '>' && (isAtEnd || isAtDot) || symbol == '"' && isAtEnd) {
				isActive[i+1] = true
			}
		}
	}
	for index, character := range name {
		skipEmptyMatches(false, character == '.')
		isActive[len(symbols)] = false
		for i := len(symbols) - 1; i >= 0; i-- {
			symbol, wasActive := symbols[i], isActive[i]
			isActive[i] = wasActive && (symbol == '*' || symbol == '<' && index != lastDotIndex)
			if wasActive && (symbol == character || symbol == '?' || symbol == '>' && character != '.' || symbol == '"' && character == '.') {
				isActive[i+1] = true
			}
		}
	}
	skipEmptyMatches(true, false)
	return isActive[len(symbols)]
}
