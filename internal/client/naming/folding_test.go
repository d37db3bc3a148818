package naming_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
	"pgregory.net/rapid"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func TestTableHasPinnedDigest(t *testing.T) {
	require.NoError(t, naming.Unicode15.Validate())
	require.ErrorIs(t, (naming.Unicode15 + 1).Validate(), errcode.UnsupportedVersion)
}

func TestFoldingVectors(t *testing.T) {
	for name, expected := range map[string]string{
		"Brief.DOCX":                             "brief.docx",
		"R\u00c9SUM\u00e9":                       "re\u0301sume\u0301",
		"\u212a\u212b\u2126":                     "ka\u030a\u03c9",
		"\u0130":                                 "i\u0307",
		"\u0414\u0415\u041b\u041e":               "\u0434\u0435\u043b\u043e",
		"\ud55c\u30ac":                           "\u1112\u1161\u11ab\u30ab\u3099",
		"\U00010400\U0001e900":                   "\U00010428\U0001e922",
		"Q\u0307\u0323\u1e68":                    "q\u0323\u0307s\u0323\u0307",
		"\u1fbc":                                 "\u03b1\u0345",
		"\u2c2f\ua7c0":                           "\u2c5f\ua7c1", // Case pairs of Unicode 14.
		"A\xff\xc3/\u00c4":                       "a\xff\xc3/a\u0308",
		"A" + strings.Repeat("\u0301\u0323", 20): "a" + strings.Repeat("\u0323", 20) + strings.Repeat("\u0301", 20),
	} {
		assert.Equal(t, expected, naming.Unicode15.Fold(name), "%+q", name)
		assert.Equal(t, name, naming.Exact.Fold(name))
	}
	for _, name := range []string{
		"\u0131\u017f\u00b5\u03c2\u00df\u1e9e\u01c5", // Their case mappings do not round-trip.
		"\ufa19\U0002f800\ufb01\uff41\u200d\ufffd",   // Compatibility and ignorable characters.
		"\ua7cb\u1c89\U00010d50\ua7d2\U00016ea0",     // Upper case in Unicode 16 and 17.
		"\U000105c9\U00011383",                       // Decomposable in Unicode 16.
		"a\u0897\u0323",                              // U+0897 is a combining mark in Unicode 16.
	} {
		assert.Equal(t, name, naming.Unicode15.Fold(name), "%+q", name)
	}
}

func TestFoldingIgnoresNormalizationAndKeepsSeparators(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.StringMatching(`[/.a-cA-C\x{c0}-\x{17f}\x{300}-\x{36f}\x{1e00}-\x{1fff}\x{ac00}-\x{ac40}]{1,7}`).Draw(t, "name")
		folded := naming.Unicode15.Fold(name)
		for _, spelling := range []string{folded, norm.NFC.String(name), norm.NFD.String(name)} {
			require.Equal(t, folded, naming.Unicode15.Fold(spelling))
		}
		require.Equal(t, strings.Count(name, "/"), strings.Count(folded, "/"))
	})
}
