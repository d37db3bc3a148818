package dav

// A volume with snapshots shows them below snapshotsPath, which never leads to a stored entry. The root does not
// list it, so that a copy of the volume does not copy every snapshot.

import (
	"context"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

const snapshotsPath = "/" + vfs.SnapshotsDirectoryName

// routedVolume is the live volume, except that its reads at and below root go to a snapshot.
type routedVolume struct {
	*vfs.Volume
	// root is empty, or snapshotsPath, or the directory of snapshot.
	root     string
	snapshot *vfs.Volume
}

// routeRequest completes e.volume, and refuses a change of a snapshot.
func (e *exchange) routeRequest() error {
	if !slices.Contains([]string{http.MethodOptions, http.MethodGet, http.MethodHead, "PROPFIND", "COPY"}, e.request.Method) {
		return e.checkLive(e.path)
	}
	isVirtual, err := e.isInSnapshots(e.path)
	if !isVirtual {
		return err
	}
	if e.volume.root = snapshotsPath; e.path != snapshotsPath {
		name, _, _ := strings.Cut(e.path[len(snapshotsPath)+1:], "/")
		e.volume.root += "/" + name
		e.volume.snapshot, err = e.volume.OpenSnapshot(e.ctx, name)
	}
	return err
}

func (e *exchange) isInSnapshots(name string) (bool, error) {
	if !(scope{snapshotsPath, true}).contains(name) {
		return false, nil
	}
	infos, err := e.volume.ListSnapshots(e.ctx)
	if err == nil && len(infos) == 0 {
		return false, newStatusError(http.StatusNotFound, "the volume has no snapshots")
	}
	return err == nil, err
}

func (e *exchange) checkLive(name string) error {
	if !(scope{snapshotsPath, true}).contains(name) {
		return nil
	}
	return newStatusError(http.StatusForbidden, "%q is read-only", snapshotsPath)
}

// routePath lets the live root stand for snapshotsPath itself.
func (v routedVolume) routePath(name string) (*vfs.Volume, string) {
	switch {
	case v.root == "" || !(scope{v.root, true}).contains(name):
		return v.Volume, name
	case v.snapshot == nil:
		return v.Volume, "/"
	}
	return v.snapshot, "/" + name[len(v.root):]
}

func (v routedVolume) Stat(ctx context.Context, name string) (fs.FileInfo, error) {
	volume, routed := v.routePath(name)
	info, err := volume.Stat(ctx, routed)
	if err == nil && name == v.root {
		info = renamedInfo{info, name[strings.LastIndexByte(name, '/')+1:], info.ModTime()}
	}
	return info, err
}

func (v routedVolume) Open(ctx context.Context, name string) (*vfs.File, error) {
	volume, name := v.routePath(name)
	return volume.Open(ctx, name)
}

func (v routedVolume) ExtendedAttributes(ctx context.Context, name string) (map[string][]byte, error) {
	volume, routed := v.routePath(name)
	if volume == v.Volume && routed != name {
		return map[string][]byte{}, nil
	}
	return volume.ExtendedAttributes(ctx, routed)
}

func (v routedVolume) ReadDir(ctx context.Context, name string) (entries []fs.DirEntry, err error) {
	if volume, routed := v.routePath(name); name != v.root || v.snapshot != nil {
		return volume.ReadDir(ctx, routed)
	}
	root, err := v.Volume.Stat(ctx, "/")
	if err != nil {
		return nil, err
	}
	infos, err := v.ListSnapshots(ctx)
	for _, info := range infos {
		entries = append(entries, fs.FileInfoToDirEntry(renamedInfo{root, info.Name, info.Time}))
	}
	return entries, err
}

// renamedInfo describes a root directory under another name and time.
type renamedInfo struct {
	fs.FileInfo
	name       string
	modifyTime time.Time
}

func (r renamedInfo) Name() string       { return r.name }
func (r renamedInfo) ModTime() time.Time { return r.modifyTime }
