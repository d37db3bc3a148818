package naming

// The libraries' tables follow Go's version. Unicode's stability policies fix the decomposition, the combining class and
// the case pairs of assigned characters, so every later version yields the same table for those of 15.0.0. The digest
// makes a build for which that is false refuse the volume, instead of hashing names differently.

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"sync"
	"unicode"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

const unicode15Digest = "8b63f52d2abd44c136ac1f50885baa39a816729e38be3f7cbb40618500db6fec"

// lastMappedCharacter ends plane 1. The later planes have only ideographs, format characters and private use.
const lastMappedCharacter = 0x1FFFF

// unit is a character of a folded name, or an invalid byte.
type unit struct {
	text           string
	combiningClass uint8
}

// table has each character that folding changes or reorders, except for the Hangul syllables.
type table struct {
	mappings map[rune][]unit
	digest   string
}

var loadTable = sync.OnceValue(func() table {
	assigned, mappings, hash := rangetable.Assigned("15.0.0"), map[rune][]unit{}, sha256.New()
	rangetable.Visit(assigned, func(character rune) {
		if character > lastMappedCharacter || isHangulSyllable(character) {
			return
		}
		text := string(character)
		properties := norm.NFD.PropertiesString(text)
		decomposition := properties.Decomposition()
		// The decomposition of a compatibility ideograph is another variant, which Windows takes for another name.
		if properties.CCC() == 0 && (decomposition == nil && unicode.ToLower(character) == character || unicode.Is(unicode.Ideographic, character)) {
			return
		}
		var units []unit
		for _, part := range cmp.Or(string(decomposition), text) {
			if lower := unicode.ToLower(part); unicode.ToUpper(lower) == part && unicode.Is(assigned, lower) {
				part = lower
			}
			units = append(units, unit{string(part), norm.NFD.PropertiesString(string(part)).CCC()})
		}
		if len(units) == 1 && units[0] == (unit{text: text}) {
			return
		}
		mappings[character] = units
		record := append([]byte(text), byte(len(units)))
		for _, part := range units {
			record = append(append(record, part.text...), part.combiningClass)
		}
		hash.Write(record)
	})
	return table{mappings, hex.EncodeToString(hash.Sum(nil))}
})

// isHangulSyllable reports whether the decomposition of character is by a formula, which needs no table.
func isHangulSyllable(character rune) bool { return character >= 0xAC00 && character <= 0xD7A3 }
