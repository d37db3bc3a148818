package namespace

import (
	"bytes"
	"cmp"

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
	}
	return nil
}
