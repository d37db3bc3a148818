// Package naming decides which names of directory entries are equal. docs/format.md specifies the rules.
package naming

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Folding maps equal names to one string. Its values are part of the format, and the mapping of each never changes.
type Folding uint32

const (
	// Exact compares names byte for byte.
	Exact Folding = iota
	// Unicode15 ignores the differences of case and canonical normalization that Unicode 15.0.0 defines.
	Unicode15
)

// Validate fails unless this build folds names exactly as f specifies.
func (f Folding) Validate() error {
	switch {
	case f > Unicode15:
		return errcode.New(errcode.UnsupportedVersion, "name folding is %d, expected at most %d", f, Unicode15)
	case f == Unicode15 && loadTable().digest != unicode15Digest:
		return errcode.New(errcode.UnsupportedVersion, "this build's table for Unicode 15.0.0 has SHA-256 %s, expected %s", loadTable().digest, unicode15Digest)
	}
	return nil
}

// AreEqual reports whether two names, or two paths, fold to the same string.
func (f Folding) AreEqual(first, second string) bool {
	return first == second || f != Exact && f.Fold(first) == f.Fold(second)
}

// Fold returns the form by which text is hashed and compared. It folds a path name by name, and keeps invalid UTF-8.
// The result can be longer than a name may be.
func (f Folding) Fold(text string) string {
	if f == Exact {
		return text
	}
	if !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	mappings := loadTable().mappings
	var units []unit
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if mapped, ok := mappings[character]; ok {
			units = append(units, mapped...)
		} else if isHangulSyllable(character) {
			units = append(units, unit{text: norm.NFD.String(text[:size])})
		} else {
			units = append(units, unit{text: text[:size]})
		}
		text = text[size:]
	}
	return joinInCanonicalOrder(units)
}

// joinInCanonicalOrder sorts each run of combining marks by class. Unlike package norm, it accepts a run of any length.
func joinInCanonicalOrder(units []unit) string {
	var joined strings.Builder
	for len(units) > 0 {
		length := 1
		for units[0].combiningClass != 0 && length < len(units) && units[length].combiningClass != 0 {
			length++
		}
		slices.SortStableFunc(units[:length], func(a, b unit) int { return cmp.Compare(a.combiningClass, b.combiningClass) })
		for _, next := range units[:length] {
			joined.WriteString(next.text)
		}
		units = units[length:]
	}
	return joined.String()
}
