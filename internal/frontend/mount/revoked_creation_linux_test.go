package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestCreationRefusedByRevocationHasNoEffect(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster, memberPath := startCluster(t), filepath.Join(t.TempDir(), "alice.toml")
	runCommand := func(configPath, input, arguments string) string {
		command := exec.CommandContext(t.Context(), devclustertest.GetExecutable(t), append(strings.Fields(arguments), "--config", configPath)...)
		command.Stdin = strings.NewReader(input)
		output, err := command.Output()
		require.NoError(t, err, arguments)
		return string(output)
	}
	invitation := runCommand(cluster.ConfigPath(), "", "member invite alice --volume default --role writer")
	words := strings.Fields(runCommand(memberPath, invitation, "join"))
	runCommand(cluster.ConfigPath(), "", "member approve alice --volume default --fingerprint "+words[len(words)-1])
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster, "--config", memberPath).path, rootB: startMount(t, cluster).path}

	var creators sync.WaitGroup
	t.Cleanup(creators.Wait)
	for directory := range 16 {
		require.NoError(f, os.Mkdir(f.onA(fmt.Sprint(directory)), 0o755))
		creators.Go(func() {
			for index := 0; f.Context().Err() == nil; index++ {
				name := fmt.Sprint(directory, "/", index)
				descriptor, err := unix.Open(f.onA(name), unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644)
				if errors.Is(err, unix.EACCES) {
					assert.NoFileExists(f, f.onB(name))
				}
				if err != nil {
					return
				}
				unix.Close(descriptor)
			}
		})
	}
	runCommand(cluster.ConfigPath(), "", "member revoke alice --volume default")
	creators.Wait()
}
