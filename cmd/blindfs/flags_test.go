package main

import (
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

func TestSizeFlag(t *testing.T) {
	for text, expected := range map[string]sizeFlag{"0": 0, "010": 10, "4K": 4096, "3MiB": 3 << 20, "1EiB": format.MaxFileSize} {
		var size sizeFlag
		require.NoError(t, size.Set(text))
		require.Equal(t, expected, size)
	}
	for _, text := range []string{"", "-1", "+1", "1.5K", "1MB", "K", "1KK", "2E", "1152921504606846977", "99999999999999999999"} {
		require.Error(t, new(sizeFlag).Set(text), text)
	}
}

func FuzzSizeFlag(f *testing.F) {
	f.Add("64MiB")
	f.Fuzz(func(t *testing.T, text string) {
		var size, reparsed sizeFlag
		if size.Set(text) == nil {
			require.True(t, size >= 0 && size <= format.MaxFileSize)
			require.NoError(t, reparsed.Set(size.String()))
			require.Equal(t, size, reparsed)
		}
	})
}

func FuzzParseLocation(f *testing.F) {
	f.Add("legal:/a:b")
	f.Add("/a:/b")
	f.Fuzz(func(t *testing.T, argument string) {
		if parsed, err := parseLocation(argument); err == nil {
			volumeName, path := parsed.volumeName, parsed.path
			require.True(t, strings.HasPrefix(path, "/"))
			if parsed.snapshotName != "" {
				if path = "@" + parsed.snapshotName + path; !strings.Contains(argument, "/") {
					argument += "/"
				}
			}
			require.Equal(t, argument, strings.TrimPrefix(volumeName+":"+path, ":"))
		}
	})
}

func TestEscapeText(t *testing.T) {
	require.Equal(t, `a\x1b[2J\n\xff\u202e "ö"`, escapeText("a\x1b[2J\n\xff\u202e \"ö\""))
}

func FuzzEscapeText(f *testing.F) {
	f.Add("\x9b\u009b\r")
	f.Fuzz(func(t *testing.T, text string) {
		escaped := escapeText(text)
		require.True(t, utf8.ValidString(escaped))
		require.False(t, strings.ContainsFunc(escaped, unicode.IsControl))
	})
}
