package acceptance

import (
	"go/parser"
	"go/token"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalPath = modulePath + "/internal/"

func listDependencies(t *testing.T, patterns ...string) []string {
	output, err := exec.Command("go", append([]string{"list", "-deps"}, patterns...)...).Output()
	require.NoError(t, err)
	return strings.Fields(string(output))
}

func TestLayersImportOnlyLowerLayers(t *testing.T) {
	t.Parallel()
	for layer, allowedLayers := range map[string][]string{
		"base":     {"base"},
		"protocol": {"base", "protocol"},
		"client":   {"base", "protocol", "client"},
		"server":   {"base", "protocol", "server"},
	} {
		dependencies := listDependencies(t, internalPath+layer+"/...")
		require.Contains(t, dependencies, internalPath+"base/periodic")
		for _, dependency := range dependencies {
			if relativePath, isInternal := strings.CutPrefix(dependency, internalPath); isInternal {
				importedLayer, _, _ := strings.Cut(relativePath, "/")
				require.Contains(t, allowedLayers, importedLayer, "layer %s imports %s", layer, dependency)
			}
		}
	}
}

func TestServersImportNoKeyHandling(t *testing.T) {
	t.Parallel()
	servers := listDependencies(t, internalPath+"server/...")
	client := listDependencies(t, internalPath+"client")
	require.Contains(t, servers, internalPath+"protocol/rpc")
	require.Contains(t, servers, internalPath+"server/process")
	for _, forbidden := range []string{internalPath + "client/seal", "filippo.io/age", "golang.org/x/crypto/chacha20poly1305"} {
		require.Contains(t, client, forbidden)
		require.NotContains(t, servers, forbidden)
	}
}

// The one binary also holds the client, so the files of the server commands are checked by themselves.
func TestServerCommandsImportOnlyServerLayers(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"server.go", "meta.go", "storage.go"} {
		file, err := parser.ParseFile(token.NewFileSet(), "../../../cmd/blindfs/"+name, nil, parser.ImportsOnly)
		require.NoError(t, err)
		for _, imported := range file.Imports {
			if path := imported.Path.Value; strings.Contains(path, modulePath) {
				require.Regexp(t, "/internal/(base|protocol|server)/", path, "import of %s", name)
			}
		}
	}
}
