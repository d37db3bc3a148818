package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBenchLeavesCPUsOnlyToLocalServers(t *testing.T) {
	require.Equal(t, 12, getLoadThreadCount(32, []string{"127.0.0.1:7000"}))
	require.Equal(t, 2, getLoadThreadCount(2, []string{"[::1]:7000"}))
	require.Equal(t, 32, getLoadThreadCount(32, []string{"10.0.0.1:7000", "meta:7000"}))
}
