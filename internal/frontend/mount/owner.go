package mount

import (
	"math"
	"strconv"
	"strings"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Owner is a user and a group.
type Owner struct{ UID, GID uint32 }

// ParseOwner parses "UID:GID".
func ParseOwner(text string) (*Owner, error) {
	userText, groupText, _ := strings.Cut(text, ":")
	uid, userErr := strconv.ParseUint(userText, 10, 32)
	gid, groupErr := strconv.ParseUint(groupText, 10, 32)
	if userErr != nil || groupErr != nil || max(uid, gid) == math.MaxUint32 {
		return nil, errcode.New(errcode.InvalidArgument, "owner is %q, expected a numeric UID:GID such as 1000:1000", text)
	}
	return &Owner{uint32(uid), uint32(gid)}, nil
}

// applyTo returns info with o as its owner, or unchanged if o is nil.
func (o *Owner) applyTo(info namespace.Info) namespace.Info {
	if o != nil {
		info.UID, info.GID = o.UID, o.GID
	}
	return info
}
