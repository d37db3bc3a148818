package namespace

import (
	"context"
	"io/fs"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// quotaCheckLifetime is how long PredictCreationDirectory relies on one result of mayHaveQuota.
const quotaCheckLifetime = time.Minute

// CreationDirectory is a directory as a lookup found it. It is immutable.
type CreationDirectory struct {
	ID   format.FileID
	Mode fs.FileMode
	GID  uint32
	// Ancestry holds while the directory has its path, Mode and GID.
	Ancestry Ancestry
}

type quotaCheck struct {
	mayHaveQuota bool
	expiry       time.Time
}

// RecordCreationDirectory remembers that path has led through ancestry, which is not empty, to directory.
func (t *Tree) RecordCreationDirectory(path string, ancestry Ancestry, directory Info) {
	ancestry = slices.Clone(ancestry)
	ancestry[len(ancestry)-1].attributeVersion = directory.AttributeVersion
	t.creationDirectories.Add(path, &CreationDirectory{ID: directory.ID, Mode: directory.Mode, GID: directory.GID, Ancestry: ancestry})
}

// PredictCreationDirectory returns the last record of path if a write of data is likely to create a file, and otherwise nil.
// The contents of a refused creation count against a quota for some seconds, so a volume that has one gets no prediction.
func (t *Tree) PredictCreationDirectory(ctx context.Context, path string, data []byte, mayHaveQuota func(context.Context) bool) *CreationDirectory {
	if !t.expectsCreation(data) || !t.volume.Client.HasCachedMetaFeatureLevel(format.FeatureLevel3) {
		return nil
	}
	directory, isRecorded := t.creationDirectories.Get(path)
	if !isRecorded {
		return nil
	}
	check := t.quotaCheck.Load()
	if check == nil || time.Now().After(check.expiry) {
		check = &quotaCheck{mayHaveQuota(ctx), time.Now().Add(quotaCheckLifetime)}
		t.quotaCheck.Store(check)
	}
	if check.mayHaveQuota {
		return nil
	}
	return directory
}
