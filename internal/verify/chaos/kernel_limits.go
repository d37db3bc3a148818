package chaos

// This file has the two results of the kernel's page cache that the checks accept. docs/posix.md lists both.

import (
	"bytes"
	"os"
	"slices"

	"github.com/blindfs/blindfs/internal/verify/history"
)

// trimZeroedPageTails ends the data of a sendfile at the length of an overlapping truncate, if the rest of that
// page is zeros. The kernel zeroes the page while sendfile holds it, on local file systems too.
func trimZeroedPageTails(operations []history.Operation) {
	truncatesByFile := map[string][]*history.Operation{}
	for index, operation := range operations {
		if operation.Kind == history.Truncate {
			truncatesByFile[operation.File] = append(truncatesByFile[operation.File], &operations[index])
		}
	}
	pageSize := int64(os.Getpagesize())
	for index := range operations {
		read := &operations[index]
		if read.Method != "sendfile" {
			continue
		}
		for _, truncate := range truncatesByFile[read.File] {
			start := truncate.Length - read.Offset
			end := min(int64(len(read.Data)), start+pageSize-truncate.Length%pageSize)
			if 0 <= start && start < end && isOverlapping(read, truncate) && len(bytes.Trim(read.Data[start:end], "\x00")) == 0 {
				read.Data, read.Length = read.Data[:start], start
			}
		}
	}
}

// isReadDuringRefusedStore reports whether a read may have failed because the kernel first wrote back a store
// that was refused.
func isReadDuringRefusedStore(read *history.Operation, operations []history.Operation) bool {
	return read.Method == "pread" && slices.ContainsFunc(operations, func(store history.Operation) bool {
		return store.Kind == history.Store && store.Outcome == history.Refused && store.File == read.File && isOverlapping(read, &store)
	})
}

func isOverlapping(read, mutation *history.Operation) bool {
	return mutation.CallTime < read.ReturnTime && (read.CallTime < mutation.ReturnTime || mutation.Outcome == history.Unknown)
}
