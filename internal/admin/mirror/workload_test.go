package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// workload makes random changes to a few paths, each of which changes the volume at one instant.
type workload struct {
	volume *vfs.Volume
	random *rand.Rand
}

func newWorkload(volume *vfs.Volume, seed uint64) *workload {
	return &workload{volume, rand.New(rand.NewPCG(seed, 1))}
}

func (w *workload) makeBytes(maxSize int) []byte {
	data := make([]byte, 1+w.random.IntN(maxSize))
	for index := range data {
		data[index] = byte(w.random.Uint32())
	}
	return data
}

func (w *workload) choosePath() string {
	return fmt.Sprintf("%s/file%d", []string{"", "", "/a", "/b"}[w.random.IntN(4)], w.random.IntN(3))
}

// changeVolume ignores the refusals that the random paths cause.
func (w *workload) changeVolume(ctx context.Context) error {
	err := w.runChange(ctx)
	for _, code := range []errcode.Code{errcode.NotFound, errcode.Exists, errcode.NotEmpty} {
		if errors.Is(err, code) {
			return nil
		}
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrExist) {
		return nil
	}
	return err
}

func (w *workload) runChange(ctx context.Context) error {
	v, name, offset := w.volume, w.choosePath(), int64(w.random.IntN(1<<16))
	if w.random.IntN(8) == 0 {
		offset = int64(w.random.IntN(6 << 20))
	}
	switch w.random.IntN(16) {
	case 0, 1, 2:
		return v.WriteFile(ctx, name, w.makeBytes(40_000), 0o644)
	case 3:
		return v.Mkdir(ctx, []string{"/a", "/b"}[w.random.IntN(2)], 0o755)
	case 4:
		return v.Rename(ctx, name, w.choosePath())
	case 5:
		return v.Remove(ctx, name)
	case 6:
		return v.Link(ctx, name, w.choosePath())
	case 7:
		return v.SetExtendedAttribute(ctx, name, "user.key", w.makeBytes(8))
	case 8:
		return v.Chtimes(ctx, name, time.Unix(offset, 0), time.Unix(offset, 0))
	case 9:
		return v.Rename(ctx, "/a", "/b")
	case 10, 11:
		return v.Truncate(ctx, name, offset)
	}
	file, err := v.OpenFile(ctx, name, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteAt(w.makeBytes(20_000), offset)
	return err
}

func (w *workload) runChanges(t *testing.T, count int) {
	for range count {
		require.NoError(t, w.changeVolume(t.Context()))
	}
}
