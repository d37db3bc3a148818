package devclustertest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/client/config"
)

// RunWithCluster is like Run, with one cluster that all tests and examples reach through BLINDFS_CONFIG.
func RunWithCluster(m *testing.M) (exitCode int) {
	if err := runWithCluster(func() { exitCode = m.Run() }); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return exitCode
}

func runWithCluster(run func()) (err error) {
	if buildDirectory, err = os.MkdirTemp("", "blindfs-test-"); err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory)
	options := devcluster.Options{Directory: filepath.Join(buildDirectory, "cluster"), StorageCount: 3, Attached: true}
	if options.Executable, err = buildOnce(); err != nil {
		return err
	}
	cluster, err := devcluster.Up(context.Background(), options)
	if cluster != nil {
		defer func() { err = errors.Join(err, cluster.KillAll()) }()
	}
	if err == nil {
		err = os.Setenv(config.EnvironmentVariable, cluster.ConfigPath())
	}
	if err == nil {
		run()
	}
	return err
}
