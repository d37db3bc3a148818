package namespace

import (
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/fileaudit"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// Prefetch reads the keys of a command that are rarely cached. reader is that of kv.Store.Prefetch, so it does not rely on two reads
// to be consistent. It accepts arbitrary bytes.
func Prefetch(reader kv.Reader, encoded []byte) {
	var command wire.NamespaceCommand
	switch {
	case !decodeCommand(&command, encoded):
	case validateChange(command.GetChange()) == nil:
		prefetchChange(reader, command.GetChange())
	case validateHolds(command.GetUpdateHolds()) == nil:
		prefetchHolds(reader, command.GetUpdateHolds())
	}
}

// prefetchHolds reads each hold and its inode.
func prefetchHolds(reader kv.Reader, request *wire.UpdateHoldsRequest) {
	tree := treeReader{reader, format.VolumeID(request.Volume)}
	fence := content.LoadVolumeFence(reader, tree.volume)
	for _, update := range request.Holds {
		inodeKey := tree.encodeKey(prefixInode, format.FileID(update.File))
		fence.NeedsVersion(reader, inodeKey)
		reader.Get(inodeKey)
		reader.Get(hold{request.Session, address{tree.volume, format.FileID(update.File)}, update.Token}.encodeKey())
	}
}

// prefetchChange reads the change's slot, and the entries and inodes that it writes.
func prefetchChange(reader kv.Reader, request *wire.ChangeNamespaceRequest) {
	session.GetOutcome(reader, request.Operation)
	tree := treeReader{reader, format.VolumeID(request.Volume)}
	fence := content.LoadVolumeFence(reader, tree.volume)
	readKey := func(key []byte) []byte {
		fence.NeedsVersion(reader, key)
		return reader.Get(key)
	}
	readFile := func(file []byte) {
		if len(file) == format.IDSize {
			readKey(tree.encodeKey(prefixInode, format.FileID(file)))
			fileaudit.PrefetchName(reader, request.Volume, file)
		}
	}
	create, link, rename := request.GetCreate(), request.GetLink(), request.GetRename()
	readFile(create.GetFile())
	readFile(link.GetValue().GetChild())
	readFile(request.GetSetAttributes().GetFile())
	for _, key := range []*wire.EntryKey{create.GetKey(), link.GetKey(), request.GetRemove().GetKey(), rename.GetSource(), rename.GetDestination(), request.GetResealName().GetKey()} {
		if key != nil {
			readKey(tree.encodeKey(prefixInode, format.FileID(key.Parent)))
			readFile(wire.DecodeStored[wire.EntryValue](readKey(tree.encodeEntryKey(key))).GetChild())
		}
	}
	tree.listWatchTables(request, func(content.FileKey, *wire.LockTable) {})
}
