package blindfs_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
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

// A type that is defined from one of package vfs inherits its fields and promoted methods.
func TestFacadeTypesInheritNoExportedMember(t *testing.T) {
	for _, facade := range []reflect.Type{
		reflect.TypeFor[blindfs.Client](), reflect.TypeFor[blindfs.Volume](), reflect.TypeFor[blindfs.File](), reflect.TypeFor[blindfs.Snapshot](),
	} {
		for _, field := range reflect.VisibleFields(facade) {
			require.False(t, field.IsExported() || field.Anonymous && field.Type.NumMethod() > 0, "%v has %s", facade, field.Name)
		}
	}
}
