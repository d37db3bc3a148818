package simulation

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const (
	fragmenterCount = 2
	// fragmentedBlockCount gives a page too many extents once all its odd blocks are written.
	fragmentedBlockCount = 17
	defragmentDelay      = 100 * time.Millisecond
)

// startFragmenters adds clients that keep fragmenting one file. Their pauses are close to
// defragmentDelay, so background merges race with the writes of both.
func (s *simulation) startFragmenters() {
	file := testFile{name: "fragmented"}
	file.id = createFile(s.t, s.volume, file.name, nil)
	contents := bytes.Repeat([]byte{1}, fragmentedBlockCount*format.BlockSize)
	require.NoError(s.t, s.recorder.Open("auditor", file.name, s.volume, file.id).WriteAt(s.t.Context(), contents, 0))
	for index := range fragmenterCount {
		w := &worker{simulation: s, host: fmt.Sprint("fragmenter", index+1)}
		w.random = s.newRandom(w.host)
		dialed := s.cluster.Dial(w.host, func(config *client.Config) { config.DefragmentDelay = defragmentDelay })
		var err error
		w.volume, err = dialed.OpenVolume(s.t.Context(), simcluster.VolumeName)
		require.NoError(s.t, err)
		s.running.Go(func() {
			defer dialed.Close()
			w.fragmentFile(s.t.Context(), file)
		})
	}
}

func (w *worker) fragmentFile(ctx context.Context, file testFile) {
	check := func(err error) { assert.True(w.t, isTolerated(err) || ctx.Err() != nil, "%s: %v", w.host, err) }
	for ctx.Err() == nil && !w.isEnding.Load() {
		for index := int64(1); index < fragmentedBlockCount && !w.isEnding.Load(); index += 2 {
			check(w.open(file).WriteAt(ctx, w.drawData(100), index*format.BlockSize+w.random.Int64N(100)))
		}
		time.Sleep(defragmentDelay + drawDuration(w.random, 8*defragmentDelay))
		check(getError(w.open(file).ReadAt(ctx, make([]byte, readSize), 0)))
	}
}
