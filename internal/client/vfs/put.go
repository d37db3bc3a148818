package vfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/base/sparse"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// extensionSize is how far Put extends a file beyond the data that it has read. Under a quota it does not,
// because other uploads may need that space.
const extensionSize = content.TransferConcurrency * content.ChunkSize

// PutOptions sets attributes of the file that Put creates.
type PutOptions struct {
	// Mode holds the permission bits. Zero selects those of the replaced file, or else 0644.
	Mode fs.FileMode
	// ModTime is the modification time. Zero selects the time of the last write.
	ModTime time.Time
	// ExtendedAttributes are set before the file gets its name. Those of a replaced file are not kept.
	ExtendedAttributes map[string][]byte
	// NoReplace makes Put fail with [fs.ErrExist] if path exists, atomically across clients.
	NoReplace bool
}

// WriteFile is like [os.WriteFile], but atomic: no reader sees the file empty or partly written.
func (v *Volume) WriteFile(ctx context.Context, path string, data []byte, permissions fs.FileMode) error {
	if isDone, err := v.tryPredictedCreation(ctx, path, data, permissions); isDone {
		wrapPathError(ctx, "write", path, &err)
		return err
	}
	return v.writeFile(ctx, path, data, permissions, false)
}

// OverwriteFile is WriteFile, but fails if path does not exist, and keeps the old contents in the trash.
func (v *Volume) OverwriteFile(ctx context.Context, path string, data []byte) error {
	return v.writeFile(ctx, path, data, 0, true)
}

// writeFile is OverwriteFile if isOverwrite is set.
func (v *Volume) writeFile(ctx context.Context, path string, data []byte, permissions fs.FileMode, isOverwrite bool) (err error) {
	defer wrapPathError(ctx, "write", path, &err)
	replacement, err := buildReplacement(data)
	if err != nil {
		return err
	}
	upload := v.tree.StartPredictedUpload(ctx, data)
	defer upload.Close()
	resolve := v.resolve
	if isOverwrite {
		resolve = v.resolveExisting
	}
	for {
		target, err := resolve(ctx, path, followSymlink)
		if v.tree.RecordWriteTarget(err == nil && !target.exists); err != nil {
			return err
		}
		if !target.exists {
			v.recordCreationTarget(path, target)
			request := putRequest{PutOptions: PutOptions{NoReplace: true}, path: path, policy: followSymlink, newPermissions: permissions, upload: upload}
			_, err = v.put(ctx, request, target, bytes.NewReader(data))
		} else if err = cmp.Or(checkRegular(target.info.Mode), target.info.CheckContents()); err == nil {
			upload.Close()
			commit := func(versionID *format.FileID) error {
				return clearSetIDOnWrite(ctx, v.requireName(path).Require(Checks{TrashVersion: versionID}), target.info).Commit(ctx, target.info.ID, replacement)
			}
			if isOverwrite {
				err = v.tree.OverwriteInPlace(ctx, target.parent, target.getStoredName(), target.info.ID, commit)
			} else {
				err = commit(nil)
			}
		}
		if !errors.Is(err, errcode.Exists) && !errors.Is(err, errcode.FileDeleted) {
			return err
		}
		// Another client created or removed the file after the lookup.
	}
}

// WriteFileIfUnchanged is like WriteFile, but fails with [errcode.Conflict] unless path still has the file and generation of
// expected, which is from Stat.
func (v *Volume) WriteFileIfUnchanged(ctx context.Context, path string, data []byte, expected fs.FileInfo) (err error) {
	defer wrapPathError(ctx, "write", path, &err)
	known, ok := expected.(*fileInfo)
	if !ok {
		return errcode.New(errcode.InvalidArgument, "expected has type %T, which is not from Stat", expected)
	}
	replacement, err := buildReplacement(data)
	if err := cmp.Or(err, checkRegular(known.info.Mode)); err != nil {
		return err
	}
	target, err := v.resolveExisting(ctx, path, followSymlink)
	if actual := target.info; err == nil && actual.ID == known.info.ID && actual.PlaintextGeneration == known.info.PlaintextGeneration {
		watch := &pathWatch{volume: v, path: path, target: target}
		defer watch.release()
		err = clearSetIDOnWrite(ctx, v.tree.Require(Checks{ResolveName: watch.watchAndResolve}), actual).CommitIfUnchanged(ctx, actual.ID, replacement, actual.PlaintextGeneration)
	} else if err == nil {
		err = errcode.New(errcode.Conflict, "path has generation %d of file %v, expected %d of %v", actual.PlaintextGeneration, actual.ID, known.info.PlaintextGeneration, known.info.ID)
	}
	if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.FileDeleted) {
		return errcode.New(errcode.Conflict, "file %v was removed", known.info.ID)
	}
	return err
}

