package treecopy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Restore copies up to restoreConcurrency files at once that are below smallFileSize. One without holes takes one commit.
const (
	restoreConcurrency = 32
	smallFileSize      = 1 << 20
)

// Target is the entry that gets a copy. An existing directory needs no Parent or Name.
type Target struct {
	Parent format.FileID
	Name   string
	Exists bool
	// Info.StoredName, if set, is a spelling that Restore replaces by Name.
	Info namespace.Info
	// NoReplace makes Restore fail with Exists if the entry exists.
	NoReplace bool
	// ancestry leads from the root of the restore to Parent.
	ancestry namespace.Ancestry
}

// listEntries returns the ancestry of the inode id at t.
func (t Target) listEntries(id format.FileID) namespace.Ancestry {
	if t.Name == "" {
		return t.ancestry
	}
	return t.ancestry.AppendEntry(t.Parent, t.Name, id)
}

// Restore copies source and all below it to target in volume, as blindfs.Volume.Restore describes. path names
// target in errors.
func Restore(ctx context.Context, volume *client.Volume, source *Node, target Target, path string) error {
	if target.Exists && target.NoReplace {
		return &fs.PathError{Op: "restore", Path: path, Err: errcode.New(errcode.Exists, "the target exists now, and its replacement was not confirmed")}
	}
	r := &restorer{tree: volume.AllowReservedName(), foreignInodes: map[format.FileID]bool{}, quota: newQuotaWaiter(target.Exists)}
	for {
		r.copies = map[format.FileID]*linkedCopy{}
		r.noSpaceErr.Store(nil)
		foreignCount := len(r.foreignInodes)
		if err := r.restoreEntry(ctx, source, target, path); err != nil {
			return err
		}
		if err := r.verifyCopies(ctx); err != nil {
			return &fs.PathError{Op: "restore", Path: path, Err: err}
		} else if hasFreedSpace := r.quota.endPass(); !hasFreedSpace && len(r.foreignInodes) == foreignCount {
			break
		}
	}
	if err := cmp.Or(r.noSpaceErr.Load(), r.skippedSourceErr.Load()); err != nil {
		return err
	}
	return nil
}

type restorer struct {
	tree *client.Volume
	// copies has the copy of each inode with several links. Only the caller's goroutine restores those.
	copies map[format.FileID]*linkedCopy
	// foreignInodes have equal contents but also the names of another file, so the next pass replaces them.
	foreignInodes map[format.FileID]bool
	// skippedSourceErr names the first source whose contents are lost or whose name collides. It must not keep the others from being restored.
	skippedSourceErr atomic.Pointer[fs.PathError]
	quota            *quotaWaiter
	// noSpaceErr names the first file of this pass that did not fit.
	noSpaceErr atomic.Pointer[fs.PathError]
}

// linkedCopy is the inode that gets the names of a source with several links.
type linkedCopy struct {
	id        format.FileID
	nameCount uint32
	// unverifiedSource is set for an existing inode with several links. It can be the work of an earlier run, or
	// serve another file too, so its attributes wait for verifyCopies.
	unverifiedSource *Node
}

