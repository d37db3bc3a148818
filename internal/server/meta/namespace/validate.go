package namespace

import (
	"cmp"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// Size limits of sealed values in bytes.
const (
	maxSealedNameSize               = wire.MaxSealedNameSize
	maxSealedAttributesSize         = 8<<10 + format.SealOverhead
	maxSealedExtendedAttributesSize = 256<<10 + format.SealOverhead
)

func validateVolume(volume uint64) error {
	if volume == 0 {
		return errcode.New(errcode.InvalidArgument, "volume ID is 0")
	}
	return nil
}

func validateSize(field string, value []byte, minimum, maximum int) error {
	if len(value) < minimum || len(value) > maximum {
		return errcode.New(errcode.InvalidArgument, "%s has %d bytes, expected %d to %d", field, len(value), minimum, maximum)
	}
	return nil
}

func validateID(id []byte) error {
	_, err := format.ParseID[format.FileID](id)
	return err
}

func validateEntryKey(key *wire.EntryKey) error { return validateLookupKey(key, 1) }

func validateLookupKey(key *wire.EntryKey, maxRetiredCount int) error {
	if size := len(key.GetRetiredHashes()); size%wire.NameHashSize != 0 || size/wire.NameHashSize > maxRetiredCount {
		return errcode.New(errcode.InvalidArgument, "retired hashes have %d bytes, expected at most %d hashes of %d", size, maxRetiredCount, wire.NameHashSize)
	}
	return cmp.Or(validateID(key.GetParent()), validateSize("name hash", key.GetNameHash(), wire.NameHashSize, wire.NameHashSize))
}

func validateEntryValue(value *wire.EntryValue) error {
	return cmp.Or(validateID(value.GetChild()), validateSize("sealed name", value.GetSealedName(), 1, maxSealedNameSize))
}

func validateChange(request *wire.ChangeNamespaceRequest) error {
	if err := cmp.Or(validateVolume(request.GetVolume()), session.Validate(request.GetOperation()), validateConditions(request.GetConditions())); err != nil {
		return err
	}
	if err := validateRequiredGenerations(request.RequiredGenerations); err != nil {
		return err
	}
	switch {
	case request.GetCreate() != nil:
		return validateCreate(request.GetCreate())
	case request.GetLink() != nil:
		return cmp.Or(validateEntryKey(request.GetLink().Key), validateEntryValue(request.GetLink().Value))
	case request.GetResealName() != nil:
		reseal := request.GetResealName()
		return cmp.Or(validateEntryKey(reseal.Key), validateEntryValue(reseal.Value), validateSize("previous sealed name", reseal.PreviousSealedName, 0, maxSealedNameSize))
	case request.GetRemove() != nil:
		return validateEntryKey(request.GetRemove().Key)
	case request.GetRename() != nil:
		return validateRename(request.GetRename())
	case request.GetSetAttributes() != nil:
		set, maximum := request.GetSetAttributes(), maxSealedAttributesSize
		if set.Extended {
			maximum = maxSealedExtendedAttributesSize
		}
		return cmp.Or(validateID(set.File), validateSize("sealed attributes", set.Value.GetSealed(), 1, maximum))
	}
	return errcode.New(errcode.InvalidArgument, "namespace request has no change")
}

func validateCreate(create *wire.ChangeNamespaceRequest_Create) error {
	if create.Type < wire.Inode_FILE || create.Type > wire.Inode_SPECIAL {
		return errcode.New(errcode.InvalidArgument, "inode type %d is unknown", create.Type)
	}
	if err := cmp.Or(validateSize("sealed attributes", create.SealedAttributes, 1, maxSealedAttributesSize), validateTrashVersion(create)); err != nil {
		return err
	}
	if create.Key != nil {
		return cmp.Or(validateEntryKey(create.Key), validateEntryValue(&wire.EntryValue{Child: create.File, SealedName: create.SealedName}))
	}
	if create.Type == wire.Inode_DIRECTORY {
		return errcode.New(errcode.InvalidArgument, "a directory cannot be created without a name")
	}
	return validateID(create.File)
}

func validateRename(rename *wire.ChangeNamespaceRequest_Rename) error {
	err := cmp.Or(validateEntryKey(rename.Source), validateEntryKey(rename.Destination), validateEntryValue(rename.DestinationValue))
	if err != nil || rename.SourceValue == nil {
		return err
	}
	if rename.NoReplace {
		return errcode.New(errcode.InvalidArgument, "rename has both the exchange and the no-replace flag")
	}
	return validateEntryValue(rename.SourceValue)
}

func validateHolds(request *wire.UpdateHoldsRequest) error {
	if request.GetSession() == 0 {
		return errcode.New(errcode.InvalidArgument, "session ID is 0")
	}
	if len(request.Holds) > wire.MaxHoldsPerRequest {
		return errcode.New(errcode.TooLarge, "request has %d holds, expected at most %d", len(request.Holds), wire.MaxHoldsPerRequest)
	}
	for _, hold := range request.Holds {
		if err := validateID(hold.File); err != nil {
			return err
		}
	}
	return validateVolume(request.Volume)
}

func validateSteps(steps []*wire.EntryKey) error {
	if len(steps) == 0 || len(steps) > wire.MaxResolveSteps {
		return errcode.New(errcode.InvalidArgument, "path has %d steps, expected 1 to %d", len(steps), wire.MaxResolveSteps)
	}
	remainingCount := wire.MaxRetiredHashes
	for _, step := range steps {
		if err := validateLookupKey(step, remainingCount); err != nil {
			return err
		}
		remainingCount -= len(step.RetiredHashes) / wire.NameHashSize
	}
	return nil
}
