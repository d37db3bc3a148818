package access_test

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// A call that fails with Unavailable promises that nothing has changed. Only the declaration of a method as a mutation
// makes metaclient.Call keep that promise, so every other method needs a reason.
func TestEveryChangingMethodIsDeclaredAsMutation(t *testing.T) {
	readName := regexp.MustCompile(`^(Get|List|Read|Find|Export|Resolve)[A-Z]|^(Get|Lookup|SkipHole|AwaitBatch|BeginMutation)$`)
	exemptNames := slices.Concat(
		// The client settles these by their operation ID or version.
		[]string{"Commit", "Submit", "Abort", "ChangeNamespace", "UpdateLocks"},
		// Their effect ends with the session.
		[]string{"OpenSession", "RenewSession", "CloseSession", "Pin", "Unpin", "UpdateLease", "UpdateHolds", "ReserveInode", "ReserveQuota", "AcquireReadLeases", "RenewReadLeases"},
		// Their effect is invisible until a later mutation or operation.
		[]string{"Put", "StageGrants", "ClearRestore", "RestoreEntries", "RestoreWindow", "ImportRecords", "ImportWindow"},
		// They change nothing that a client reads.
		[]string{"ReportDamage", "RecordBackup", "RenewMemberCertificate"},
		// The mirror declares the commands that change the role of a site.
		[]string{"ChangeSite"},
		// Their commands call each server directly, and record the effect themselves.
		[]string{"ForceRejoin", "Resume", "SyncMetaCredentials", "SyncStorageCredentials"},
	)
	for _, method := range listMethods(t, rpc.RoleClient) {
		isExempt := readName.MatchString(method.name) || slices.Contains(exemptNames, method.name)
		assert.NotEqual(t, isExempt, method.isMutation || method.isIdempotentMutation, "%s needs either AsMutation, AsIdempotentMutation or an exemption", method.name)
	}
}
