package winfs

// The root of a share of all volumes is a directory that cannot be changed, and has each volume as a subdirectory.

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxMemberCount is the number of volumes above which those without a handle lose their caches.
const maxMemberCount = 32

// member is a volume of a share's set. The share's mutex guards referenceCount.
type member struct {
	volume         *volume
	referenceCount int
}

// NewShareOfAllVolumes returns the share that has each volume of set as a directory.
func NewShareOfAllVolumes(set *vfs.VolumeSet) *Share {
	return &Share{root: newVolume("", nil), set: set, startTime: time.Now(), members: map[*vfs.Volume]*member{}}
}

func (s *Share) hasVolumeList() bool { return s.set != nil }

func (h *Handle) isVolumeList() bool { return h.node.volume.inodes == nil }

func (s *Share) openVolumeList(ctx context.Context, path parsedPath, request OpenRequest) (OpenResult, error) {
	h := &Handle{share: s, access: request.Access.expand(ReadOnlyAccess), isDirectory: true, listing: newListing()}
	switch {
	case path.streamName != "" && !request.Disposition.allowsCreation(), !request.SnapshotTime.IsZero():
		return OpenResult{}, ntstatus.ObjectNameNotFound
	case path.streamName == "" && request.Disposition == Create:
		return OpenResult{}, ntstatus.ObjectNameCollision
	case path.streamName == "" && request.Options&NonDirectoryFile != 0:
		return OpenResult{}, ntstatus.FileIsADirectory
	case path.streamName != "", request.Disposition.truncates(), request.Options&DeleteOnClose != 0, h.access&^ReadOnlyAccess != 0:
		return OpenResult{}, ntstatus.AccessDenied
	}
	h.node = s.root.acquireNode(namespace.Info{Mode: fs.ModeDir}, "")
	err := h.node.passGate(ctx, exclusiveGate, func() error {
		h.node.addHandle(h)
		return nil
	})
	if err != nil {
		return OpenResult{}, cmp.Or(err, h.releaseResources(ctx))
	}
	return OpenResult{h, Opened, s.describeRoot(""), ReadOnlyAccess}, nil
}

// getMissingVolumeStatus returns the error of an open whose first name is that of no volume.
func getMissingVolumeStatus(path parsedPath, request OpenRequest) error {
	switch {
	case len(path.names) > 1:
		return ntstatus.ObjectPathNotFound
	case request.Disposition.allowsCreation():
		return ntstatus.AccessDenied
	}
	return ntstatus.ObjectNameNotFound
}

// describeRoot returns the Info of a volume's root without opening the volume, or that of the list for "".
func (s *Share) describeRoot(volumeName string) Info {
	return Info{ID: hashFileID(volumeName, format.RootID), Times: Times{s.startTime, s.startTime, s.startTime, s.startTime}, Attributes: Directory, LinkCount: 1}
}

func (s *Share) listVolumeEntries(ctx context.Context) ([]Entry, error) {
	volumes, err := s.set.List(ctx)
	entries := []Entry{{".", s.describeRoot("")}, {"..", s.describeRoot("")}}
	for _, listed := range volumes {
		entries = append(entries, Entry{encodeName(listed.Name, true), s.describeRoot(listed.Name)})
	}
	return entries, err
}

// openMember prefers the volume with exactly this name to one with another spelling. A name under which the device has ever
// opened a volume stands for no other, since programs keep their paths after it has lost that one.
func (s *Share) openMember(ctx context.Context, name string) (_ *volume, release func(), err error) {
	reference, err := s.set.Open(ctx, name)
	if errors.Is(err, errcode.NotFound) && !s.set.WasOpened(name) {
		volumes, listErr := s.set.List(ctx)
		index := slices.IndexFunc(volumes, func(listed vfs.VolumeEntry) bool { return foldName(listed.Name) == foldName(name) })
		if index < 0 {
			return nil, nil, cmp.Or(listErr, err)
		}
		name = volumes[index].Name
		reference, err = s.set.Open(ctx, name)
	}
	if err != nil {
		return nil, nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m := s.members[reference.Volume]
	if m == nil {
		m = &member{volume: newLiveVolume(name, reference.Volume)}
		s.members[reference.Volume] = m
	}
	m.referenceCount++
	return m.volume, func() {
		s.mutex.Lock()
		m.referenceCount--
		s.mutex.Unlock()
		s.pruneMembers()
		reference.Release()
	}, nil
}

// pruneMembers drops unused volumes while the share has too many. It leaves their recovery enabled, because all volumes
// of a shard have one retention of open files.
func (s *Share) pruneMembers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for source, m := range s.members {
		if len(s.members) > maxMemberCount && m.referenceCount == 0 {
			delete(s.members, source)
		}
	}
}
