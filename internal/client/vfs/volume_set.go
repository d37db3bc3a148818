package vfs

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxUnusedVolumes bounds the volumes that a VolumeSet keeps open without a VolumeReference.
const maxUnusedVolumes = 32

// VolumeSet presents the volumes in which the client's device has a role as the entries of one directory. It opens a
// volume on its first use, and sends no request of its own. It is safe for concurrent use.
//
// A volume has at most one open Volume in the set, so that its users share their leases and locks.
type VolumeSet struct {
	session *client.Client
	prepare func(*Volume)

	mutex  sync.Mutex
	byID   map[format.VolumeID]*setEntry
	byName map[string]*setEntry
	// unused has the entries without a reference, the least recently used first.
	unused []*setEntry
}

// setEntry is an open volume. VolumeSet.mutex guards referenceCount.
type setEntry struct {
	name           string
	volume         *Volume
	referenceCount int
}

// VolumeEntry describes a volume of a VolumeSet. The servers report it, and nothing in it is verified.
type VolumeEntry struct {
	// Name is that of the volume, except that "." and ".." get the suffix ":".
	Name       string
	ID         format.VolumeID
	IsReadOnly bool
}

// VolumeReference keeps a volume open until Release.
type VolumeReference struct {
	Volume *Volume
	ID     format.VolumeID
	// Root describes the root directory at the time of VolumeSet.Open.
	Root namespace.Info
	// Release follows the last use of Volume and the Close of its files. Further calls do nothing.
	Release func()
}

// NewVolumeSet returns the volumes of c. Unless prepare is nil, it gets each Volume before any other use, and must not block.
func (c *Client) NewVolumeSet(prepare func(*Volume)) *VolumeSet {
	return &VolumeSet{session: c.session, prepare: prepare, byID: map[format.VolumeID]*setEntry{}, byName: map[string]*setEntry{}}
}

// List returns the current volumes, in the order of their names. It opens none.
func (s *VolumeSet) List(ctx context.Context) (entries []VolumeEntry, err error) {
	for volume, err := range s.session.ListOwnVolumes(ctx, "") {
		if err != nil {
			return nil, addContextError(ctx, err)
		}
		entries = append(entries, VolumeEntry{getEntryName(volume.Name), volume.ID, volume.IsReadOnly})
	}
	return entries, nil
}

// GetCapacity returns that of the whole cluster.
func (s *VolumeSet) GetCapacity(ctx context.Context) (BlockCapacity, error) {
	return s.session.GetClusterCapacity(ctx)
}

// DisableSessionRecovery undoes Inodes.EnableSessionRecovery in all open volumes. It precedes the Close of the client.
func (s *VolumeSet) DisableSessionRecovery() {
	var calls sync.WaitGroup
	defer calls.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.byID {
		calls.Go(entry.volume.tree.DisableSessionRecovery)
	}
}

// Open returns the volume that has the directory entryName now. It fails with NotFound only if List would omit the name.
// For an open volume it costs one Stat of the root, which a read lease can answer.
func (s *VolumeSet) Open(ctx context.Context, entryName string) (*VolumeReference, error) {
	reference, err := s.openEntry(ctx, entryName)
	if err != nil {
		return nil, addContextError(ctx, err)
	}
	return reference, nil
}

func (s *VolumeSet) openEntry(ctx context.Context, entryName string) (*VolumeReference, error) {
	name := strings.TrimSuffix(entryName, ":")
	if getEntryName(name) != entryName || !client.IsVolumeName(name) {
		return nil, errcode.New(errcode.NotFound, "no volume has the directory name %q", entryName)
	}
	if entry := s.referenceByName(name); entry != nil {
		if reference, err := s.statRoot(ctx, entry); !mayBeInaccessible(err) {
			return reference, err
		}
	}
	var reference *VolumeReference
	tree, err := s.session.OpenVolume(ctx, name)
	if err == nil {
		reference, err = s.statRoot(ctx, s.referenceOrAdd(name, tree))
	}
	if mayBeInaccessible(err) {
		err = s.classifyRefusal(ctx, name, err)
	}
	return reference, err
}

func mayBeInaccessible(err error) bool {
	return errors.Is(err, errcode.PermissionDenied) || errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.FileDeleted)
}

// classifyRefusal returns NotFound if the listing lacks name. Servers also refuse a disabled device or an expired
// certificate, and a program that took those for a removal could delete its own copy.
func (s *VolumeSet) classifyRefusal(ctx context.Context, name string, refusal error) error {
	runes := []rune(name)
	for volume, err := range s.session.ListOwnVolumes(ctx, string(runes[:len(runes)-1])) {
		if err != nil {
			return err
		}
		if volume.Name == name {
			return errcode.New(errcode.PermissionDenied, "volume %q is listed, but does not open: %v", name, refusal)
		} else if volume.Name > name {
			break
		}
	}
	return errcode.New(errcode.NotFound, "this device has access to no volume %q", name)
}

// statRoot takes over a reference to entry.
func (s *VolumeSet) statRoot(ctx context.Context, entry *setEntry) (*VolumeReference, error) {
	root, err := entry.volume.tree.Stat(ctx, format.RootID)
	if err != nil {
		s.releaseEntry(entry)
		return nil, err
	}
	return &VolumeReference{entry.volume, entry.volume.tree.GetID(), root, sync.OnceFunc(func() { s.releaseEntry(entry) })}, nil
}

func (s *VolumeSet) referenceByName(name string) *setEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.byName[name]
	if entry != nil {
		s.addReference(entry)
	}
	return entry
}

// referenceOrAdd discards tree if its volume is open already.
func (s *VolumeSet) referenceOrAdd(name string, tree *client.Volume) *setEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.byID[tree.GetID()]
	if entry == nil {
		tree.DelaySpareFiles()
		entry = &setEntry{name: name, volume: &Volume{tree: tree}}
		if s.byID[tree.GetID()] = entry; s.prepare != nil {
			s.prepare(entry.volume)
		}
	}
	s.byName[entry.name] = entry
	s.addReference(entry)
	return entry
}

// addReference needs the mutex.
func (s *VolumeSet) addReference(entry *setEntry) {
	if entry.referenceCount++; entry.referenceCount == 1 {
		s.unused = slices.DeleteFunc(s.unused, func(other *setEntry) bool { return other == entry })
	}
}

func (s *VolumeSet) releaseEntry(entry *setEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry.referenceCount--; entry.referenceCount == 0 {
		s.unused = append(s.unused, entry)
	}
	if len(s.unused) <= maxUnusedVolumes {
		return
	}
	evicted := s.unused[0]
	s.unused = slices.Delete(s.unused, 0, 1)
	if delete(s.byID, evicted.volume.tree.GetID()); s.byName[evicted.name] == evicted {
		delete(s.byName, evicted.name)
	}
	evicted.volume.tree.ReleaseReadLeases()
}

// getEntryName appends a colon, which no volume name contains, to the two names that a path cannot have as a component.
func getEntryName(volumeName string) string {
	if volumeName == "." || volumeName == ".." {
		return volumeName + ":"
	}
	return volumeName
}

// WaitForAborts returns when no change that was abandoned before the call can apply any more, or ctx has ended.
func (s *VolumeSet) WaitForAborts(ctx context.Context) { s.session.WaitForAborts(ctx) }

// WasOpened reports whether the device has ever opened a volume that had the directory entryName.
func (s *VolumeSet) WasOpened(entryName string) bool {
	return s.session.Config().Trust.HasBinding(strings.TrimSuffix(entryName, ":"))
}
