package vfs

import (
	"context"
	"errors"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// snapshotConcurrency bounds the snapshots that ListVersions searches at once.
const snapshotConcurrency = 32

// Version is one generation of one regular file, and where a path has it.
type Version struct {
	IsCurrent bool
	// SnapshotNames is oldest first.
	SnapshotNames []string
	// TrashID is 0 unless the trash has the version.
	TrashID         uint64
	ModifyTime      time.Time
	Size            int64
	AreContentsLost bool
}

// versionSet groups files by their ID and generation.
type versionSet struct {
	versions []*Version
	byKey    map[versionKey]*Version
}

type versionKey struct {
	id         format.FileID
	generation uint64
}

func (s *versionSet) addFile(info namespace.Info) *Version {
	key := versionKey{info.ID, info.PlaintextGeneration}
	if s.byKey[key] == nil {
		s.byKey[key] = &Version{ModifyTime: info.ModifyTime, Size: info.Size, AreContentsLost: info.CheckContents() != nil}
		s.versions = append(s.versions, s.byKey[key])
	}
	return s.byKey[key]
}

// ListVersions returns the regular files that filePath has now, in snapshots and in the trash: the current one, and then the
// others by descending modification time. A trashed file counts also if filePath was the source of its last rename.
// It fails with NotFound if there is none.
func (v *Volume) ListVersions(ctx context.Context, filePath string) (_ []*Version, err error) {
	defer wrapPathError(ctx, "list versions", filePath, &err)
	set := versionSet{byKey: map[versionKey]*Version{}}
	current, err := v.findRegularFile(ctx, filePath)
	if err != nil {
		return nil, err
	}
	if current != nil {
		set.addFile(*current).IsCurrent = true
	}
	if err := v.addTrashVersions(ctx, filePath, &set); err != nil {
		return nil, err
	}
	if err := v.addSnapshotVersions(ctx, filePath, &set); err != nil {
		return nil, err
	}
	if len(set.versions) == 0 {
		return nil, errcode.New(errcode.NotFound, "neither the volume nor its snapshots or trash have a regular file with this path")
	}
	earlier := set.versions
	if current != nil {
		earlier = earlier[1:]
	}
	slices.SortStableFunc(earlier, func(a, b *Version) int { return b.ModifyTime.Compare(a.ModifyTime) })
	return set.versions, nil
}

// findRegularFile returns nil if filePath leads to none.
func (v *Volume) findRegularFile(ctx context.Context, filePath string) (*namespace.Info, error) {
	target, err := v.resolve(ctx, filePath, followSymlink)
	if err == nil && target.exists && target.info.Mode.IsRegular() {
		return &target.info, nil
	}
	if errors.Is(err, errcode.NotDirectory) {
		return nil, nil
	}
	return nil, ignoreMissing(err)
}

// addSnapshotVersions leaves out a snapshot that is deleted meanwhile, or whose keys the device lacks.
func (v *Volume) addSnapshotVersions(ctx context.Context, filePath string, set *versionSet) error {
	snapshots, err := v.tree.ListSnapshots(ctx)
	if err != nil {
		return err
	}
	files, indices := make([]*namespace.Info, len(snapshots)), make([]int, len(snapshots))
	for index := range indices {
		indices[index] = index
	}
	err = session.RunWithConcurrency(ctx, snapshotConcurrency, indices, func(ctx context.Context, index int) error {
		snapshot, err := v.OpenSnapshot(ctx, snapshots[index].Name)
		if err == nil {
			files[index], err = snapshot.findRegularFile(ctx, filePath)
		} else if errors.Is(err, session.ErrNoSnapshotKey) {
			return nil
		}
		return ignoreMissing(err)
	})
	for index, file := range files {
		if file != nil {
			version := set.addFile(*file)
			version.SnapshotNames = append(version.SnapshotNames, snapshots[index].Name)
		}
	}
	return err
}

func (v *Volume) addTrashVersions(ctx context.Context, filePath string, set *versionSet) error {
	target, err := v.resolve(ctx, filePath, followSymlink)
	directPath := "/" + strings.Join(target.resolvedNames, "/")
	if ignoreMissing(err) != nil && !errors.Is(err, errcode.NotDirectory) {
		return err
	} else if err != nil { // A directory on the path may be in the trash.
		directPath = path.Clean("/" + filePath)
	}
	records, err := v.tree.ListTrash(ctx, 0, math.MaxUint64)
	if errors.Is(err, errcode.UnsupportedVersion) { // The cluster has no trash yet.
		return nil
	} else if err != nil {
		return err
	}
	for _, record := range records { // Word renames the old version to a temporary name before it removes that.
		entry, err := v.tree.OpenRenamedEntry(ctx, record)
		if err != nil {
			return err
		}
		if entry.Name != "" {
			renamed := *record
			renamed.Parent, renamed.Name = entry.Parent, entry.Name
			records = append(records, &renamed)
		}
	}
	isCandidate := func(record *namespace.TrashRecord) bool {
		return record.Info.Mode.IsRegular() && v.GetNameFolding().AreEqual(record.Name, path.Base(directPath))
	}
	if !slices.ContainsFunc(records, isCandidate) {
		return nil
	}
	records = slices.DeleteFunc(records, func(record *namespace.TrashRecord) bool { return !isCandidate(record) && !record.Info.Mode.IsDir() })
	paths, err := v.resolveTrashPaths(ctx, records)
	for index := range paths {
		if record := records[index]; isCandidate(record) && v.GetNameFolding().AreEqual(paths[index], directPath) {
			info := record.Info
			info.ID = record.GetContentsID()
			set.addFile(info).TrashID = record.ID
		}
	}
	return err
}
