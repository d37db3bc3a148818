package chaos

// This file has the two results of the kernel's page cache that the checks accept, which docs/posix.md lists, and the
// violations that resemble them.

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/blindfs/blindfs/internal/verify/history"
)

// These are the prefixes of the violations of checkZeroedPageTails.
const (
	ZeroedPageTailCheck = "zeroed page tail"
	ZeroedNextPageCheck = "zeroed next page"
)

// checkZeroedPageTails accepts the zeros of a truncate on the reader's own mount, which local file systems return too.
// It reports those of another mount's truncate, and separately zeros that fill the page after them. It returns operations
// without any of these, so that all other bytes are checked.
func (r *Report) checkZeroedPageTails(operations []history.Operation) []history.Operation {
	pageSize, nextPages := int64(os.Getpagesize()), map[readPosition]bool{}
	operations = maskZeroedPageTails(maskZeroedPageTails(operations, isOnSameMount), func(read, truncate *history.Operation) bool {
		r.addViolation(ZeroedPageTailCheck, fmt.Errorf("%v has zeros from %v", read, truncate))
		nextPages[readPosition{read.Client, read.CallTime, (truncate.Length/pageSize + 1) * pageSize}] = true
		return true
	})
	for index := range operations {
		read := &operations[index]
		if !nextPages[readPosition{read.Client, read.CallTime, read.Offset}] {
			continue
		}
		if size := min(int64(len(read.Data)), pageSize); size > 0 && len(bytes.Trim(read.Data[:size], "\x00")) == 0 {
			r.addViolation(ZeroedNextPageCheck, fmt.Errorf("%v starts with zeros, after a zeroed page tail", read))
			read.Offset, read.Data, read.Length = read.Offset+size, read.Data[size:], read.Length-size
		}
	}
	return operations
}

// readPosition is a file offset in the result of one call.
type readPosition struct {
	client           string
	callTime, offset int64
}

// maskZeroedPageTails finds each sendfile that has zeros from the length of an overlapping truncate to the end of that
// page. If shouldMask accepts the two, it removes the zeros, and the bytes after them become another read.
func maskZeroedPageTails(operations []history.Operation, shouldMask func(read, truncate *history.Operation) bool) []history.Operation {
	truncatesByFile := map[string][]history.Operation{}
	for _, operation := range operations {
		if operation.Kind == history.Truncate {
			truncatesByFile[operation.File] = append(truncatesByFile[operation.File], operation)
		}
	}
	pageSize := int64(os.Getpagesize())
	for index := 0; index < len(operations); index++ { // The loop also visits the reads that it appends.
		if operations[index].Method != "sendfile" {
			continue
		}
		for _, truncate := range truncatesByFile[operations[index].File] {
			read := operations[index]
			start := truncate.Length - read.Offset
			end := min(int64(len(read.Data)), start+(pageSize-truncate.Length%pageSize)%pageSize)
			if start < 0 || start >= end || !isOverlapping(&read, &truncate) || len(bytes.Trim(read.Data[start:end], "\x00")) > 0 || !shouldMask(&read, &truncate) {
				continue
			}
			operations[index].Data, operations[index].Length = read.Data[:start], start
			if read.Offset, read.Data, read.Length = read.Offset+end, read.Data[end:], int64(len(read.Data))-end; read.Length > 0 {
				operations = append(operations, read)
			}
		}
	}
	return operations
}

// isReadDuringRefusedStore reports whether a read may have got EIO because the kernel first wrote back a store
// that its mount refused.
func isReadDuringRefusedStore(read *history.Operation, operations []history.Operation) bool {
	return slices.ContainsFunc(operations, func(store history.Operation) bool { return haveSameIOError(read, &store) })
}

// haveSameIOError reports whether a pread and a store have overlapped on one file of one mount, and have both got EIO.
func haveSameIOError(read, store *history.Operation) bool {
	return read.Method == "pread" && hasIOError(read) && store.Kind == history.Store && store.Outcome == history.Refused && hasIOError(store) &&
		store.File == read.File && isOnSameMount(read, store) && isOverlapping(read, store)
}

func hasIOError(operation *history.Operation) bool {
	return strings.HasSuffix(operation.Error, syscall.EIO.Error())
}

// clientSuffix matches the index and the start time that RunLoad appends to LoadOptions.ClientName.
var clientSuffix = regexp.MustCompile(`-\d+-\d+$`)

func isOnSameMount(first, second *history.Operation) bool {
	return clientSuffix.ReplaceAllString(first.Client, "") == clientSuffix.ReplaceAllString(second.Client, "")
}

func isOverlapping(read, mutation *history.Operation) bool {
	return mutation.CallTime < read.ReturnTime && (read.CallTime < mutation.ReturnTime || mutation.Outcome == history.Unknown)
}
