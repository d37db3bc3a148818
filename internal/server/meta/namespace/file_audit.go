package namespace

import (
	"bytes"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/fileaudit"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

// prepareFileAudit sets the author and the service time of the command of a change, from feature level 3 on.
func (s *service) prepareFileAudit(caller rpc.Peer, command *wire.NamespaceCommand) error {
	if !command.HasTrash {
		return nil
	}
	command.AuditsEveryEntry = s.features.HasLevel(format.FeatureLevel4)
	// The access gate admits no request while this replica of the cluster group is more than seconds behind.
	return s.node.Group(format.ClusterGroup).ReadLocal(func(reader kv.Reader) error {
		command.Author, command.ServiceTimeNs = cluster.DescribeDevice(reader, command.GetChange().Volume, caller.Name), int64(cluster.GetServiceTime(reader))
		command.Author.EvictsInBatches = command.AuditsEveryEntry
		return nil
	})
}

// auditRecord has the hash of the name that a rename or removal takes from its file.
type auditRecord struct {
	*wire.FileAuditRecord
	nameHash []byte
}

// listAuditRecords precedes the execution of a command, and returns the records that its success adds, without their times.
func (t treeWriter) listAuditRecords() (records []auditRecord) {
	if t.command.Author == nil {
		return nil
	}
	addFile := func(action wire.FileAuditRecord_Action, file []byte) {
		records = append(records, auditRecord{FileAuditRecord: &wire.FileAuditRecord{File: file, Action: action}})
	}
	// addEntry describes the entry of key, unless its child is keptChild.
	addEntry := func(action wire.FileAuditRecord_Action, key *wire.EntryKey, keptChild []byte) {
		if entry := wire.DecodeStored[wire.EntryValue](t.tx.Get(t.encodeEntryKey(key))); entry != nil && !bytes.Equal(entry.Child, keptChild) {
			records = append(records, auditRecord{&wire.FileAuditRecord{File: entry.Child, Action: action, Parent: key.Parent, SealedName: entry.SealedName}, key.NameHash})
		}
	}
	switch change := t.command.GetChange().Change.(type) {
	case *wire.ChangeNamespaceRequest_Create_:
		if change.Create.Key != nil && len(change.Create.VersionOf) == 0 {
			addFile(wire.FileAuditRecord_CREATE, change.Create.File)
		}
	case *wire.ChangeNamespaceRequest_Link_:
		addEntry(wire.FileAuditRecord_REMOVE, change.Link.Key, change.Link.Value.Child)
		addFile(wire.FileAuditRecord_CREATE, change.Link.Value.Child)
	case *wire.ChangeNamespaceRequest_Remove_:
		addEntry(wire.FileAuditRecord_REMOVE, change.Remove.Key, nil)
	case *wire.ChangeNamespaceRequest_Rename_:
		action := wire.FileAuditRecord_REMOVE
		if change.Rename.SourceValue != nil {
			action = wire.FileAuditRecord_RENAME
		}
		addEntry(wire.FileAuditRecord_RENAME, change.Rename.Source, nil)
		addEntry(action, change.Rename.Destination, change.Rename.DestinationValue.Child)
	case *wire.ChangeNamespaceRequest_SetAttributes_:
		addFile(wire.FileAuditRecord_SET_ATTRIBUTES, change.SetAttributes.File)
	case *wire.ChangeNamespaceRequest_ResealName_:
		addFile(wire.FileAuditRecord_RESEAL, change.ResealName.Value.Child)
	}
	return records
}

func (t treeWriter) addAuditRecords(records []auditRecord) {
	if len(records) == 0 {
		return
	}
	w := fileaudit.NewWriter(t.tx, uint64(t.volume), t.command.Author)
	defer w.Flush()
	for _, record := range records {
		switch record.TimeNs = t.entry.Time.UnixNano(); {
		case record.nameHash != nil && t.command.AuditsEveryEntry:
			w.AddEntryRecord(record.FileAuditRecord, time.Duration(t.command.ServiceTimeNs), record.nameHash)
		case record.Action != wire.FileAuditRecord_RESEAL || t.findInode(format.FileID(record.File)) != nil: // A reseal succeeds for any ID.
			w.AddRecord(record.FileAuditRecord, time.Duration(t.command.ServiceTimeNs))
		}
	}
}
