package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func listMatches(pattern, text string) (values []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		values = append(values, match[1])
	}
	return values
}

func TestKnownIssuesListExactlyTheMarkedBugs(t *testing.T) {
	module := os.DirFS("../../..")
	var markedIDs []string
	require.NoError(t, fs.WalkDir(module, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "internal/verify/knownbug/") {
			return err
		}
		source, err := fs.ReadFile(module, path)
		markedIDs = append(markedIDs, listMatches(`knownbug\.Expect\w+\([\w.]+, "([^"]+)"`, string(source))...)
		return err
	}))
	slices.Sort(markedIDs)
	document, err := fs.ReadFile(module, "docs/known-issues.md")
	require.NoError(t, err)
	require.ElementsMatch(t, slices.Compact(markedIDs), listMatches(`(?m)^\| ([a-z]+\d+[\w-]*) \|`, string(document)))
}
