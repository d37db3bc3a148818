package chaos

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/history"
)

// publishRecorder is a frontEndClient that only keeps the publishing operations.
type publishRecorder struct {
	frontEndClient
	operations []history.Operation
}

func (r *publishRecorder) callEntries(operation history.Operation) {
	if operation.Kind == history.Publish {
		r.operations = append(r.operations, operation)
	}
}

func TestPublishedEntriesHaveUniqueContentsAndTemporaryNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, client := &worker{options: LoadOptions{IsExtended: true}, random: rand.New(rand.NewPCG(1, 0))}, &publishRecorder{}
		for burst := range uint64(100) {
			w.raceOnEntries(client, "group", burst)
		}
		contents, names := map[string]bool{}, map[string]bool{}
		for _, operation := range client.operations {
			contents[string(operation.Data)], names[getTemporaryName(&operation)] = true, true
		}
		require.Greater(t, len(client.operations), 50)
		require.Len(t, contents, len(client.operations))
		require.Len(t, names, len(client.operations))
	})
}
