package winfs

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMatchPattern(t *testing.T) {
	names := []string{"A", "AB", "A.B", "A.B.C"}
	for pattern, expected := range map[string]string{
		"*.*": "A AB A.B A.B.C", "A*": "A AB A.B A.B.C", "A?": "AB", "*.C": "A.B.C", "<": "A AB", "<.C": "A.B.C", "A>": "A AB", `A"`: "A", `>>">`: "A AB A.B", "B*": "",
	} {
		var matches []string
		for _, name := range names {
			if matchPattern(pattern, name) {
				matches = append(matches, name)
			}
		}
		assert.Equal(t, expected, strings.Join(matches, " "), pattern)
	}
}

func FuzzParsePath(f *testing.F) {
	for _, path := range []string{"", `a\b\`, `a\..\b`, "a:b:$DATA", "a::$INDEX_ALLOCATION", "a/b"} {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		parsed, err := parsePath(path)
		if err != nil {
			return
		}
		for _, name := range parsed.names {
			require.NotContains(t, []string{"", ".", ".."}, name)
			require.False(t, strings.ContainsAny(name, "/\x00"))
			name = escapeName(name)
			require.False(t, strings.ContainsAny(name, reservedCharacters))
			require.True(t, len(name) > maxPatternLength || matchPattern(name, name))
		}
	})
}

func FuzzEscapeName(f *testing.F) {
	for _, name := range []string{"Acme Inc.", "Re: offer ", "M\xf6ller", "a\uf022b", "\uf029\uf029", "\uef80\x80", "\x01\uf000", "\ufffd"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, stored string) {
		if isReservedName(stored) || strings.Contains(stored, "\x00") {
			return
		}
		encoded := encodeName(stored, true)
		require.True(t, utf8.ValidString(encoded))
		require.NotContains(t, finalCharacters, encoded[len(encoded)-1:])
		parsed, err := parsePath(encoded)
		require.NoError(t, err)
		require.Equal(t, []string{stored}, parsed.names)
	})
}