// buildReplacement returns the changes that make data the whole contents of a file.
func buildReplacement(data []byte) (content.Batch, error) {
	size := int64(len(data))
	if size >= format.MaxWriteSize {
		return nil, errcode.New(errcode.TooLarge, "data has %d bytes, expected fewer than %d; use Put", size, int64(format.MaxWriteSize))
	}
	return append(content.Batch{content.NewTruncate(0)}, content.NewFinalWrite(data, 0)...), nil
}

// Put creates a file from reader, links it at path in one atomic step, and returns its size.
func (v *Volume) Put(ctx context.Context, path string, reader io.Reader, options PutOptions) (int64, error) {
	return v.putPath(ctx, newPutRequest(path, options), reader)
}

// PutInheritingAttributes is Put. Unless inheritedPrefix is empty, the new file gets the extended attributes with
// that prefix which the old one has when it is replaced.
func (v *Volume) PutInheritingAttributes(ctx context.Context, path string, reader io.Reader, options PutOptions, inheritedPrefix string) error {
	request := newPutRequest(path, options)
	request.inheritedPrefix = inheritedPrefix
	_, err := v.putPath(ctx, request, reader)
	return err
}

// PutIfUnchanged is PutInheritingAttributes, but fails unless path has the generation of expected, or does not exist
// if that is nil. It describes the new file as of before any other client could change it.
func (v *Volume) PutIfUnchanged(ctx context.Context, path string, reader io.Reader, options PutOptions, inheritedPrefix string, expected fs.FileInfo) (fs.FileInfo, error) {
	replacement := new(exactReplacement)
	if replacement.expected, _ = expected.(*fileInfo); replacement.expected == nil {
		options.NoReplace = true
	}
	request := putRequest{PutOptions: options, path: path, policy: followSymlink, newPermissions: defaultFileMode, replacement: replacement, inheritedPrefix: inheritedPrefix}
	if _, err := v.putPath(ctx, request, reader); err != nil {
		return nil, err
	}
	return newFileInfo(path, replacement.created), nil
}

func newPutRequest(path string, options PutOptions) putRequest {
	policy := followSymlink
	if options.NoReplace {
		policy = keepSymlink
	}
	return putRequest{PutOptions: options, path: path, policy: policy, newPermissions: defaultFileMode}
}

func (v *Volume) putPath(ctx context.Context, request putRequest, reader io.Reader) (_ int64, err error) {
	defer wrapPathError(ctx, "put", request.path, &err)
	target, err := v.resolve(ctx, request.path, request.policy)
	if err != nil {
		return 0, err
	}
	return v.put(ctx, request, target, reader)
}

func (v *Volume) put(ctx context.Context, request putRequest, target location, reader io.Reader) (_ int64, err error) {
	inode, err := v.describePut(ctx, request, target)
	if err != nil {
		return 0, err
	}

	options := request.PutOptions
	source, err := startUpload(reader, &inode, options)
	if err != nil {
		return 0, err
	}
	if source.isInline() {
		inode.Upload = request.upload
	}
	if source.isInline() && !target.exists && request.replacement == nil && len(options.ExtendedAttributes) == 0 {
		err := v.tree.ChangeWithin(ctx, target.listAncestors(), func(conditional *client.Volume) error {
			_, err := conditional.Create(ctx, target.parent, target.name, inode)
			return err
		})
		if !errors.Is(err, errcode.Conflict) && (options.NoReplace || !errors.Is(err, errcode.Exists)) {
			return int64(len(inode.Data)), err
		}
	}
	return v.putUnlinked(ctx, inode, source, func(v *Volume, id format.FileID) error { return v.linkUpload(ctx, request, target, id, inode) })
}

// uploadSource is the contents and options of a new file.
type uploadSource struct {
	reader  *sparse.Reader
	first   sparse.Chunk
	options PutOptions
}

// isInline reports whether the creation of the inode stores all contents.
func (s uploadSource) isInline() bool { return s.first.IsLast && s.first.Offset == 0 }

