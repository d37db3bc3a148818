package acceptance

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/verify/chaos"
	"github.com/blindfs/blindfs/internal/verify/history"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

const (
	modulePath  = "github.com/blindfs/blindfs"
	clientCount = 64
)

func TestMain(m *testing.M) { os.Exit(devclustertest.Run(m)) }

// requireOnlyKnownViolations allows the zeros that a truncate leaves in a concurrent sendfile, as on ext4.
func requireOnlyKnownViolations(t *testing.T, report *chaos.Report) {
	require.Empty(t, slices.DeleteFunc(slices.Clone(report.Violations), func(violation string) bool {
		check, _, isUntraced := strings.Cut(violation, ": mount-untraceable-")
		// No mount of root has shown a zeroed next page.
		return isUntraced && (check == chaos.ZeroedPageTailCheck || check == chaos.ZeroedNextPageCheck && os.Geteuid() != 0)
	}))
}

func TestRacingClientProcessesAreLinearizableUnderFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	report, err := chaos.Run(t.Context(), chaos.Options{
		Executable: devclustertest.GetExecutable(t), Directory: t.TempDir(),
		MetaCount: 3, StorageCount: 4, ClientCount: clientCount, Seed: 1, Progress: t.Output(),
	})
	require.NoError(t, err)
	requireOnlyKnownViolations(t, report)
	for _, kind := range []history.Kind{history.Write, history.Append, history.Truncate, history.Read, history.Stat} {
		require.Positive(t, report.CallCounts[kind], kind)
	}
	require.Positive(t, report.CheckedBlockCount)
	for _, method := range []string{"GET", "PUT", "MOVE", "SMB READ", "SMB WRITE", "SMB rename"} {
		require.Positive(t, report.MethodCounts[method], method)
	}
	if len(report.Omissions) > 0 {
		t.Skipf("not checked: %v", report.Omissions)
	}
	for _, method := range []string{"pread", "pwrite", "O_APPEND", "ftruncate", "stat", "rename", "mmap load", "mmap store", "sendfile"} {
		require.Positive(t, report.MethodCounts[method], method)
	}
	if report.RefusalCounts["sendfile"] > 0 {
		require.Positive(t, report.MethodCounts["sendfile fallback"])
	}
}

// load is chaos.RunLoad in the test's process.
type load struct {
	historyPath string
	cancel      context.CancelFunc
	group       errgroup.Group
}

func startLoad(t *testing.T, cluster *devcluster.Cluster) *load {
	file, err := config.Load(cluster.ConfigPath())
	require.NoError(t, err)
	clientConfig, err := file.ClientConfig()
	require.NoError(t, err)
	l := &load{historyPath: filepath.Join(t.TempDir(), "history.jsonl")}
	log, err := os.Create(l.historyPath)
	require.NoError(t, err)
	var ctx context.Context
	ctx, l.cancel = context.WithCancel(t.Context())
	l.group.Go(func() error {
		defer log.Close()
		return chaos.RunLoad(ctx, clientConfig, history.NewRecorder(log), chaos.LoadOptions{Name: "load", Volume: file.Volume, ClientCount: clientCount, ProcessCount: 1})
	})
	t.Cleanup(func() { _ = l.group.Wait() })
	return l
}

// waitForCalls returns once the load has made count more calls.
func (l *load) waitForCalls(t *testing.T, count int) {
	countCalls := func() int {
		log, _ := os.ReadFile(l.historyPath)
		return strings.Count(string(log), `"call_ns"`)
	}
	expected := countCalls() + count
	require.Eventually(t, func() bool { return countCalls() >= expected }, 3*time.Minute, 50*time.Millisecond)
}

func (l *load) stop(t *testing.T) {
	l.cancel()
	require.NoError(t, l.group.Wait())
}

func (l *load) check(t *testing.T, cluster *devcluster.Cluster) *chaos.Report {
	report, err := chaos.Check(t.Context(), chaos.CheckOptions{
		Executable: devclustertest.GetExecutable(t), ConfigPath: cluster.ConfigPath(), HistoryPaths: []string{l.historyPath},
	})
	require.NoError(t, err)
	return report
}

// buildWithReplacement builds blindfs with one piece of one source file replaced.
func buildWithReplacement(t *testing.T, sourcePath, original, replacement string) (executable string) {
	sourcePath, err := filepath.Abs(sourcePath)
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), original), "occurrences of %q in %s", original, sourcePath)

	directory := t.TempDir()
	changedPath, overlayPath, executable := filepath.Join(directory, "changed.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "blindfs")
	require.NoError(t, os.WriteFile(changedPath, []byte(strings.Replace(string(source), original, replacement, 1)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: changedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	command := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", executable, modulePath+"/cmd/blindfs")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

func TestCheckerRejectsServersWithBrokenCommitCheck(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	executable := buildWithReplacement(t, "../../server/meta/content/commit.go", "if e.hasConflict(request) {", "if e.hasConflict(request) && false {")
	cluster := devclustertest.Start(t, devcluster.Options{Executable: executable})
	load := startLoad(t, cluster)
	load.waitForCalls(t, 5000)
	load.stop(t)
	err := load.check(t, cluster).Err()
	require.ErrorIs(t, err, history.ErrNotLinearizable)
	t.Logf("%d files are not linearizable", strings.Count(err.Error(), history.ErrNotLinearizable.Error()))
}

func TestAcknowledgedDataSurvivesKillingEveryServer(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{})
	restartAll := func() {
		require.NoError(t, cluster.KillAll())
		_, err := devcluster.Up(t.Context(), devcluster.Options{Directory: cluster.Directory(), Executable: devclustertest.GetExecutable(t), Attached: true})
		require.NoError(t, err)
	}
	load := startLoad(t, cluster)
	for range 2 {
		load.waitForCalls(t, 1000)
		restartAll()
	}
	load.waitForCalls(t, 1000)
	load.stop(t)
	// No client is left that could resend anything.
	restartAll()
	require.NoError(t, load.check(t, cluster).Err())

	// The control: the same check notices one lost byte.
	operations, err := chaos.ReadHistories([]string{load.historyPath})
	require.NoError(t, err)
	for _, operation := range operations {
		if operation.Kind == history.Append && strings.HasPrefix(operation.File, "load-log-") {
			volume := devclustertest.OpenVolume(t, cluster)
			infos, err := volume.Resolve(t.Context(), []string{operation.File})
			require.NoError(t, err)
			require.NoError(t, volume.WriteAt(t.Context(), infos[0].ID, []byte{^operation.Data[0]}, operation.Offset))
			break
		}
	}
	require.ErrorIs(t, load.check(t, cluster).Err(), history.ErrNotLinearizable)
}
