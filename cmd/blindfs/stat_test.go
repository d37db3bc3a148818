package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReportEncodesAnyYear(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printJSON(&output, fileReport{ModifyTime: anyYearTime{time.Date(10001, 2, 3, 0, 0, 0, 0, time.UTC)}}))
	require.Contains(t, output.String(), `"modify_time": "10001-02-03T00:00:00Z"`)
}
