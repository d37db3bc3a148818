package namespace

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// checkSpace refuses a valid change that adds data while the shard's disks are below their reserve, which is kept
// for removals. A copy of a change that has applied passes, and gets its recorded outcome.
func (s *service) checkSpace(ctx context.Context, request *wire.ChangeNamespaceRequest) error {
	group := s.node.Group(s.getVolumeShard(request.Volume))
	refusal := group.CheckSpace()
	if refusal == nil {
		return nil
	}
	return group.Read(ctx, func(reader kv.Reader) error {
		state, _ := session.GetOutcome(reader, request.Operation)
		if state == session.Pending && (treeReader{reader, format.VolumeID(request.Volume)}).addsData(request) {
			return refusal
		}
		return nil
	})
}

func (t treeReader) addsData(request *wire.ChangeNamespaceRequest) bool {
	if set := request.GetSetAttributes(); set.GetExtended() {
		return len(set.Value.GetSealed()) > len(t.findExtendedAttributes(format.FileID(set.File)).GetSealed())
	}
	return request.GetCreate() != nil || request.GetLink() != nil
}