// verifyCopies finishes each existing inode that has only the names of its source, and adds the others to foreignInodes.
func (r *restorer) verifyCopies(ctx context.Context) error {
	for _, copied := range r.copies {
		if copied.unverifiedSource == nil {
			continue
		}
		info, err := r.tree.Stat(ctx, copied.id)
		if err == nil && info.LinkCount > copied.nameCount {
			r.foreignInodes[copied.id] = true
		} else if err == nil {
			err = restoreAttributes(ctx, r.tree, copied.unverifiedSource, info)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) restoreEntry(ctx context.Context, source *Node, target Target, path string) error {
	id, err := r.restoreInode(ctx, source, target)
	if damage, isDamage := errors.AsType[sourceDamageError](err); isDamage {
		err = fmt.Errorf("skipped, like every other file that fsck names in the source: %w", damage.error)
		r.skippedSourceErr.CompareAndSwap(nil, &fs.PathError{Op: "restore", Path: path, Err: err})
		return nil
	}
	if errors.Is(err, errcode.NoSpace) && r.quota.hasTarget && !source.Mode.IsDir() {
		r.noSpaceErr.CompareAndSwap(nil, &fs.PathError{Op: "restore", Path: path, Err: err})
		return nil
	}
	if err == nil && id == target.Info.ID && target.Info.StoredName != "" {
		err = r.tree.ChangeWithin(ctx, target.listEntries(id), func(conditional *client.Volume) error {
			return conditional.Rename(ctx, target.Parent, target.Info.StoredName, target.Parent, target.Name, namespace.RenameNoReplace)
		})
	}
	if err == nil && source.Mode.IsDir() {
		if err := r.restoreChildren(ctx, source, id, target.listEntries(id), path); err != nil {
			return err
		}
		err = r.restoreAttributesAt(ctx, source, target, namespace.Info{ID: id})
	}
	if err != nil {
		return &fs.PathError{Op: "restore", Path: path, Err: err}
	}
	return nil
}

// restoreChildren restores small files in parallel and the rest one by one, which bounds memory.
func (r *restorer) restoreChildren(ctx context.Context, source *Node, directory format.FileID, ancestry namespace.Ancestry, path string) error {
	collisions, err := r.findCollisions(ctx, source)
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(restoreConcurrency)
	err = source.VisitChildren(ctx, func(name string, child *Node) error {
		if err := collisions.CheckName(name); err != nil {
			r.skippedSourceErr.CompareAndSwap(nil, &fs.PathError{Op: "restore", Path: JoinName(path, name), Err: fmt.Errorf("skipped, like every other such name: %w", err)})
			return nil
		}
		restoreChild := func() error {
			info, err := r.lookUpEntry(ctx, directory, name)
			if err != nil && !errors.Is(err, errcode.NotFound) {
				return err
			}
			return r.restoreEntry(ctx, child, Target{Parent: directory, Name: name, Exists: err == nil, Info: info, ancestry: ancestry}, JoinName(path, name))
		}
		if child.Mode.IsDir() || child.LinkCount > 1 || child.Size >= smallFileSize {
			return restoreChild()
		}
		tasks.Go(restoreChild)
		return ctx.Err()
	})
	return cmp.Or(tasks.Wait(), err)
}

// lookUpEntry is Lookup with StoredName.
func (r *restorer) lookUpEntry(ctx context.Context, directory format.FileID, name string) (namespace.Info, error) {
	if r.tree.GetNameFolding() == naming.Exact {
		return r.tree.Lookup(ctx, directory, name)
	}
	infos, err := r.tree.ResolveFrom(ctx, directory, []string{name})
	if err != nil {
		return namespace.Info{}, err
	}
	return infos[0], nil
}

func (r *restorer) findCollisions(ctx context.Context, directory *Node) (naming.Collisions, error) {
	folding := r.tree.GetNameFolding()
	collisions := naming.NewCollisions(folding)
	if folding == naming.Exact {
		return collisions, nil
	}
	return collisions, directory.VisitChildren(ctx, func(name string, _ *Node) error {
		collisions.AddName(name)
		return nil
	})
}

// restoreInode returns the inode that target has afterwards. It leaves a directory's entries and attributes alone.
func (r *restorer) restoreInode(ctx context.Context, source *Node, target Target) (format.FileID, error) {
	if err := source.CheckContents(); err != nil {
		return format.FileID{}, sourceDamageError{err}
	}
	switch {
	case target.Exists && source.Mode.IsDir() != target.Info.Mode.IsDir():
		return format.FileID{}, errcode.New(errcode.Exists, "mode is %v, but %v in the source; move it away first", target.Info.Mode, source.Mode)
	case source.Mode.IsDir() && target.Exists:
		return target.Info.ID, nil
	case source.Mode.IsDir():
		var info namespace.Info
		err := r.tree.ChangeWithin(ctx, target.ancestry, func(conditional *client.Volume) (err error) {
			info, err = conditional.Create(ctx, target.Parent, target.Name, source.describeCopy())
			return err
		})
		return info.ID, err
	}
	if source.LinkCount <= 1 {
		copied, err := r.restoreFile(ctx, source, target)
		return copied.id, err
	}
	if copied := r.copies[source.ID]; copied != nil {
		if copied.nameCount++; target.Info.ID == copied.id {
			return copied.id, nil
		}
		return copied.id, linkCopy(ctx, r.tree, copied.id, target)
	}
	copied, err := r.restoreFile(ctx, source, target)
	if err == nil {
		copied.nameCount, r.copies[source.ID] = 1, &copied
	}
	return copied.id, err
}

func linkCopy(ctx context.Context, tree *client.Volume, id format.FileID, target Target) error {
	return tree.ChangeWithin(ctx, target.ancestry, func(conditional *client.Volume) error {
		_, err := conditional.Link(ctx, id, target.Parent, target.Name, target.Exists)
		return err
	})
}

func (n *Node) describeCopy() namespace.NewInode {
	return namespace.NewInode{Mode: n.Mode, UID: n.UID, GID: n.GID, Target: n.Target, Device: n.Device}
}

// restoreFile keeps an inode with equal contents, unless it may be another file's too.
func (r *restorer) restoreFile(ctx context.Context, source *Node, target Target) (linkedCopy, error) {
	existing := target.Info
	isExclusive := existing.ID == source.ID || existing.LinkCount <= 1
	if target.Exists && (isExclusive || source.LinkCount > 1 && !r.foreignInodes[existing.ID]) {
		// An unreadable target differs. If the source is the unreadable one, the copy fails too.
		node := &Node{VolumeSource{r.tree}, existing}
		if source.sharesBlocks(node) { // The comparison reads nothing.
			if err := source.checkReadable(ctx); err != nil {
				return linkedCopy{}, err
			}
		}
		switch isEqual, err := HasEqualContents(ctx, source, node); {
		case errors.Is(err, errcode.Unavailable):
		case err != nil:
			return linkedCopy{}, err
		case isEqual && isExclusive:
			return linkedCopy{id: existing.ID}, r.restoreAttributesAt(ctx, source, target, existing)
		case isEqual:
			return linkedCopy{id: existing.ID, unverifiedSource: source}, nil
		}
	}
	var copied linkedCopy
	err := r.quota.runCopy(ctx, source, target, func() (err error) {
		copied.id, err = r.copyFile(ctx, source, target)
		return err
	})
	return copied, err
}

func (r *restorer) copyFile(ctx context.Context, source *Node, target Target) (id format.FileID, err error) {
	description, isSmall := source.describeCopy(), source.isSmall()
	if source.Mode.IsRegular() && isSmall {
		if description.Data, err = source.readSmallFile(ctx); err != nil {
			return id, err
		}
	}
	info, handle, err := r.tree.CreateUnlinked(ctx, description)
	if err != nil {
		return id, err
	}
	defer handle.Close()
	tree, err := r.tree.ForbidRecovery(ctx)
	if err != nil {
		return id, err
	}
	if !isSmall {
		if err := copyContents(ctx, tree, source, info.ID); err != nil {
			return id, err
		}
	}
	if err = restoreAttributes(ctx, tree, source, info); err == nil {
		err = linkCopy(ctx, tree, info.ID, target)
	}
	return info.ID, err
}

// copyContents writes the blocks before the edge block in parallel, as interior writes, and then the edge block.
func copyContents(ctx context.Context, tree *client.Volume, source *Node, id format.FileID) error {
	if err := tree.Truncate(ctx, id, source.getEdgeOffset()); err != nil {
		return err
	}
	edgeData, err := source.readChunks(ctx, func(ctx context.Context, chunk []byte, offset int64) error {
		return tree.WriteAt(ctx, id, chunk, offset)
	})
	if err != nil {
		return err
	}
	return tree.Commit(ctx, id, content.NewFinalWrite(edgeData, source.getEdgeOffset()))
}

// restoreAttributesAt is restoreAttributes for the inode at target, as long as it is there.
func (r *restorer) restoreAttributesAt(ctx context.Context, source *Node, target Target, inode namespace.Info) error {
	return r.tree.ChangeWithin(ctx, target.listEntries(inode.ID), func(conditional *client.Volume) error { return restoreAttributes(ctx, conditional, source, inode) })
}

func restoreAttributes(ctx context.Context, tree *client.Volume, source *Node, target namespace.Info) error {
	if source.sharesHistory(&Node{VolumeSource{tree}, target}) && source.ChangeIndex == target.ChangeIndex && source.ModifyTime.Equal(target.ModifyTime) {
		return nil
	}
	expected, err := source.tree.GetExtendedAttributes(ctx, source.ID)
	if err != nil {
		return err
	}
	actual, err := tree.GetExtendedAttributes(ctx, target.ID)
	maps.DeleteFunc(expected, namespace.IsWebDAVLock)
	maps.DeleteFunc(actual, namespace.IsWebDAVLock)
	if err == nil && !maps.EqualFunc(actual, expected, bytes.Equal) {
		err = tree.UpdateExtendedAttributes(ctx, target.ID, func(attributes map[string][]byte) error {
			maps.DeleteFunc(attributes, func(name string, value []byte) bool { return !namespace.IsWebDAVLock(name, value) })
			maps.Copy(attributes, expected)
			return nil
		})
	}
	if err != nil {
		return err
	}
	change := namespace.AttributeChange{Mode: &source.Mode, UID: &source.UID, GID: &source.GID, AccessTime: &source.AccessTime, ModifyTime: &source.ModifyTime}
	change.BirthTime, change.DOSAttributes = &source.BirthTime, &source.DOSAttributes
	_, err = tree.SetAttributes(ctx, target.ID, change)
	return err
}
