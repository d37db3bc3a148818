package smb

import (
	"cmp"
	"math"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// modeOptions are the options of an open that FileModeInformation has.
const modeOptions = 0x103E

func (r *request) handleCreate(body message.CreateRequest) (response []byte, err error) {
	defer func() { r.createErr = err }()
	opening, contexts, err := r.parseCreate(body)
	if err := cmp.Or(err, r.checkOpenCount()); err != nil {
		return nil, err
	}
	if err := r.waitForEndingTrees(); err != nil {
		return nil, err
	}
	result, err := r.Share.Open(r.ctx, opening)
	if err != nil {
		return nil, err
	}
	o := &open{Handle: result.Handle}
	if o.mode.Store(body.CreateOptions & modeOptions); !r.addOpen(o) {
		return nil, cmp.Or(o.Close(r.lifetime), error(ntstatus.NetworkNameDeleted))
	}
	answers := message.List{Alignment: 8, MaxSize: math.MaxInt}
	if _, isRequested := contexts[message.ContextMaximalAccess]; isRequested {
		answers.Append(message.EncodeCreateContext(message.ContextMaximalAccess, ntstatus.Success, result.MaximalAccess))
	}
	if _, isRequested := contexts[message.ContextOnDiskID]; isRequested {
		answers.Append(message.EncodeCreateContext(message.ContextOnDiskID, [4]uint64{result.Info.ID, uint64(r.getSerialNumber())}))
	}
	fixed := message.CreateResponse{StructureSize: 89, CreateAction: uint32(result.Action), FileSummary: summarizeInfo(result.Info), FileID: r.fileID}
	if len(answers.Bytes) > 0 {
		fixed.CreateContextsOffset, fixed.CreateContextsLength = uint32(message.EndOf[message.CreateResponse]()), uint32(len(answers.Bytes))
	}
	return message.Encode(fixed, ensureNotEmpty(answers.Bytes)), nil
}

// parseCreate ignores the contexts that only ask for a feature, as the specification requires, and a security
// descriptor, as a file system without FILE_PERSISTENT_ACLS does.
func (r *request) parseCreate(body message.CreateRequest) (opening winfs.OpenRequest, contexts map[string][]byte, err error) {
	opening = winfs.OpenRequest{
		Access: winfs.Access(body.DesiredAccess), ShareMode: winfs.ShareMode(body.ShareAccess), Options: winfs.Options(body.CreateOptions),
		Disposition: winfs.Disposition(body.CreateDisposition), Attributes: winfs.Attributes(body.FileAttributes),
	}
	list, listErr := message.Slice(r.Bytes, body.CreateContextsOffset, body.CreateContextsLength)
	contexts, contextErr := message.ParseCreateContexts(list)
	opening.Path, err = message.SliceText(r.Bytes, body.NameOffset, body.NameLength)
	switch err = cmp.Or(err, listErr, contextErr); {
	case err != nil:
	case body.ImpersonationLevel > message.MaxImpersonationLevel:
		err = ntstatus.BadImpersonationLevel
	case r.tree.isPipeShare:
		err = ntstatus.ObjectNameNotFound
	case len(contexts[message.ContextExtendedAttributes]) > 0:
		err = ntstatus.EAsNotSupported
	case contexts[message.ContextTimewarp] != nil:
		var instant message.FileTime
		instant, err = message.Decode[message.FileTime](contexts[message.ContextTimewarp])
		opening.SnapshotTime = instant.ToTime()
	}
	return opening, contexts, err
}

func (r *request) handleClose(body message.HandleRequest) ([]byte, error) {
	o, err := r.findOpen(body.FileID)
	if err != nil {
		return nil, err
	}
	r.removeOpen()
	response := message.CloseResponse{StructureSize: 60}
	if body.Flags&message.CloseFlagQueryAttributes != 0 {
		if info, err := o.Stat(r.ctx); err == nil {
			response.Flags, response.FileSummary = message.CloseFlagQueryAttributes, summarizeInfo(info)
		}
	}
	if err := o.Close(r.lifetime); err != nil {
		return nil, err
	}
	return message.Encode(response), nil
}
