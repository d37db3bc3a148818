package main

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/transfer"
)

// showProgress keeps a line about the copy current if output is a terminal, until stop is called.
func showProgress(output io.Writer, options *transfer.Options) (stop func()) {
	if !isTerminal(output) {
		return func() {}
	}
	const clearLine = "\r\x1b[K"
	progress, start, stopped := &transfer.Progress{}, time.Now(), make(chan struct{})
	options.Progress = progress
	var group sync.WaitGroup
	group.Go(func() {
		for ticks := time.Tick(200 * time.Millisecond); ; {
			select {
			case <-stopped:
				fmt.Fprint(output, clearLine)
				return
			case <-ticks:
				byteCount := progress.ByteCount.Load()
				fmt.Fprintf(output, "%s%d files, %s, %s/s", clearLine, progress.FileCount.Load(),
					formatBytes(byteCount), formatBytes(float64(byteCount)/time.Since(start).Seconds()))
			}
		}
	})
	return func() {
		close(stopped)
		group.Wait()
	}
}
