package member_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/protocol/chain"
)

func TestDirectoryParsesAsSpreadsheetsSaveIt(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("person\tgroup\r\nzoë\ttax, EU\r\n")
	require.NoError(t, err)
	for name, test := range map[string]struct {
		text string
		line int
	}{
		"plain":           {"person,group\nzoë,\"tax, EU\"", 2},
		"byte order mark": {"\ufeff\"Person\",Group\r\n zoë ,\"tax, EU\"\r\n,\r\n\r\n", 2},
		"semicolons":      {"sep=;\rMail;GROUP;person\rz@example.com;tax, EU;zoë;\r", 3},
		"UTF-16":          {utf16, 2},
		"blank lines":     {"\n,,\nperson,group,note\n\nzoë,\"tax, EU\"\n", 5},
	} {
		rows, err := member.ParseDirectory(strings.NewReader(test.text))
		require.NoError(t, err, name)
		require.Equal(t, []member.Membership{{Line: test.line, Person: "zoë", Group: "tax, EU"}}, rows, name)
	}
}

func TestDirectoryNamesBadRows(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                     "first row",
		"alice,tax\n":                          "first row",
		"person,group,Group\n":                 "first row",
		"person,group\nalice,tax\nbob\n":       "line 3 has 1 fields",
		"person,group\nalice,tax, EU\n":        "line 2 has 3 fields",
		"person,group\n,tax\nbob,tax\n":        "line 2 has no person",
		"person,group\nalice,a/b\n":            "line 2: invalid argument: group name",
		"person,group\nzo\xeb,tax\n":           "invalid UTF-8",
		"person,group\nalice,tax\nbob,\"tax\n": "line 3",
	} {
		_, err := member.ParseDirectory(strings.NewReader(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func FuzzParseDirectory(f *testing.F) {
	f.Add([]byte("sep=;\r\nperson;group\r\nalice;\"tax\"\r\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if rows, err := member.ParseDirectory(bytes.NewReader(text)); err == nil {
			for _, row := range rows {
				require.NoError(t, chain.ValidateName("person", row.Person))
				require.NoError(t, member.ValidateGroupName(row.Group))
			}
		}
	})
}
