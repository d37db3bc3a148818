package smb_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestAppendOnlyHandleWritesAtOffsets(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		file := alice.openFile("log", winfs.AppendData, winfs.ShareAll)
		// The parts of one append can arrive in any order, and twice.
		for _, offset := range []uint64{1, 3, 0, 2, 0} {
			require.NoError(t, file.Write(offset, []byte{'a' + byte(offset)}))
		}
		require.NoError(t, file.Write(winfs.AppendOffset, []byte("e")))
		require.Equal(t, "abcde", bob.readFile("log"))
	})
}

func TestWritesWithinCreditsOutlastOutage(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		const writeCount = 600 // Each has a charge of 16.
		file := alice.openFile("large", readWrite, winfs.ShareAll)
		for _, node := range cluster.Storage {
			cluster.Net.Isolate(node.Name)
		}
		time.AfterFunc(time.Minute, cluster.Net.Heal)
		var responses []message.Message
		for offset := uint64(0); len(responses) < writeCount; {
			var err error
			if offset < writeCount && alice.HasCredits() {
				err = alice.Send(file.NewWriteRequest(offset, []byte("x")))
				offset++
			} else {
				responses, err = alice.ReadResponses(responses)
			}
			require.NoError(t, err)
		}
		for _, response := range responses {
			require.Equal(t, ntstatus.Success, response.Status)
		}
		require.Len(t, bob.readFile("large"), writeCount)
	})
}
