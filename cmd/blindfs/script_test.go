//go:build unix

package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"blindfs": main}) }

var longScripts = []string{"people_backup", "people", "backup", "bench", "demo", "fsck_damage", "grow", "ignore_case", "members", "snapshot"}

// TestScripts runs testdata/*.txtar against one cluster, each script in its own volume.
func TestScripts(t *testing.T) {
	executable, err := exec.LookPath("blindfs")
	require.NoError(t, err)
	cluster := devclustertest.Start(t, devcluster.Options{Executable: executable})
	administrator := devclustertest.Dial(t, cluster)
	portDirectory := t.TempDir() // The scripts share it, so that none takes a port of another's stopped cluster.
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			file, err := config.Load(cluster.ConfigPath())
			if err != nil {
				return err
			}
			file.Volume = strings.TrimPrefix(filepath.Base(env.WorkDir), "script-")
			if slices.Contains(longScripts, file.Volume) {
				longtest.SkipUnlessEnabled(env.T().(testing.TB))
			}
			env.Setenv(config.EnvironmentVariable, filepath.Join(env.WorkDir, "client.toml"))
			env.Setenv("XDG_CACHE_HOME", filepath.Join(env.WorkDir, "cache"))
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			env.Defer(func() { killCluster(filepath.Join(env.WorkDir, "cluster")) })
			cacheDirectory := filepath.Join(env.WorkDir, "cache", "blindfs")
			return errors.Join(os.MkdirAll(cacheDirectory, 0o700), os.Symlink(portDirectory, filepath.Join(cacheDirectory, "dev-ports")),
				file.Write(env.Getenv(config.EnvironmentVariable)), administrator.CreateVolume(t.Context(), file.Volume))
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"expect-exit":        expectExitCode,
			"create-random-file": createRandomFile,
			"save-last-word":     saveLastWord,
			"kill-node":          killNode,
			"release-address":    releaseAddress,
			"wait-until-match":   waitUntilMatch,
			"wait-until-healthy": waitUntilHealthy,
		},
	})
}

// killCluster ends the nodes that a script has left in directory, if any.
func killCluster(directory string) {
	if cluster, err := devcluster.Open(devcluster.Options{Directory: directory}); err == nil {
		_ = cluster.KillAll()
	}
}

// expectExitCode implements "expect-exit CODE PROGRAM ARGUMENT...".
func expectExitCode(script *testscript.TestScript, _ bool, arguments []string) {
	err := script.Exec(arguments[1], arguments[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != arguments[0] {
		script.Fatalf("result is %v, expected exit code %s", err, arguments[0])
	}
}

// saveLastWord implements "save-last-word VARIABLE" for the standard output of the previous command.
func saveLastWord(script *testscript.TestScript, _ bool, arguments []string) {
	words := strings.Fields(script.ReadFile("stdout"))
	script.Setenv(arguments[0], words[len(words)-1])
}

// createRandomFile implements "create-random-file PATH SIZE".
func createRandomFile(script *testscript.TestScript, _ bool, arguments []string) {
	var size sizeFlag
	script.Check(size.Set(arguments[1]))
	data, err := io.ReadAll(io.LimitReader(rand.Reader, int64(size)))
	script.Check(err)
	script.Check(os.WriteFile(script.MkAbs(arguments[0]), data, 0o644))
}

// killNode implements "kill-node ID". It uses the PID in cluster/cluster.json, and does not wait.
func killNode(script *testscript.TestScript, _ bool, arguments []string) {
	_, node := findNode(script, arguments[0])
	script.Check(syscall.Kill(node.PID, syscall.SIGKILL))
}

// releaseAddress implements "release-address ID VARIABLE". It kills the node, and sets VARIABLE
// to the address on which the node served profiles.
func releaseAddress(script *testscript.TestScript, _ bool, arguments []string) {
	cluster, node := findNode(script, arguments[0])
	script.Check(cluster.Kill(node.ID))
	script.Setenv(arguments[1], node.ProfileAddress)
}

func findNode(script *testscript.TestScript, id string) (*devcluster.Cluster, devcluster.Node) {
	cluster, err := devcluster.Open(devcluster.Options{Directory: script.MkAbs("cluster")})
	script.Check(err)
	node, err := cluster.GetNode(id)
	script.Check(err)
	return cluster, node
}

func waitUntilHealthy(script *testscript.TestScript, _ bool, _ []string) {
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		script.Check(script.Exec("blindfs", "status", "--json"))
		var report struct{ Healthy bool }
		script.Check(json.Unmarshal([]byte(script.ReadFile("stdout")), &report))
		if report.Healthy {
			return
		}
	}
	script.Fatalf("the cluster did not become healthy")
}

// waitUntilMatch implements "wait-until-match PATTERN FILE".
func waitUntilMatch(script *testscript.TestScript, _ bool, arguments []string) {
	pattern := regexp.MustCompile("(?m)" + arguments[0])
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if content, _ := os.ReadFile(script.MkAbs(arguments[1])); pattern.Match(content) {
			return
		}
	}
	script.Fatalf("%s does not match %q", arguments[1], arguments[0])
}
