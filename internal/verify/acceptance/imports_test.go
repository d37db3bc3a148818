package acceptance

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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

// A front end may use the value types of the packages below vfs, but none of the types that send requests.
func TestFrontEndsReachVolumesOnlyThroughVFS(t *testing.T) {
	t.Parallel()
	forbiddenImports := []string{modulePath, internalPath + "client", internalPath + "client/session", internalPath + "client/treecopy", internalPath + "protocol/metaclient"}
	forbiddenNames := regexp.MustCompile(`\b(namespace\.(New)?Tree|content\.(New)?Store|lock\.NewManager|InheritFrom|RemoveSetID)\b`)
	var vfsImportCount int
	require.NoError(t, filepath.WalkDir("../../frontend", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Empty(t, forbiddenNames.FindString(string(source)), path)
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.ImportsOnly)
		require.NoError(t, err)
		for _, imported := range file.Imports {
			importPath := strings.Trim(imported.Path.Value, `"`)
			require.NotContains(t, forbiddenImports, importPath, path)
			if importPath == internalPath+"client/vfs" {
				vfsImportCount++
			}
		}
		return nil
	}))
	require.Positive(t, vfsImportCount)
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
