package blindfs_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportedFunctionsUseNoInternalType(t *testing.T) {
	fileNames, err := filepath.Glob("*.go")
	require.NoError(t, err)
	for _, fileName := range fileNames {
		file, err := parser.ParseFile(token.NewFileSet(), fileName, nil, 0)
		require.NoError(t, err)
		isInternal := map[string]bool{}
		for _, imported := range file.Imports {
			importPath := strings.Trim(imported.Path.Value, `"`)
			isInternal[path.Base(importPath)] = strings.Contains(importPath, "/internal/")
		}
		for _, declaration := range file.Decls {
			function, ok := declaration.(*ast.FuncDecl)
			if !ok || !function.Name.IsExported() {
				continue
			}
			for node := range ast.Preorder(function.Type) {
				if selector, ok := node.(*ast.SelectorExpr); ok {
					require.False(t, isInternal[selector.X.(*ast.Ident).Name], "%s uses %s.%s", function.Name, selector.X, selector.Sel)
				}
			}
		}
	}
}
