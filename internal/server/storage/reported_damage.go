package storage

// A peer that is told of damage may end a move without the block. The block's flag does not record that, because a
// rebuild of the index clears it if the block has become readable. So each drive has an empty file for such a group.

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/server/disk"
)

const damageMarkerPrefix = "damage-in-group-"

func (s *Server) getDamageMarkerPath(directory string, group uint32) string {
	return s.config.FS.PathJoin(directory, fmt.Sprint(damageMarkerPrefix, group))
}

// createDamageMarkers returns once the markers of group are durable.
func (s *Server) createDamageMarkers(group uint32) error {
	for _, directory := range s.store.ListDirectories() {
		file, err := s.config.FS.OpenReadWrite(s.getDamageMarkerPath(directory, group), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Close(), disk.SyncDirectory(s.config.FS, directory)); err != nil {
			return err
		}
	}
	return nil
}

// listMarkedGroups returns the groups that have a damage marker on some drive.
func (s *Server) listMarkedGroups() (map[uint32]bool, error) {
	groups := map[uint32]bool{}
	for _, directory := range s.store.ListDirectories() {
		names, err := s.config.FS.List(directory)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			suffix, isMarker := strings.CutPrefix(name, damageMarkerPrefix)
			if group, err := strconv.ParseUint(suffix, 10, 32); isMarker && err == nil {
				groups[uint32(group)] = true
			}
		}
	}
	return groups, nil
}

func (s *Server) removeDamageMarkers(group uint32) error {
	for _, directory := range s.store.ListDirectories() {
		if err := s.config.FS.Remove(s.getDamageMarkerPath(directory, group)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
