package namespace

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const maxConditionCount = wire.MaxEntryConditions

func validateConditions(conditions []*wire.EntryCondition) (err error) {
	if len(conditions) > maxConditionCount {
		return errcode.New(errcode.InvalidArgument, "change has %d conditions, expected at most %d", len(conditions), maxConditionCount)
	}
	for _, condition := range conditions {
		err = cmp.Or(err, validateEntryKey(condition.Key), validateSize("child", condition.Child, 0, format.IDSize))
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
	}
	return nil
}

// getRequiredLevel returns the feature level that conditions need.
func getRequiredLevel(conditions []*wire.EntryCondition) uint32 {
	if slices.ContainsFunc(conditions, func(condition *wire.EntryCondition) bool { return condition.ChangeIndex != 0 }) {
		return format.FeatureLevel2
	}
	return format.FeatureLevel1
}
