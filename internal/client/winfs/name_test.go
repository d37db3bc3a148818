package winfs

import (
	"strings"
	"testing"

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
			require.False(t, strings.ContainsAny(name, reservedCharacters+"/\x00"))
			require.True(t, len(name) > maxPatternLength || matchPattern(name, name))
		}
	})
}