// startUpload reads the first chunk, and adds inline contents to inode.
func startUpload(reader io.Reader, inode *namespace.NewInode, options PutOptions) (source uploadSource, err error) {
	source = uploadSource{reader: sparse.NewReader(reader, content.ChunkSize), options: options}
	if source.first, err = source.reader.ReadChunk(nil); source.isInline() {
		inode.Data, inode.ModifyTime = source.first.Data, options.ModTime
	}
	return source, err
}

// putUnlinked creates a file without a name, writes it, calls link, and returns its size.
func (v *Volume) putUnlinked(ctx context.Context, inode namespace.NewInode, source uploadSource, link func(*Volume, format.FileID) error) (int64, error) {
	size, isInline, options := int64(len(inode.Data)), source.isInline(), source.options
	info, handle, err := v.tree.CreateUnlinked(ctx, inode)
	if err != nil {
		return 0, downgradeUnknownOutcome(err)
	}
	defer handle.Close()
	tree, err := v.tree.ForbidRecovery(ctx)
	if err != nil {
		return 0, err
	}
	v = v.replaceTree(tree)
	if !isInline {
		size, err = v.upload(ctx, info.ID, source.reader, source.first)
	}
	if err == nil && !isInline && !options.ModTime.IsZero() {
		_, err = v.tree.SetAttributes(ctx, info.ID, namespace.AttributeChange{ModifyTime: &options.ModTime})
	}
	for name, value := range options.ExtendedAttributes {
		if err == nil {
			err = v.tree.SetExtendedAttribute(ctx, info.ID, name, value, 0)
		}
	}
	if err != nil {
		return 0, explainLostUpload(downgradeUnknownOutcome(err))
	}
	return size, explainLostUpload(link(v, info.ID))
}

// explainLostUpload names the cause for which a file without a name is deleted.
func explainLostUpload(err error) error {
	if errors.Is(err, errcode.FileDeleted) {
		return errcode.New(errcode.SessionExpired, "the servers discarded the upload while this client was suspended or disconnected; the path is unchanged")
	}
	return err
}

// downgradeUnknownOutcome reports the failure of a step on a file without a name as definite.
func downgradeUnknownOutcome(err error) error {
	if errors.Is(err, errcode.OutcomeUnknown) {
		return errcode.New(errcode.Unavailable, "upload was interrupted and the path is unchanged")
	}
	return err
}

// upload writes chunk and the rest of source to an empty file, and returns the size. It keeps the
// file longer than the data, so that chunks are interior writes, which commute.
func (v *Volume) upload(ctx context.Context, id format.FileID, source *sparse.Reader, chunk sparse.Chunk) (size int64, err error) {
	writers, writersContext := errgroup.WithContext(ctx)
	writers.SetLimit(content.TransferConcurrency)
	buffers := make(chan []byte, content.TransferConcurrency+1)
	var extendedSize, extension int64
	if !chunk.IsLast && !v.tree.MayHaveQuota(ctx) {
		extension = extensionSize
	}
	for err == nil && !chunk.IsLast && writersContext.Err() == nil {
		offset, data := chunk.Offset, chunk.Data
		if end := offset + int64(len(data)); end > extendedSize {
			if extendedSize, err = v.extendPast(writersContext, id, end, extension); err != nil {
				break
			}
		}
		writers.Go(func() error {
			defer func() { buffers <- data }()
			return v.tree.WriteAt(writersContext, id, data, offset)
		})
		var buffer []byte
		select {
		case buffer = <-buffers:
		default:
			buffer = make([]byte, content.ChunkSize+bytes.MinRead)
		}
		chunk, err = source.ReadChunk(buffer)
	}
	if err := cmp.Or(writers.Wait(), err, ctx.Err()); err != nil {
		return 0, err
	}
	return chunk.Offset + int64(len(chunk.Data)), v.tree.Commit(ctx, id, content.NewFinalWrite(chunk.Data, chunk.Offset))
}

// extendPast extends a file to end, and by extension more if there is space. It returns the size.
func (v *Volume) extendPast(ctx context.Context, id format.FileID, end, extension int64) (int64, error) {
	err := v.tree.Truncate(ctx, id, end+extension)
	if extension > 0 && (errors.Is(err, errcode.NoSpace) || errors.Is(err, errcode.TooLarge)) {
		return end, v.tree.Truncate(ctx, id, end)
	}
	return end + extension, err
}
