package winfs

// A stored name is any bytes but '/' and NUL, and a Windows name has fewer. unescapeName maps every name that a client sends
// to a stored one, and each stored name has a form that it maps back.

import (
	"context"
	"strings"
	"unicode/utf8"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// reservedCharacters are the printable characters that a Windows name cannot have, and finalCharacters those that cannot end one.
	reservedCharacters = `"*:<>?\|`
	finalCharacters    = " ."

	// The first three private-use ranges are those that macOS and Linux clients map back. The last has the bytes from 0x80 on.
	controlBase  rune = 0xF000
	reservedBase rune = 0xF020
	finalBase    rune = 0xF028
	byteBase     rune = 0xEF00
)

// isForbidden reports whether a Windows name can have character only as its escape.
func isForbidden(character rune) bool {
	return character < ' ' || strings.ContainsRune(reservedCharacters, character)
}

func isEscape(character rune) bool {
	return character >= byteBase+utf8.RuneSelf && character < finalBase+rune(len(finalCharacters))
}

// escapeName returns a stored name as Windows can show it. It leaves an escape in the stored name as it is, so two names can have one result.
func escapeName(name string) string { return encodeName(name, false) }

// encodeName is escapeName, but with encodesEscapes it shows the bytes of a stored escape, and then unescapeName is its inverse.
func encodeName(name string, encodesEscapes bool) string {
	var encoded strings.Builder
	for rest := name; rest != ""; {
		character, size := utf8.DecodeRuneInString(rest)
		switch {
		case character == utf8.RuneError && size == 1, encodesEscapes && isEscape(character):
			character, size = byteBase+rune(rest[0]), 1
		case character < ' ':
			character += controlBase
		case isForbidden(character):
			character = reservedBase + rune(strings.IndexRune(reservedCharacters, character))
		case len(rest) == 1 && strings.ContainsRune(finalCharacters, character):
			character = finalBase + rune(strings.IndexRune(finalCharacters, character))
		}
		encoded.WriteRune(character)
		rest = rest[size:]
	}
	return encoded.String()
}

// unescapeName returns the stored name for one that a client has sent.
func unescapeName(name string) string {
	var stored strings.Builder
	for index, character := range name {
		switch {
		case !isEscape(character), character == controlBase, character >= finalBase && index+utf8.RuneLen(character) < len(name):
			stored.WriteRune(character)
		case character < controlBase:
			stored.WriteByte(byte(character - byteBase))
		case character < reservedBase:
			stored.WriteRune(character - controlBase)
		default:
			stored.WriteByte((reservedCharacters + finalCharacters)[character-reservedBase])
		}
	}
	return stored.String()
}

// getListedName returns a name that opens the entry stored of directory. Earlier releases stored escapes as they arrived. Such a
// name keeps its form unless that opens another entry.
func (v *volume) getListedName(ctx context.Context, directory format.FileID, stored string) (string, error) {
	escaped := escapeName(stored)
	if requested := unescapeName(escaped); requested != stored {
		if isReservedName(requested) {
			return encodeName(stored, true), nil
		}
		if target, err := v.resolveFrom(ctx, directory, []string{requested}); err != nil || !target.exists || target.getName() != stored {
			return encodeName(stored, true), err
		}
	}
	return escaped, nil
}

// isReservedName reports whether no entry can have name.
func isReservedName(name string) bool {
	return name == "" || name == "." || name == ".." || strings.Contains(name, "/")
}
