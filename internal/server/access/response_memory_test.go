package access_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

func containsList(message protoreflect.MessageDescriptor) bool {
	for index := range message.Fields().Len() {
		if field := message.Fields().Get(index); field.IsList() || field.Message() != nil && containsList(field.Message()) {
			return true
		}
	}
	return false
}

func TestEveryResponseWithAListHasAnEstimate(t *testing.T) {
	isExempt := map[string]bool{
		// These describe the cluster, so no client controls their size.
		"GetCluster": true, "GetStatus": true, "GetConsensusStatus": true, "GetMetaStats": true, "GetStorageStats": true,
		"SyncMetaCredentials": true, "SyncStorageCredentials": true,
		// A certificate chain is small.
		"CreateInvitation": true, "InvitePerson": true, "RedeemInvitation": true, "RenewMemberCertificate": true,
		// It reports at most 16 fragmented pages, and a combiner's next grant.
		"Commit": true,
		// A grant shares the memory of the file's queue, and a request waits for it for seconds.
		"Submit": true, "AwaitBatch": true,
	}
	for _, method := range listMethods(t, rpc.RoleClient) {
		if containsList(method.responseType.Descriptor()) && !isExempt[method.name] {
			assert.Implements(t, (*rpc.ResponseEstimator)(nil), method.requestType.New().Interface(), method.name)
		}
	}
}
