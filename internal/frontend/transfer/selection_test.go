package transfer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExclusionClassesFollowTheShell(t *testing.T) {
	for pattern, expected := range map[string]map[string]bool{
		"[!0-9]*":  {"1st": false, "a": true, "!": true},
		"[^0-9]*":  {"1st": false, "a": true},
		"[a][!b]":  {"ab": false, "ac": true},
		`\[!a]`:    {"[!a]": true, "[^a]": false, "b": false},
		"[a[!]":    {"!": true, "^": false},
		`[\][!]x!`: {"!x!": true, "^x!": false},
	} {
		require.NoError(t, validatePatterns([]string{pattern}))
		c := &copier{Options: Options{Exclude: []string{pattern}}, sourceRoot: "/root"}
		for name, isExcluded := range expected {
			require.Equal(t, isExcluded, c.isExcluded("/root/"+name, false), "pattern %q, name %q", pattern, name)
		}
	}
	for _, pattern := range []string{"[[:digit:]]*", "[!a[:space:]]", "[[=a=]]", "[[.a.]]", "[!]"} {
		require.Error(t, validatePatterns([]string{pattern}), pattern)
	}
}

func FuzzTranslatePattern(f *testing.F) {
	f.Add(`[!a\]][[:`)
	f.Fuzz(func(t *testing.T, pattern string) {
		if translated, isSupported := translatePattern(pattern); isSupported {
			require.Equal(t, strings.ReplaceAll(pattern, "!", "^"), strings.ReplaceAll(translated, "!", "^"))
		}
	})
}
