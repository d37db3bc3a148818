package namespace

// A recovery can lose the commits that precede a link or rename before any inode records them. Only their client still
// knows them, and names them in its request.

import (
	"bytes"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

func validateRequiredGenerations(generations []*wire.RequiredGeneration) error {
	if len(generations) > format.MaxRequiredGenerations {
		return errcode.New(errcode.InvalidArgument, "required_generations has %d elements, the limit is %d", len(generations), format.MaxRequiredGenerations)
	}
	for _, required := range generations {
		if err := validateID(required.GetFile()); err != nil {
			return err
		}
	}
	return nil
}

// checkRequiredGenerations refuses a validated request if a recovery has lost one of its required generations.
func (t treeReader) checkRequiredGenerations(request *wire.ChangeNamespaceRequest, files []*wire.NamedContents) error {
	for _, required := range request.RequiredGenerations {
		history := t.findHistory(required.File, files)
		if history.GetRecoveryNumber() == 0 || content.IncludesVersion(history, &wire.ContentsVersion{Generation: required.Generation}) {
			continue
		}
		if rename := request.GetRename(); rename != nil && !t.hasPredictedChildren(rename) {
			return nil // renameEntry refuses it with the error that makes the client look the names up.
		}
		return errcode.New(errcode.DataMissing, "force-rejoin has lost generation %d of file %x, which this client wrote; truncate or remove the file, and write it again",
			required.Generation, required.File)
	}
	return nil
}

// findHistory takes a history from files or else from this shard, whose own files a rename does not list.
func (t treeReader) findHistory(file []byte, files []*wire.NamedContents) *wire.ContentsHistory {
	if index := slices.IndexFunc(files, func(named *wire.NamedContents) bool { return bytes.Equal(named.File, file) }); index >= 0 {
		return files[index].History
	}
	return content.GetHistory(t.reader, content.FileKey{Volume: t.volume, File: format.FileID(file)})
}

func (t treeReader) hasPredictedChildren(rename *wire.ChangeNamespaceRequest_Rename) bool {
	hasChild := func(key *wire.EntryKey, value *wire.EntryValue) bool {
		view, _ := t.findEntry(key)
		return value == nil || bytes.Equal(view.GetFile(), value.Child)
	}
	return hasChild(rename.Source, rename.DestinationValue) && hasChild(rename.Destination, rename.SourceValue)
}
