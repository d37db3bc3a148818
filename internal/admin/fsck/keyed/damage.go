package keyed

// Operators replace the files that fsck names. So a path is named only if the file's current map has a lost
// block, and the path still leads to that file when the check ends.

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxTraversals bounds the searches for damaged files that are renamed meanwhile.
const maxTraversals = 3

// isRemoved reports whether err says that a file, directory or snapshot no longer exists.
func isRemoved(err error) bool {
	return errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.NotDirectory)
}

// countDamagedLinks reports whether the map of a file in view has a lost block, and if so returns its link count.
func countDamagedLinks(ctx context.Context, view *client.Volume, file string, lost *fsck.LostFile) (linkCount int, isDamaged bool, err error) {
	encoded, _ := hex.DecodeString(file) // A malformed ID has the wrong length.
	id, err := format.ParseID[format.FileID](encoded)
	for index := 0; index < len(lost.Runs) && !isDamaged && err == nil; index++ {
		run := lost.Runs[index]
		isDamaged, err = view.ReferencesVersion(ctx, id, &wire.BlockRange{FirstBlock: run.FirstBlock, BlockCount: run.BlockCount}, run.WriteID)
	}
	if isDamaged {
		count, countErr := view.GetLinkCount(ctx, id)
		if err = countErr; err == nil {
			return int(count), true, nil
		}
	}
	if isRemoved(err) {
		err = nil
	}
	return 0, isDamaged, err
}

// nameDamage fills DamagedFiles and DamagedSnapshots from the paths that the traversal has found. It reports
// false if a damaged file has a name that the traversal has missed.
func (s *State) nameDamage(ctx context.Context, volumes checkedVolumes) (isComplete bool, err error) {
	s.DamagedFiles, s.DamagedSnapshots, s.ReadableSnapshots, s.DamagedUnlistedVolumes, s.UnnamedFileCount = nil, nil, nil, nil, 0
	if isComplete, err = s.confirmPathsWithoutContents(ctx, volumes); err != nil {
		return false, err
	}
	for _, found := range s.PathsWithoutContents {
		s.DamagedFiles = append(s.DamagedFiles, string(found))
	}
	filesByVolume := map[uint64][]string{}
	trashRecords, err := s.findTrashRecords(ctx, volumes)
	if s.DamagedTrashEntries = nil; err != nil {
		return false, err
	}
	for _, file := range slices.Sorted(maps.Keys(s.Blocks.Report.LostFiles)) {
		lost := s.Blocks.Report.LostFiles[file]
		id := uint64(lost.Volume)
		if _, isListed := volumes[id]; !isListed && !s.SkippedVolumes[id] {
			s.DamagedUnlistedVolumes = append(s.DamagedUnlistedVolumes, fmt.Sprintf("%016x", id))
		}
		volume := volumes[id].opened
		if volume == nil {
			continue
		}
		filesByVolume[id] = append(filesByVolume[id], file)
		linkCount, isDamaged, err := countDamagedLinks(ctx, volume, file, lost)
		if err != nil {
			return false, err
		}
		isTrashed := false
		for _, record := range trashRecords[file] {
			isEntryDamaged := isDamaged
			if record.Version == nil {
				isTrashed = true
			} else if isEntryDamaged, err = isVersionDamaged(ctx, record, lost); err != nil {
				return false, err
			}
			if isEntryDamaged {
				s.DamagedTrashEntries = append(s.DamagedTrashEntries, fmt.Sprintf("%s:%d", volumes[id].name, record.ID))
			}
		}
		if linkCount == 0 {
			if isDamaged && !isTrashed {
				s.UnnamedFileCount++
			}
			continue
		}
		paths, err := s.listCurrentPaths(ctx, volume, file)
		if err != nil {
			return false, err
		}
		s.DamagedFiles, isComplete = append(s.DamagedFiles, paths...), isComplete && len(paths) >= linkCount
	}
	for id, files := range filesByVolume {
		if err := s.addDamagedSnapshots(ctx, volumes[id], files); err != nil {
			return false, err
		}
	}
	slices.Sort(s.DamagedFiles)
	s.DamagedFiles = slices.Compact(s.DamagedFiles)
	slices.Sort(s.DamagedSnapshots)
	slices.Sort(s.DamagedUnlistedVolumes)
	s.DamagedUnlistedVolumes = slices.Compact(s.DamagedUnlistedVolumes)
	return isComplete, nil
}

// isVersionDamaged reports whether the Version of record has a lost block.
func isVersionDamaged(ctx context.Context, record *namespace.TrashRecord, lost *fsck.LostFile) (isDamaged bool, err error) {
	for index := 0; index < len(lost.Runs) && !isDamaged && err == nil; index++ {
		run := lost.Runs[index]
		isDamaged, err = record.Version.ReferencesVersion(ctx, &wire.BlockRange{FirstBlock: run.FirstBlock, BlockCount: run.BlockCount}, run.WriteID)
	}
	if isRemoved(err) {
		return false, nil
	}
	return isDamaged, err
}

