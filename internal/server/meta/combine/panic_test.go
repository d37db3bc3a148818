package combine

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

type panickingReplica struct{ Replica }

func (panickingReplica) TryReadLocal(func(kv.Reader) error) error { panic("defect") }

func TestPanicDiscardsOnlyItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, file := NewCoordinator(content.Shard{}, panickingReplica{}, slog.New(slog.DiscardHandler)), format.FileID{1}
		key, request := content.FileKey{Volume: 1, File: file}, newSubmission(1, nil)
		request.Volume, request.File = 1, file[:]
		first, second := &recordedCall[wire.SubmitResponse]{}, &recordedCall[wire.SubmitResponse]{}
		c.Submit(first, request, nil) // It panics in the request's own call.
		assert.ErrorIs(t, first.getError(t), errcode.Internal)

		// A direct commit makes the request wait, and the panic happens when that commit ends.
		finish, admitted := c.Admit(key, &wire.CommitRequest{Edge: &wire.EdgeChange{}}, func(*wire.CommitResponse, error) {})
		require.True(t, admitted)
		c.Submit(second, request, nil)
		require.Zero(t, second.replyCount)
		finish(nil, nil)
		assert.ErrorIs(t, second.getError(t), errcode.Internal)
		require.Empty(t, c.queues)
		require.Zero(t, c.queuedBytes.Load())
	})
}
