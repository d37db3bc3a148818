package tail

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

type fixture struct {
	*testing.T
	cluster  *simcluster.Cluster
	volume   *vfs.Volume
	file     *vfs.File
	follower *Follower
	output   bytes.Buffer
	events   []string
}

// runFollower calls test with a follower at the end of /log, which holds content.
func runFollower(t *testing.T, content string, test func(*fixture)) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		f := &fixture{T: t, cluster: cluster}
		session := vfs.NewClient(cluster.Dial("client", nil), "logs")
		require.NoError(t, session.CreateVolume(t.Context(), "logs"))
		var err error
		f.volume, err = session.Volume(t.Context(), "")
		require.NoError(t, err)
		f.file, err = f.volume.OpenFile(t.Context(), "/log", os.O_RDWR|os.O_CREATE, 0o600)
		require.NoError(t, err)
		f.appendText(content)
		f.follower, err = Start(t.Context(), f.volume, "/log", 0, &f.output, func(event string) { f.events = append(f.events, event) })
		require.NoError(t, err)
		defer f.follower.Close()
		test(f)
	})
}

func (f *fixture) appendText(text string) {
	_, err := f.file.Append([]byte(text))
	require.NoError(f, err)
}

func (f *fixture) requirePoll(expected string, expectedEventCount int) {
	f.Helper()
	f.output.Reset()
	f.events = nil
	require.NoError(f, f.follower.poll(f.Context()))
	require.Equal(f, expected, f.output.String())
	require.Len(f, f.events, expectedEventCount)
}

// generateLines returns count lines of 20 bytes.
func generateLines(label rune, count int) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, "2000-01-01 %c %06d\n", label, index)
	}
	return text.String()
}

func TestLastLines(t *testing.T) {
	content := generateLines('a', 10000)
	runFollower(t, content, func(f *fixture) {
		for _, suffix := range []string{"", "unterminated"} {
			f.appendText(suffix)
			for _, lineCount := range []int{1, 2, 3277, 9999, 10000, 20000} {
				f.output.Reset()
				follower, err := Start(f.Context(), f.volume, "/log", uint(lineCount), &f.output, nil)
				require.NoError(f, err)
				require.NoError(f, follower.Close())
				start := max(0, len(content)-20*(lineCount-min(1, len(suffix))))
				require.Equal(f, content[start:]+suffix, f.output.String())
			}
		}
	})
}

func TestAppendsAndTruncations(t *testing.T) {
	runFollower(t, "old\n", func(f *fixture) {
		f.requirePoll("", 0)
		large := generateLines('a', 2*readBytes/20)
		f.appendText(large)
		f.requirePoll(large, 0)

		// Only the cut line is repeated after a partial truncation, which regrowth has hidden.
		require.NoError(f, f.file.Truncate(int64(4+len(large)-35)))
		f.appendText(generateLines('b', 5))
		f.requirePoll("2000-"+generateLines('b', 5), 1)

		for _, regrown := range []string{generateLines('c', 3), generateLines('d', 3), generateLines('e', 9000), generateLines('f', 9001), ""} {
			require.NoError(f, f.file.Truncate(0))
			f.appendText(regrown)
			f.requirePoll(regrown, 1)
			f.requirePoll("", 0)
		}
	})
}

func TestRotationDrainsOldFile(t *testing.T) {
	runFollower(t, "old\n", func(f *fixture) {
		require.NoError(f, f.volume.Rename(f.Context(), "/log", "/log.1"))
		f.appendText("while missing\n")
		require.ErrorIs(f, f.follower.poll(f.Context()), os.ErrNotExist)
		require.Equal(f, "while missing\n", f.output.String())
		f.appendText("late\n")
		require.NoError(f, f.volume.WriteFile(f.Context(), "/log", []byte("new\n"), 0o600))
		f.requirePoll("late\nnew\n", 1)
	})
}

func TestFollowSurvivesOutage(t *testing.T) {
	runFollower(t, "old\n", func(f *fixture) {
		ctx, cancel := context.WithTimeout(f.Context(), 4*time.Minute)
		defer cancel()
		result := make(chan error, 1)
		go func() { result <- f.follower.Follow(ctx, time.Second) }()
		f.cluster.Meta[0].Crash()
		time.Sleep(2 * time.Minute)
		f.cluster.Meta[0].Start()
		time.Sleep(30 * time.Second)
		f.appendText("new\n")
		require.ErrorIs(f, <-result, context.DeadlineExceeded)
		require.Equal(f, "new\n", f.output.String())
		require.Len(f, f.events, 1)
	})
}
