package winfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Separator divides the names of a path.
const Separator = `\`

// parsedPath is a path of the form dir\file:stream:$DATA.
type parsedPath struct {
	// names are unescaped.
	names []string
	// streamName is empty for the contents of a file.
	streamName string
	// impliedOptions are set by a trailing separator or the type of the stream.
	impliedOptions Options
}

func parsePath(path string) (parsed parsedPath, err error) {
	if strings.HasPrefix(path, Separator) {
		return parsed, ntstatus.InvalidParameter
	}
	path, suffix, hasStream := strings.Cut(path, ":")
	if hasStream {
		name, streamType, hasType := strings.Cut(suffix, ":")
		switch isValid := !strings.ContainsAny(name, "\\/\x00"); {
		case strings.EqualFold(streamType, "$INDEX_ALLOCATION") && (name == "" || strings.EqualFold(name, "$I30")):
			parsed.impliedOptions = DirectoryFile
		case isValid && (strings.EqualFold(streamType, "$DATA") || !hasType && name != ""):
			parsed.streamName, parsed.impliedOptions = name, NonDirectoryFile
		default:
			return parsed, ntstatus.ObjectNameInvalid
		}
	} else if trimmed, ok := strings.CutSuffix(path, Separator); ok {
		path, parsed.impliedOptions = trimmed, DirectoryFile
	}
	if path == "" {
		return parsed, nil
	}
	parsed.names = strings.Split(path, Separator)
	for index, name := range parsed.names {
		if name == ".." {
			return parsed, ntstatus.ObjectPathSyntaxBad
		}
		if parsed.names[index] = unescapeName(name); isReservedName(parsed.names[index]) || strings.ContainsFunc(name, isForbidden) {
			return parsed, ntstatus.ObjectNameInvalid
		}
	}
	return parsed, nil
}

// link is an entry, which need not exist, and the way to it. Its slices are immutable, and empty for the root.
type link struct {
	// names are as stored, and directories[i] has names[i].
	names       []string
	directories []format.FileID
	folding     naming.Folding
}

func (l link) isRoot() bool             { return len(l.names) == 0 }
func (l link) getName() string          { return l.names[len(l.names)-1] }
func (l link) getParent() format.FileID { return l.directories[len(l.directories)-1] }

func (l link) isSameEntry(other link) bool {
	return !l.isRoot() && !other.isRoot() && l.getParent() == other.getParent() && l.folding.AreEqual(l.getName(), other.getName())
}

func (l link) replaceName(name string) link {
	return link{append(slices.Clone(l.names[:len(l.names)-1]), name), l.directories, l.folding}
}

// newCondition returns the condition that the entry names the file id.
func (l link) newCondition(id format.FileID) namespace.EntryCondition {
	return namespace.NewEntryCondition(l.getParent(), l.getName(), id)
}

func formatPath(names []string) string {
	escaped := make([]string, len(names))
	for index, name := range names {
		escaped[index] = escapeName(name)
	}
	return strings.Join(escaped, Separator)
}

// location is a resolved path.
type location struct {
	link
	exists bool
	info   namespace.Info
}

// resolve prefers an entry with the exact name to one with another spelling. It follows no symbolic link.
func (v *volume) resolve(ctx context.Context, requested []string) (target location, err error) {
	if len(requested) == 0 {
		target.info, err = v.inodes.Stat(ctx, format.RootID)
		target.exists = true
		return target, err
	}
	return v.resolveFrom(ctx, format.RootID, requested)
}

// resolveFrom is resolve for at least one name below directory.
func (v *volume) resolveFrom(ctx context.Context, directory format.FileID, requested []string) (target location, err error) {
	target.link = link{slices.Clone(requested), []format.FileID{directory}, v.inodes.GetNameFolding()}
	for {
		infos, err := v.inodes.ResolveFrom(ctx, target.getParent(), target.names[len(target.directories)-1:])
		for _, info := range infos {
			index := len(target.directories) - 1
			if target.names[index] = cmp.Or(info.StoredName, target.names[index]); len(target.directories) == len(requested) {
				target.exists, target.info = true, info
				return target, nil
			}
			if !info.Mode.IsDir() {
				return target, ntstatus.ObjectPathNotFound
			}
			target.directories = append(target.directories, info.ID)
		}
		if !errors.Is(err, errcode.NotFound) {
			return target, err
		}
		index := len(target.directories) - 1
		switch stored, err := v.findStoredName(ctx, target.getParent(), requested[index]); {
		case errors.Is(err, errcode.NotFound), errors.Is(err, errcode.FileDeleted), err == nil && stored == "" && index < len(requested)-1:
			return target, ntstatus.ObjectPathNotFound
		case err != nil || stored == "":
			target.names[index] = requested[index]
			return target, err
		default:
			target.names[index] = stored
		}
	}
}
