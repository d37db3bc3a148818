package namespace

import (
	"bytes"
	"cmp"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const maxConditionCount = wire.MaxPathConditions

func validateConditions(conditions []*wire.EntryCondition) (err error) {
	if len(conditions) > maxConditionCount {
		return errcode.New(errcode.InvalidArgument, "change has %d conditions, expected at most %d", len(conditions), maxConditionCount)
	}
	for index, condition := range conditions {
		err = cmp.Or(err, validateEntryKey(condition.Key), validateSize("child", condition.Child, 0, format.IDSize))
		if size := len(condition.Descendant); size != 0 && (size != format.IDSize || index > 0) {
			err = cmp.Or(err, error(errcode.New(errcode.InvalidArgument, "condition %d has a descendant of %d bytes, expected one of %d bytes in condition 0 only", index, size, format.IDSize)))
		}
	}
	return err
}

func (t treeReader) checkConditions(conditions []*wire.EntryCondition) error {
	for _, condition := range conditions {
		child, _ := t.findEntry(condition.Key) // A directory that is gone has no entries.
		if !bytes.Equal(child.GetFile(), condition.Child) {
			return errcode.New(errcode.Conflict, "an entry of directory %x has child %x, expected %x", condition.Key.Parent, child.GetFile(), condition.Child)
		}
		if actual := child.GetInode().GetChangeIndex(); condition.ChangeIndex != 0 && actual != condition.ChangeIndex {
			return errcode.New(errcode.Conflict, "inode %x has change index %d, expected %d", condition.Child, actual, condition.ChangeIndex)
		}
		if actual := child.GetInode().GetAttributes().GetVersion(); condition.AttributeVersion != 0 && actual != condition.AttributeVersion {
			return errcode.New(errcode.Conflict, "inode %x has attribute version %d, expected %d", condition.Child, actual, condition.AttributeVersion)
		}
		if len(condition.Descendant) > 0 {
			if err := t.checkDescendant(format.FileID(condition.Descendant), condition.Child); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkDescendant fails with Conflict unless directory is ancestor or lies below it.
func (t treeReader) checkDescendant(directory format.FileID, ancestor []byte) error {
	current := directory
	for range maxRenameDepth {
		if bytes.Equal(current[:], ancestor) {
			return nil
		}
		parent := t.findInode(current).GetParent()
		if current == format.RootID || len(parent) != format.IDSize {
			return errcode.New(errcode.Conflict, "directory %s is not below directory %x", directory, ancestor)
		}
		current = format.FileID(parent)
	}
	return errcode.New(errcode.TooLarge, "directory %s is more than %d levels deep", directory, maxRenameDepth)
}
