package namespace

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// viewsPerLock bounds the point reads under one lock of a shard, which delays its commits.
const viewsPerLock = 32

// treeQuery reads a path of inodes. Only the last one can be a regular file.
type treeQuery func(treeReader) ([]*wire.InodeView, error)

func (query treeQuery) bindResult(version treeVersion, views *[]*wire.InodeView) func(kv.Reader) error {
	return version.bindReader(func(t treeReader) (err error) {
		*views, err = query(t)
		return err
	})
}

// findLastFile returns the last view if it is of a regular file, or else nil.
func findLastFile(views []*wire.InodeView) *wire.InodeView {
	if len(views) == 0 || views[len(views)-1].Inode.Type != wire.Inode_FILE {
		return nil
	}
	return views[len(views)-1]
}

// runQuery runs query linearizably and, unless omitState is set, adds the state of its file.
//
// The state must be read after the inode: an earlier one could predate the last write of a file
// that was then renamed into place. To overlap the two quorum rounds, runQuery predicts the inode
// from the local replica. If the linearizable read finds that inode unchanged, it had its value
// before the read of the state began.
func (s *service) runQuery(ctx context.Context, memory rpc.ResponseMemory, version treeVersion, omitState bool, query treeQuery) ([]*wire.InodeView, error) {
	group := s.node.Group(s.getVolumeShard(version.volume))
	var views []*wire.InodeView
	if omitState {
		err := group.ReadResponse(ctx, memory, query.bindResult(version, &views))
		return views, err
	}

	predicted, err := predictFile(group, memory, version, query)
	if err != nil {
		return nil, err
	}
	var prefetch errgroup.Group
	if predicted != nil {
		prefetch.Go(func() error { return s.readStates(ctx, version, []*wire.InodeView{predicted}) })
	}
	if err = group.ReadResponse(ctx, memory, query.bindResult(version, &views)); err == nil {
		err = retainViews(memory, views)
	}
	prefetchErr := prefetch.Wait()
	actual := findLastFile(views)
	if err != nil || actual == nil {
		return views, err
	}
	if prefetchErr == nil && predicted.GetState() != nil && bytes.Equal(predicted.File, actual.File) && predicted.Inode.ChangeIndex == actual.Inode.ChangeIndex {
		actual.State = predicted.State
		return views, nil
	}
	if err := s.joinStates(ctx, version, actual); err != nil {
		return nil, err
	}
	return views, s.checkNotReclaimed(ctx, version, actual)
}

// predictFile returns the regular file that query finds in the local replica, or nil. The memory of a call covers the result.
func predictFile(group *consensus.Group, memory rpc.ResponseMemory, version treeVersion, query treeQuery) (*wire.InodeView, error) {
	if err := memory.Reserve(); err != nil {
		return nil, err
	}
	defer memory.Release()
	var views []*wire.InodeView
	_ = group.ReadLocal(query.bindResult(version, &views)) // A failure only loses the prediction.
	if file := findLastFile(views); file != nil {
		return &wire.InodeView{File: file.File, Inode: file.Inode}, nil
	}
	return nil, nil
}

// retainViews replaces the reservation by the real size of views, before a wait for their states.
func retainViews(memory rpc.ResponseMemory, views []*wire.InodeView) error {
	const elementsPerView = 4 // The view, its inode, attributes and state.
	return memory.Retain(&wire.FileStates{Views: views}, elementsPerView*len(views), 0)
}

// joinStates linearizably reads the states of the regular files among views, all shards in parallel.
func (s *service) joinStates(ctx context.Context, version treeVersion, views ...*wire.InodeView) error {
	byShard := map[uint32][]*wire.InodeView{}
	for _, view := range views {
		if view.Inode.GetType() == wire.Inode_FILE {
			shard := format.GetFileShard(format.FileID(view.File), s.ShardCount)
			byShard[shard] = append(byShard[shard], view)
		}
	}
	var reads errgroup.Group
	for _, files := range byShard {
		if len(files) > 0 {
			reads.Go(func() error { return s.readStates(ctx, version, files) })
		}
	}
	return reads.Wait()
}

// readStates linearizably reads the states of files, which are all in one shard.
func (s *service) readStates(ctx context.Context, version treeVersion, files []*wire.InodeView) error {
	group := s.getFileGroup(files[0])
	if group.HasPermanentReplica() {
		// A redirect would send the client to the servers of the wrong shard, and another replica may still reach the leader.
		if err := readLocalStates(ctx, group, version, files); !errors.Is(err, errcode.NotLeader) && !errors.Is(err, errcode.Unavailable) {
			return err
		}
	}
	request := &wire.FileStates{Volume: version.volume, Snapshot: version.snapshot}
	for _, view := range files {
		requested := &wire.InodeView{File: view.File}
		if minimum := view.Inode.MinContents; minimum != nil {
			requested.Inode = &wire.Inode{MinContents: minimum}
		}
		request.Views = append(request.Views, requested)
	}
	response, err := routing.Call(ctx, s.Router, group.Index(), wire.ReadFileStates, request)
	if err != nil {
		return err
	}
	for index, view := range files {
		view.State = response.Views[index].State
	}
	return nil
}

func (s *service) getFileGroup(view *wire.InodeView) *consensus.Group {
	return s.node.Group(format.GetFileShard(format.FileID(view.File), s.ShardCount))
}

func (s *service) readFileStates(ctx context.Context, caller rpc.Peer, request *wire.FileStates) (*wire.FileStates, error) {
	if err := s.Router.CheckCaller(caller); err != nil {
		return nil, err
	}
	for _, view := range request.Views {
		if err := validateID(view.File); err != nil {
			return nil, err
		}
	}
	if len(request.Views) == 0 {
		return request, nil
	}
	return request, readLocalStates(ctx, s.getFileGroup(request.Views[0]), treeVersion{request.Volume, request.Snapshot}, request.Views)
}

func readLocalStates(ctx context.Context, group *consensus.Group, version treeVersion, files []*wire.InodeView) error {
	readState := func(t treeReader, view *wire.InodeView) {
		view.State = content.GetCompleteState(t.reader, content.FileKey{Volume: t.volume, File: format.FileID(view.File)}, view.Inode.GetMinContents(), version.snapshot != 0)
	}
	err := group.Read(ctx, version.bindReader(func(t treeReader) error {
		readState(t, files[0])
		return nil
	}))
	if err != nil {
		return err
	}
	return readLocalInBatches(group, version, files[1:], readState)
}

// readLocalInBatches calls read for each view. After a linearizable read of group, the local replica
// is at least as new as that read.
func readLocalInBatches(group *consensus.Group, version treeVersion, views []*wire.InodeView, read func(treeReader, *wire.InodeView)) error {
	for batch := range slices.Chunk(views, viewsPerLock) {
		err := group.ReadLocal(version.bindReader(func(t treeReader) error {
			for _, view := range batch {
				read(t, view)
			}
			return nil
		}))
		if err != nil {
			return err
		}
	}
	return nil
}

// checkNotReclaimed tells a file that was reclaimed between the reads of its inode and its state,
// for which the client resends the request, from one whose contents are lost.
func (s *service) checkNotReclaimed(ctx context.Context, version treeVersion, view *wire.InodeView) error {
	if view.Inode.Type != wire.Inode_FILE || view.State != nil {
		return nil
	}
	return s.node.Group(s.getVolumeShard(version.volume)).Read(ctx, version.bindReader(func(t treeReader) error {
		if t.findInode(format.FileID(view.File)) == nil {
			return errcode.New(errcode.Unavailable, "inode %x was reclaimed during the read", view.File)
		}
		return nil
	}))
}