// findTrashRecords returns the trash entries of each of the report's LostFiles, including its old versions.
func (s *State) findTrashRecords(ctx context.Context, volumes checkedVolumes) (map[string][]*namespace.TrashRecord, error) {
	recordsByFile, isListed := map[string][]*namespace.TrashRecord{}, map[*client.Volume]bool{nil: true}
	for _, lost := range s.Blocks.Report.LostFiles {
		volume := volumes[uint64(lost.Volume)].opened
		if isListed[volume] {
			continue
		}
		isListed[volume] = true
		records, err := volume.ListTrash(ctx, 0, math.MaxUint64)
		if err != nil && !isRemoved(err) && !errors.Is(err, errcode.UnsupportedVersion) {
			return nil, err
		}
		for _, record := range records {
			if file := record.GetContentsID().String(); s.Blocks.Report.LostFiles[file] != nil {
				recordsByFile[file] = append(recordsByFile[file], record)
			}
		}
	}
	return recordsByFile, nil
}

// listCurrentPaths returns the found paths that still lead to file.
func (s *State) listCurrentPaths(ctx context.Context, volume *client.Volume, file string) (paths []string, err error) {
	for _, found := range s.FoundPaths[file] {
		info, err := resolveFoundPath(ctx, volume, found)
		if err != nil {
			return nil, err
		}
		if info.ID.String() == file && !slices.Contains(paths, string(found)) {
			paths = append(paths, string(found))
		}
	}
	return paths, nil
}

// confirmPathsWithoutContents forgets each path that no longer leads to a file without contents. It then reports
// false, because the file may have been moved.
func (s *State) confirmPathsWithoutContents(ctx context.Context, volumes checkedVolumes) (areConfirmed bool, err error) {
	volumesByName := map[string]*client.Volume{}
	for _, volume := range volumes {
		volumesByName[volume.name] = volume.opened
	}
	var confirmed [][]byte
	outdated := map[string]bool{} // The keys have U+FFFD for each invalid byte, like the problems of a checkpoint.
	for _, found := range s.PathsWithoutContents {
		volumeName, _, _ := strings.Cut(string(found), ":/")
		var info namespace.Info
		if volume := volumesByName[volumeName]; volume != nil {
			if info, err = resolveFoundPath(ctx, volume, found); err != nil {
				return false, err
			}
		}
		if info.CheckContents() != nil {
			confirmed = append(confirmed, found)
		} else {
			outdated[string([]rune(string(found)))] = true
		}
	}
	s.PathsWithoutContents = confirmed
	s.MetadataProblems = slices.DeleteFunc(s.MetadataProblems, func(problem string) bool {
		index := strings.LastIndex(problem, ": "+errcode.DataMissing.Error())
		return index >= 0 && outdated[string([]rune(problem[:index]))]
	})
	return len(outdated) == 0, nil
}

// resolveFoundPath returns the zero Info if found, which begins with the volume's name, no longer exists.
func resolveFoundPath(ctx context.Context, volume *client.Volume, found []byte) (namespace.Info, error) {
	_, relativePath, _ := strings.Cut(string(found), ":/")
	infos, err := volume.Resolve(ctx, strings.Split(relativePath, "/"))
	if isRemoved(err) || err == nil && len(infos) == 0 {
		return namespace.Info{}, nil
	} else if err != nil {
		return namespace.Info{}, err
	}
	return infos[len(infos)-1], nil
}

func (s *State) addDamagedSnapshots(ctx context.Context, volume checkedVolume, files []string) error {
	snapshots, err := volume.opened.ListSnapshots(ctx)
	if isRemoved(err) {
		return nil
	}
	for _, snapshot := range snapshots {
		view, err := volume.opened.OpenSnapshot(ctx, snapshot.Name)
		linkCount, isDamaged := 0, false
		for index := 0; index < len(files) && linkCount == 0 && err == nil; index++ {
			var isFileDamaged bool
			linkCount, isFileDamaged, err = countDamagedLinks(ctx, view, files[index], s.Blocks.Report.LostFiles[files[index]])
			isDamaged = isDamaged || isFileDamaged
		}
		if errors.Is(err, session.ErrNoSnapshotKey) {
			s.addMetadataProblem(fmt.Sprintf("%s:@%s may have lost blocks: %v", volume.name, snapshot.Name, err))
		} else if err != nil && !isRemoved(err) {
			return err
		}
		if name := fmt.Sprintf("%s:@%s", volume.name, snapshot.Name); isDamaged && err == nil {
			if s.DamagedSnapshots = append(s.DamagedSnapshots, name); linkCount == 0 {
				s.ReadableSnapshots = append(s.ReadableSnapshots, name)
			}
		}
	}
	return err
}

// listDamagedVolumes returns the names of those volumes that have a lost block.
func (s *State) listDamagedVolumes(volumes []*wire.Volume) (names []string) {
	isDamaged := map[uint64]bool{}
	for _, lost := range s.Blocks.Report.LostFiles {
		isDamaged[uint64(lost.Volume)] = true
	}
	for _, volume := range volumes {
		if isDamaged[volume.Id] {
			names = append(names, volume.Name)
		}
	}
	return names
}
