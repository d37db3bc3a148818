package winfs

// A named stream is an extended attribute, so it has at most 64 KiB.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	streamPrefix  = "user.stream."
	maxStreamSize = 64 << 10
)

// StreamInfo describes a stream. The name of a file's contents is empty.
type StreamInfo struct {
	Name                 string
	Size, AllocationSize int64
}

func isStream(attributeName string, _ []byte) bool {
	return strings.HasPrefix(attributeName, streamPrefix)
}

// listStreams returns the named streams among attributes, sorted by name.
func listStreams(attributes map[string][]byte) (streams []StreamInfo) {
	for _, attributeName := range slices.Sorted(maps.Keys(attributes)) {
		if name, ok := strings.CutPrefix(attributeName, streamPrefix); ok && name != "" {
			size := int64(len(attributes[attributeName]))
			streams = append(streams, StreamInfo{name, size, getAllocationSize(size)})
		}
	}
	return streams
}

// ListStreams returns all streams of the handle's file.
func (h *Handle) ListStreams(ctx context.Context) (streams []StreamInfo, err error) {
	if h.isVolumeList() {
		return nil, nil
	}
	err = h.use(ctx, sharedGate, 0, func(n *node) error {
		info, statErr := n.inodes.Stat(ctx, n.id)
		if described := n.volume.newInfo(info); !info.Mode.IsDir() {
			streams = append(streams, StreamInfo{"", described.Size, described.AllocationSize})
		}
		attributes, err := n.inodes.GetExtendedAttributes(ctx, n.id)
		streams = append(streams, listStreams(attributes)...)
		return cmp.Or(statErr, err)
	})
	return streams, err
}

func removeStreams(ctx context.Context, inodes *vfs.Inodes, id format.FileID) error {
	if attributes, err := inodes.GetExtendedAttributes(ctx, id); len(listStreams(attributes)) == 0 {
		return err
	}
	return inodes.UpdateExtendedAttributes(ctx, id, func(attributes map[string][]byte) error {
		maps.DeleteFunc(attributes, isStream)
		return nil
	})
}

// openStream applies the disposition to a named stream.
func (o *opening) openStream(ctx context.Context, n *node) error {
	h := o.Handle
	decide := func(attributes map[string][]byte) error {
		streams := listStreams(attributes)
		index := slices.IndexFunc(streams, func(stream StreamInfo) bool { return foldText(stream.Name) == n.foldedStream })
		switch {
		case index < 0 && !o.Disposition.allowsCreation():
			return ntstatus.ObjectNameNotFound
		case index < 0:
			o.Action, h.streamName = Created, o.streamName
		case o.Disposition == Create:
			return ntstatus.ObjectNameCollision
		case o.Disposition.truncates():
			o.Action, h.streamName = Overwritten, streams[index].Name
		default:
			o.Action, h.streamName = Opened, streams[index].Name
			return nil
		}
		attributes[streamPrefix+h.streamName] = nil
		return o.checkWritable()
	}
	attributes, err := n.inodes.GetExtendedAttributes(ctx, n.id)
	if err == nil {
		err = decide(attributes)
	}
	if err == nil && o.Action != Opened {
		err = n.inodes.UpdateExtendedAttributes(ctx, n.id, decide)
		n.volume.reportChange(o.target.link, Modified, ChangeStreamName)
	}
	h.contents = streamContents{n, streamPrefix + h.streamName}
	return err
}

type streamContents struct {
	node          *node
	attributeName string
}

func (s streamContents) getValue(attributes map[string][]byte) ([]byte, error) {
	value, exists := attributes[s.attributeName]
	if !exists {
		return nil, ntstatus.FileDeleted
	}
	return value, nil
}

func (s streamContents) fetchValue(ctx context.Context) ([]byte, error) {
	attributes, err := s.node.inodes.GetExtendedAttributes(ctx, s.node.id)
	if err != nil {
		return nil, err
	}
	return s.getValue(attributes)
}

// describeStream returns the info of a file with the sizes of one of its streams.
func (s streamContents) describeStream(ctx context.Context, file namespace.Info) (Info, error) {
	value, err := s.fetchValue(ctx)
	info := s.node.volume.newInfo(file)
	info.Attributes &^= Directory
	info.Size, info.AllocationSize = int64(len(value)), getAllocationSize(int64(len(value)))
	return info, err
}

// editValue atomically gives the stream the size that getLayout returns, and copies data to the offset. guard is
// used only if there is data.
func (s streamContents) editValue(ctx context.Context, data []byte, guard writeGuard, getLayout func(oldSize int64) (size, offset int64)) error {
	return s.node.inodes.UpdateExtendedAttributes(ctx, s.node.id, func(attributes map[string][]byte) error {
		value, err := s.getValue(attributes)
		size, offset := getLayout(int64(len(value)))
		if size > maxStreamSize {
			return ntstatus.FileSystemLimitation
		}
		if err == nil && len(data) > 0 {
			err = guard.lockRange(ctx, offset, int64(len(data)))
		}
		edited := make([]byte, size)
		copy(edited, value)
		copy(edited[offset:], data)
		attributes[s.attributeName] = edited
		return err
	})
}

func (s streamContents) readAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	value, err := s.fetchValue(ctx)
	return copy(buffer, value[min(offset, int64(len(value))):]), err
}

func (s streamContents) writeAt(ctx context.Context, data []byte, offset int64, guard writeGuard) error {
	return s.editValue(ctx, data, guard, func(oldSize int64) (int64, int64) { return max(oldSize, offset+int64(len(data))), offset })
}

func (s streamContents) append(ctx context.Context, data []byte, guard writeGuard) error {
	return s.editValue(ctx, data, guard, func(oldSize int64) (int64, int64) { return oldSize + int64(len(data)), oldSize })
}

func (s streamContents) truncate(ctx context.Context, size int64) error {
	return s.editValue(ctx, nil, writeGuard{}, func(int64) (int64, int64) { return size, 0 })
}

func (s streamContents) shrink(ctx context.Context, size int64) error {
	return s.editValue(ctx, nil, writeGuard{}, func(oldSize int64) (int64, int64) { return min(oldSize, size), 0 })
}

func (streamContents) sync(context.Context) error { return nil }
func (streamContents) close() error               { return nil }
