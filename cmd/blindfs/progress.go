package main

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/frontend/transfer"
)

// showProgress keeps a line about the copy current if output is a terminal, until stop is called.
func showProgress(output io.Writer, options *transfer.Options) (stop func()) {
	if !isTerminal(output) {
		return func() {}
	}
	progress, start := &transfer.Progress{}, time.Now()
	options.Progress = progress
	return showStatusLine(output, func() string {
		byteCount := progress.ByteCount.Load()
		return fmt.Sprintf("%d files (%d skipped), %s, %s/s", progress.FileCount.Load(), progress.SkippedFileCount.Load(),
			formatBytes(byteCount), formatBytes(float64(byteCount)/time.Since(start).Seconds()))
	})
}

// showStatusLine keeps the result of describe on a line if output is a terminal, until stop is called.
func showStatusLine(output io.Writer, describe func() string) (stop func()) {
	if !isTerminal(output) {
		return func() {}
	}
	// Spaces erase the previous text, because a Windows console prints escape sequences by default.
	width := 0
	stopped := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for ticks := time.Tick(200 * time.Millisecond); ; {
			select {
			case <-stopped:
				fmt.Fprintf(output, "\r%*s\r", width, "")
				return
			case <-ticks:
				line := describe()
				width = max(width, len(line))
				fmt.Fprintf(output, "\r%-*s", width, line)
			}
		}
	})
	return func() {
		close(stopped)
		group.Wait()
	}
}
