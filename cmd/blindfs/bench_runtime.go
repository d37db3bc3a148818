package main

import (
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
)

// configureLoadGenerator limits how much the clients of bench delay each other and the servers by sharing a process and a
// machine (journal/tail-latency.md). The environment variables GOGC and GOMAXPROCS take precedence.
func configureLoadGenerator(metaAddresses []string) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(1600) // Each collection slows all clients at once.
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(getLoadThreadCount(runtime.GOMAXPROCS(0), metaAddresses))
	}
}

// getLoadThreadCount leaves most of cpuCount to servers on this machine.
func getLoadThreadCount(cpuCount int, metaAddresses []string) int {
	isLocal := func(address string) bool {
		parsed, err := netip.ParseAddrPort(address)
		return err == nil && parsed.Addr().IsLoopback()
	}
	if !slices.ContainsFunc(metaAddresses, isLocal) {
		return cpuCount
	}
	return max(cpuCount*3/8, min(cpuCount, 4))
}
