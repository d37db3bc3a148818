package smb_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// endpoint is the output of 'serve smb --json'.
type endpoint struct {
	Port                  int
	Share, User, Password string
}

// startCommand runs 'serve smb' until stop, which checks its exit status.
func startCommand(t testing.TB, cluster *devcluster.Cluster) (server endpoint, stop func()) {
	command := exec.Command(devclustertest.GetExecutable(t), "serve", "smb", "--listen", "127.0.0.1:0", "--json", "--config", cluster.ConfigPath())
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	line, err := bufio.NewReader(output).ReadBytes('\n')
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(line, &server))
	return server, func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		require.NoError(t, command.Wait())
	}
}

func TestSambaClient(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if _, err := exec.LookPath("smbclient"); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	cluster, directory := devclustertest.Start(t, devcluster.Options{MetaCount: 1, StorageCount: 3}), t.TempDir()
	server, stop := startCommand(t, cluster)
	runScript := func(script string, options ...string) (string, error) {
		arguments := []string{"--configfile", os.DevNull, "--timeout", "300", "--port", fmt.Sprint(server.Port), "--user", server.User + "%" + server.Password, "--command", script}
		command := exec.CommandContext(t.Context(), "smbclient", append(append(arguments, options...), "//127.0.0.1/"+server.Share)...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		return string(output), err
	}
	requireScript := func(script string, options ...string) string {
		output, err := runScript(script, options...)
		require.NoError(t, err, output)
		return output
	}
	data := clienttest.NewRandomBytes(1, 3<<20+1)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "source"), data, 0o600))
	requireScript("mkdir Matter; put source Matter/Brief.docx; setmode matter/brief.docx +h")
	snapshot, err := exec.Command(devclustertest.GetExecutable(t), "snapshot", "create", "monday", "--config", cluster.ConfigPath()).CombinedOutput()
	require.NoError(t, err, "%s", snapshot)

	stop()
	restarted, stop := startCommand(t, cluster)
	defer stop()
	server.Port = restarted.Port
	require.Equal(t, server, restarted)
	require.Regexp(t, `Brief.docx +AH +3145729`, requireScript("ls matter/*.DOCX", "--option=client min protocol=NT1"))
	version := regexp.MustCompile(`@GMT-\S+`).FindString(requireScript("allinfo Matter/Brief.docx"))
	requireScript("get MATTER/BRIEF.docx current", "--option=client smb3 signing algorithms=AES-128-CMAC")
	requireScript("rename Matter/Brief.docx Matter/a; setmode Matter/a -h; deltree Matter; get " + version + "/Matter/Brief.docx previous")
	for _, name := range []string{"current", "previous"} {
		actual, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, data, actual)
	}
	require.NotContains(t, requireScript("ls"), "Matter")

	server.Password += "x"
	output, _ := runScript("ls")
	require.Contains(t, output, "NT_STATUS_LOGON_FAILURE")
}
