package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckJudgesEntries(t *testing.T) {
	makeLookup := func(entry, contents string) Operation {
		return Operation{Kind: Lookup, Entry: entry, Data: []byte(contents), IsMissing: contents == ""}
	}
	publishA, publishB := Operation{Kind: Publish, Entry: "a", Data: []byte("1")}, Operation{Kind: Publish, Entry: "b", Data: []byte("2")}
	rename, exchange := Operation{Kind: Rename, Entry: "a", Target: "b"}, Operation{Kind: Exchange, Entry: "a", Target: "b"}
	missingRename, unknownRename, remove := rename, rename, Operation{Kind: Remove, Entry: "a"}
	replaceA, removeA := Operation{Kind: Publish, Entry: "a", Data: []byte("3"), Expected: []byte("1")}, Operation{Kind: Remove, Entry: "a", Expected: []byte("1")}
	renameHandle, removeHandle := Operation{Kind: Rename, Target: "c", Expected: []byte("1")}, Operation{Kind: Remove, Expected: []byte("1")}
	missingRename.IsMissing, unknownRename.Outcome = true, Unknown

	for name, operations := range map[string][]Operation{
		"one rename succeeds":  {publishA, publishB, rename, missingRename, makeLookup("a", ""), makeLookup("b", "1")},
		"handle follows":       {publishA, rename, renameHandle, makeLookup("c", "1"), removeHandle, makeLookup("c", "")},
		"true conditions":      {publishA, replaceA, publishA, removeA, makeLookup("a", "")},
		"two exchanges":        {publishA, publishB, exchange, makeLookup("a", "2"), exchange, makeLookup("a", "1")},
		"rename applied late":  {publishA, unknownRename, makeLookup("a", "1"), makeLookup("b", "1")},
		"rename never applied": {publishA, unknownRename, remove, makeLookup("b", "")},
	} {
		require.NoError(t, Check(makeSequence(operations...), Options{}), name)
		require.ErrorIs(t, Check(operations, Options{MaxStates: 1}), ErrInconclusive, name)
	}
	for name, operations := range map[string][]Operation{
		"handle renames a removed file": {publishA, remove, renameHandle},
		"handle removes another file":   {publishA, publishB, exchange, removeHandle, makeLookup("a", "")},
		"handle does not remove":        {publishA, rename, removeHandle, makeLookup("b", "1")},
		"two renames succeed":           {publishA, rename, rename},
		"removal of a newer version":    {publishA, replaceA, removeA},
		"replacement of a removed file": {publishA, remove, replaceA},
		"lost exchange":                 {publishA, publishB, exchange, exchange, makeLookup("a", "2")},
		"exchange without target":       {publishA, exchange},
		"source reported missing":       {publishA, missingRename},
		"removed entry returns":         {publishA, remove, makeLookup("a", "1")},
		"unknown rename reverted":       {publishA, unknownRename, makeLookup("b", "1"), makeLookup("a", "1")},
	} {
		require.ErrorIs(t, Check(makeSequence(operations...), Options{}), ErrNotLinearizable, name)
	}
}
