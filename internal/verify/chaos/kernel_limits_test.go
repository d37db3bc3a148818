package chaos

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/history"
)

const (
	mutatingClient   = "mount-0-0-1000"
	sameMountClient  = "mount-0-1-1001"
	otherMountClient = "mount-1-3-1000"
)

func TestOnlyZerosOfAnOverlappingTruncateAreMasked(t *testing.T) {
	pageSize := int64(os.Getpagesize())
	zeroedPage := "ab" + strings.Repeat("\x00", int(pageSize)-2)
	for name, test := range map[string]struct {
		client, method, data     string
		callTime, truncateLength int64
		// expected has the data of the resulting reads by offset. It is nil if the read must not change.
		expected map[int64]string
	}{
		"overlapping truncate": {sameMountClient, "sendfile", "ab\x00\x00", 15, 2, map[int64]string{0: "ab"}},
		"later pages":          {sameMountClient, "sendfile", zeroedPage + "\x00cd", 15, 2, map[int64]string{0: "ab", pageSize: "\x00cd"}},
		"earlier truncate":     {sameMountClient, "sendfile", "ab\x00\x00", 25, 2, nil},
		"later truncate":       {sameMountClient, "sendfile", "ab\x00\x00", 5, 2, nil},
		"data after the zeros": {sameMountClient, "sendfile", "ab\x00d", 15, 2, nil},
		"another method":       {sameMountClient, "pread", "ab\x00\x00", 15, 2, nil},
		"another mount":        {otherMountClient, "sendfile", "ab\x00\x00", 15, 2, map[int64]string{0: "ab"}},
		"aligned truncate":     {sameMountClient, "sendfile", zeroedPage + "\x00\x00", 15, pageSize, nil},
	} {
		actual, report := map[int64]string{}, &Report{}
		for _, operation := range report.checkZeroedPageTails([]history.Operation{
			{Client: test.client, Kind: history.Read, Method: test.method, Data: []byte(test.data), Length: int64(len(test.data)), CallTime: test.callTime, ReturnTime: test.callTime + 1},
			{Client: mutatingClient, Kind: history.Truncate, Length: test.truncateLength, CallTime: 10, ReturnTime: 20, Outcome: history.Succeeded},
		}) {
			if operation.Kind == history.Read {
				require.Len(t, operation.Data, int(operation.Length), name)
				actual[operation.Offset] = string(operation.Data)
			}
		}
		if test.expected == nil {
			test.expected = map[int64]string{0: test.data}
		}
		require.Equal(t, test.expected, actual, name)
		require.Equal(t, test.client == otherMountClient, report.Err() != nil, name)
	}
}

func TestZerosInNextPageAreAViolationWithTheirOwnName(t *testing.T) {
	zeroedPage := "ab" + strings.Repeat("\x00", os.Getpagesize()-2)
	for name, test := range map[string]struct {
		client, nextPages, expectedData string
		expectedChecks                  []string
	}{
		"same mount":      {sameMountClient, "\x00\x00", "ab\x00\x00", nil},
		"another mount":   {otherMountClient, "\x00\x00", "ab", []string{ZeroedPageTailCheck, ZeroedNextPageCheck}},
		"data after zero": {otherMountClient, "\x00cd", "ab\x00cd", []string{ZeroedPageTailCheck}},
		"third page":      {otherMountClient, strings.Repeat("\x00", os.Getpagesize()+1), "ab\x00", []string{ZeroedPageTailCheck, ZeroedNextPageCheck}},
	} {
		data, report := []byte(zeroedPage+test.nextPages), &Report{}
		var remainingData []byte
		for _, operation := range report.checkZeroedPageTails([]history.Operation{
			{Client: test.client, Kind: history.Read, Method: "sendfile", Data: data, Length: int64(len(data)), CallTime: 15, ReturnTime: 16},
			{Client: mutatingClient, Kind: history.Truncate, Length: 2, CallTime: 10, ReturnTime: 20, Outcome: history.Succeeded},
		}) {
			remainingData = append(remainingData, operation.Data...)
		}
		var checks []string
		for _, violation := range report.Violations {
			check, _, _ := strings.Cut(violation, ":")
			checks = append(checks, check)
		}
		require.Equal(t, test.expectedData, string(remainingData), name)
		require.Equal(t, test.expectedChecks, checks, name)
	}
}

func TestOnlyIOErrorsOnTheMountOfARefusedStoreAreExcused(t *testing.T) {
	ioError := syscall.EIO.Error()
	for name, test := range map[string]struct {
		client, readError, storeError string
		isExcused                     bool
	}{
		"same mount":      {sameMountClient, ioError, ioError, true},
		"another mount":   {otherMountClient, ioError, ioError, false},
		"another error":   {sameMountClient, syscall.ESTALE.Error(), ioError, false},
		"store got fault": {sameMountClient, ioError, "SIGBUS in a mapping", false},
	} {
		read := history.Operation{Client: test.client, Kind: history.Read, Method: "pread", Error: test.readError, CallTime: 15, ReturnTime: 16}
		store := history.Operation{Client: mutatingClient, Kind: history.Store, Outcome: history.Refused, Error: test.storeError, CallTime: 10, ReturnTime: 20}
		require.Equal(t, test.isExcused, isReadDuringRefusedStore(&read, []history.Operation{store}), name)
	}
}
