package mount

// O_TRUNC and truncate(2) are a LOOKUP and a SETATTR. If a conditional change takes the file from its name between
// the two, the SETATTR gets ESTALE, and the kernel repeats the call once.

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// newNameResolver returns the name check for a file that was found under key.
func (f *fileSystem) newNameResolver(key entryKey) content.NameResolver {
	return func(ctx context.Context) (format.FileID, error) {
		info, err := f.volume.Inodes.Lookup(ctx, key.parent, key.name)
		return info.ID, err
	}
}

// takeLastLookupResolver is newNameResolver for the name by which a thread has last found file. A path through /proc/PID/fd
// has no LOOKUP, so that name can be from an earlier call. It is used once, which lets the kernel's retry succeed.
func (f *fileSystem) takeLastLookupResolver(threadID uint32, file *node) content.NameResolver {
	lookup, _ := f.fileLookups.Peek(threadID)
	if lookup.file != file.id {
		return nil
	}
	f.fileLookups.Remove(threadID)
	return f.newNameResolver(lookup.key)
}
