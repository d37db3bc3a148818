package main

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newLocalRunner(t *testing.T, output io.Writer) *runner {
	directory := t.TempDir()
	return &runner{
		system: "local", directories: []string{directory, directory}, output: json.NewEncoder(output),
		duration: 10 * time.Millisecond, fileMiB: 1, largeFileMiB: 2, packageCount: 1, transactionCount: 1, mailboxMiB: 1, documentCount: 2,
	}
}

func TestLocalDirectoryGivesNoWrongResult(t *testing.T) {
	var output bytes.Buffer
	require.NoError(t, newLocalRunner(t, &output).runWorkloads([]string{"W1", "W2", "W3", "W4", "W5", "W6", "W7", "mailboxes", "databases", "documents", "calls"}))
	rows, err := readRows(&output, 0)
	require.NoError(t, err)
	require.Len(t, rows, 15)
}

func TestLostWriteAndFailedCheckAreCounted(t *testing.T) {
	r := newLocalRunner(t, io.Discard)
	require.NoError(t, r.withJobFiles(2, blockSize, func(files []jobFile) error {
		files[0].expected[0]++
		return nil
	}))
	_, err := r.runSteps(nil, step{"name", "true", "false"})
	require.NoError(t, err)
	require.EqualValues(t, 2, r.wrongCount.Load())
}

func TestReport(t *testing.T) {
	const input = `{"system":"a","name":"time","unit":"ms","value":90} {"system":"b","name":"time","unit":"ms","value":30}
		{"system":"a","name":"time","unit":"ms","value":30} {"system":"a","name":"time","unit":"ms","value":60}
		{"system":"a","name":"rate","unit":"1/s","value":4000,"wrong_count":1} {"system":"b","name":"rate","unit":"1/s","value":1000}`
	var output strings.Builder
	require.NoError(t, writeReport(&output, strings.NewReader(input), []string{"a", "b"}, 30*time.Millisecond))
	require.Equal(t, `| Work | a | b |
| --- | --- | --- |
| time, round trips | 2.0 (1.0-3.0) | 1.0 (1.0-1.0) 2.0x |
| rate, 1/s | 4,000 (4,000-4,000) wrong results | 1,000 (1,000-1,000) 0.25x |
`, output.String())
}
