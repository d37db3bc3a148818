// Package access authorizes the requests of clients, on metadata and storage servers alike. policy.go
// says what each method requires, and a Gate checks that against a cache of the cluster group's facts.
//
// A cache hit takes no lock and allocates nothing. A miss costs one linearizable read.
//
// Invariants:
//   - The cache holds only facts that admit a request, so a new member or volume needs no invalidation.
//   - Every change that can withdraw such a fact is an entry of the access log. The cache is exact as
//     of the newest entry that the gate has applied.
//   - Outside ScopeRescue and ScopeAny, a request is admitted only within LeaseTimeout of the start of a read that reached the end
//     of the log. So a change is in force on a server once that server has refreshed, or else after
//     LeaseTimeout, even if the server is paused or partitioned.
package access

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// LeaseTimeout outlasts an election in the cluster group, which therefore delays no cached request.
	LeaseTimeout    = 5 * time.Second
	refreshInterval = LeaseTimeout / 5
	// maxCachedFacts bounds the cache, which starts afresh when it is full.
	maxCachedFacts = 1 << 19
)

// Source answers a wire.ReadAccessRequest.
type Source func(context.Context, *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error)

// Gate is the rpc.Authorizer of one server. It is safe for concurrent use.
type Gate struct {
	// CollectRevocations, if set before the server serves, returns the administrators that other servers know to be
	// revoked. The gate asks before a forced rejoin.
	CollectRevocations func(context.Context, *wire.ForceRejoinRequest) ([]string, error)

	server    *rpc.Server
	source    Source
	logger    *slog.Logger
	rules     map[string]rule
	startTime time.Time

	// leaseEnd is the time from startTime at which the lease ends, or 0 before the first.
	leaseEnd atomic.Int64
	// externalLeaseEnd is the last leaseEnd that BeginRefresh has obtained.
	externalLeaseEnd atomic.Int64
	version          atomic.Uint64
	renewals         singleflight.Group
	// siteRole is the wire.Site_Role of the newest current answer.
	siteRole atomic.Int32
	// promotionTime is when siteRole became PRIMARY, or the zero time if it has had no other value. It is nil otherwise,
	// and before the first answer. A wire.AccessChange with RepeatsWriteIds counts as a promotion.
	promotionTime atomic.Pointer[time.Time]

	roles                 sync.Map // membership -> wire.Role
	keyEpochs             sync.Map // volume ID -> keyState
	sessionOwners         sync.Map // session ID -> certificate name, empty if it has ended
	revokedAdministrators sync.Map // of certificate names
	// roleChangeEpochs maps a membership to the key epoch that its last change started. No principal stands for any.
	roleChangeEpochs sync.Map
	// revocationCount counts the applied revocations of administrators.
	revocationCount atomic.Uint64

	// mutex serializes the changes to the fields above, except for new revocations.
	mutex     failstop.Mutex
	factCount int

	// writeRevocations is nil until LoadRevocations, and runs under saveLock.
	writeRevocations     func(content []byte) error
	saveLock             *semaphore.Weighted
	savedRevocationCount atomic.Uint64
}

// membership is the key of a device's role. Volume 0 stands for any role in any volume.
type membership struct {
	principal string
	volume    uint64
}

// keyState has the KeyEpoch and IsKeyRenewable of a wire.ReadAccessResponse.
type keyState struct {
	lowestEpoch uint32
	isRenewable bool
}

// NewGate returns a Gate and installs it in server. The caller runs Run for as long as it serves.
func NewGate(server *rpc.Server, source Source, logger *slog.Logger) *Gate {
	g := &Gate{server: server, source: source, logger: logger, rules: map[string]rule{}, startTime: time.Now(), saveLock: semaphore.NewWeighted(1)}
	for _, r := range listRules() {
		g.rules[r.methodName] = r
	}
	server.SetAuthorizer(g)
	return g
}

// Run renews the lease until ctx ends.
func (g *Gate) Run(ctx context.Context) {
	var saver sync.WaitGroup
	defer saver.Wait()
	saver.Go(func() { g.keepRevocationsSaved(ctx) })
	for range periodic.ImmediateTicks(ctx, refreshInterval) {
		if time.Duration(g.externalLeaseEnd.Load())-time.Since(g.startTime) > LeaseTimeout-3*refreshInterval/2 {
			continue
		}
		if _, err := g.readFacts(ctx, &wire.ReadAccessRequest{}); err != nil {
			g.logger.Debug("access log refresh failed", "error", err)
		}
	}
}

// BeginRefresh lets a caller renew the lease within a request of its own, which spares Run one. The caller passes the
// Source's answer to query to finish.
func (g *Gate) BeginRefresh() (query *wire.ReadAccessRequest, finish func(*wire.ReadAccessResponse)) {
	query = &wire.ReadAccessRequest{AfterVersion: g.version.Load()}
	leaseEnd := time.Since(g.startTime) + LeaseTimeout
	return query, func(answer *wire.ReadAccessResponse) {
		if g.recordAnswer(query, answer, leaseEnd) {
			g.externalLeaseEnd.Store(int64(leaseEnd))
		}
	}
}

// HandleRefresh returns once the gate enforces every change that was committed before the call.
func (g *Gate) HandleRefresh(ctx context.Context, _ rpc.Peer, _ *wire.Empty) (*wire.Empty, error) {
	_, err := g.readFacts(ctx, &wire.ReadAccessRequest{})
	return &wire.Empty{}, cmp.Or(err, g.saveRevocations(ctx))
}

// CheckRequest implements rpc.Authorizer.
func (g *Gate) CheckRequest(caller rpc.Peer, methodName string, request rpc.Message) (func(context.Context) error, error) {
	r, ok := g.rules[methodName]
	if !ok {
		return nil, errcode.New(errcode.PermissionDenied, "method %s has no access rule", methodName)
	}
	requirement := r.getRequirement(request)
	if proven, ok := request.(provenRequest); ok && requirement.Scope == ScopeVolume && !requirement.AllowsOperator && !caller.IsMember {
		return g.deferDeviceCheck(caller, requirement, proven.GetDeviceProof()), nil
	}
	isDecided, err := g.checkRequirement(caller, requirement, nil)
	if !isDecided {
		return g.deferDecision(caller, requirement), nil
	}
	if _, ok := request.(*wire.ResumeRequest); ok { // The disk may be old here too.
		request = &wire.ForceRejoinRequest{}
	}
	if rejoin, ok := request.(*wire.ForceRejoinRequest); ok && err == nil && g.CollectRevocations != nil {
		return g.deferRejoinCheck(caller.Name, rejoin), nil
	}
	return nil, err
}

func (g *Gate) deferRejoinCheck(callerName string, request *wire.ForceRejoinRequest) func(context.Context) error {
	return func(ctx context.Context) error {
		names, err := g.CollectRevocations(ctx, request)
		if err != nil {
			return err
		}
		// A refusal adopts nothing, so that the operator can still leave out a server whose list is false.
		if slices.Contains(names, callerName) {
			return newRevokedError(callerName)
		}
		g.addRevocations(names)
		return g.saveRevocations(ctx)
	}
}

func newRevokedError(name string) error {
	return errcode.New(errcode.PermissionDenied, "the certificate of administrator %q is revoked", name)
}

// deferDecision is a function of its own, so that the closure's variables are allocated only on a miss.
func (g *Gate) deferDecision(caller rpc.Peer, requirement Requirement) func(context.Context) error {
	return func(ctx context.Context) error { return g.Authorize(ctx, caller, requirement) }
}

func (g *Gate) deferDeviceCheck(caller rpc.Peer, requirement Requirement, proof []byte) func(context.Context) error {
	return func(ctx context.Context) error {
		deviceKey, proofErr := chain.VerifyDeviceProof(requirement.Volume, proof)
		if err := cmp.Or(g.Authorize(ctx, caller, requirement), proofErr); err != nil {
			return err
		}
		return g.Authorize(ctx, rpc.NewMemberPeer(deviceKey), RequireRole(requirement.Role, requirement.Volume))
	}
}

// Authorize returns nil if the client meets requirement. It blocks only on a cache miss.
func (g *Gate) Authorize(ctx context.Context, caller rpc.Peer, requirement Requirement) error {
	if isDecided, err := g.checkRequirement(caller, requirement, nil); isDecided {
		return err
	}
	if g.hasLeaseEnded() {
		// Every request misses the cache now. One read for each would overload the source for good.
		if err := g.renewLease(ctx); err != nil {
			return err
		}
		if isDecided, err := g.checkRequirement(caller, requirement, nil); isDecided {
			return err
		}
	}
	query := &wire.ReadAccessRequest{Volume: requirement.Volume, Session: requirement.Session}
	query.Principal, _ = requirement.getPrincipalRole(caller)
	answer, err := g.readFacts(ctx, query)
	if err != nil {
		return err
	}
	_, err = g.checkRequirement(caller, requirement, answer)
	return err
}

func (g *Gate) hasLeaseEnded() bool {
	return time.Since(g.startTime) >= time.Duration(g.leaseEnd.Load())
}

// renewLease shares one read among concurrent callers.
func (g *Gate) renewLease(ctx context.Context) error {
	result := <-g.renewals.DoChan("", func() (any, error) { return g.readFacts(ctx, &wire.ReadAccessRequest{}) })
	return result.Err
}

// checkRequirement decides from answer or, if that is nil, from the cache if it can.
func (g *Gate) checkRequirement(caller rpc.Peer, r Requirement, answer *wire.ReadAccessResponse) (isDecided bool, err error) {
	switch {
	case r.Scope == ScopeNone || caller.IsMember && r.Scope <= ScopeCluster:
		return true, errcode.New(errcode.PermissionDenied, "the request is for administrators of the cluster only")
	case !caller.IsMember && containsKey(&g.revokedAdministrators, caller.Name):
		return true, newRevokedError(caller.Name)
	case r.Scope == ScopeRescue:
		return true, nil
	case r.FollowsVolumeCheck && !caller.IsMember:
		r.Volume, r.AllowsDeletedVolume = 0, true
	}
	if role := wire.Site_Role(g.siteRole.Load()); role != wire.Site_PRIMARY {
		if answer == nil && g.hasLeaseEnded() && r.Scope != ScopeAny {
			return false, nil
		}
		if r.IsPut && role == wire.Site_STANDBY && !caller.IsMember { // The mirror puts blocks of any key epoch.
			r = Requirement{Scope: ScopeCluster, Session: r.Session, AllowsEndedSession: true, AllowsDeletedVolume: true}
		}
		if err := checkSiteRole(role, caller, r); err != nil {
			return true, err
		}
	}
	if answer == nil {
		var cached wire.ReadAccessResponse
		var owner string
		if cached.SessionOwner = &owner; !g.loadCached(caller, r, &cached) {
			return false, nil
		}
		return true, decideRequest(caller, r, &cached)
	}
	return true, decideRequest(caller, r, answer)
}

func containsKey(set *sync.Map, key string) bool {
	_, ok := set.Load(key)
	return ok
}

func loadFact[Key comparable, Value any](facts *sync.Map, key Key, value *Value) bool {
	found, ok := facts.Load(key)
	if ok {
		*value = found.(Value)
	}
	return ok
}

// loadCached fills in the facts that decideRequest needs, and reports whether the cache has them all.
func (g *Gate) loadCached(caller rpc.Peer, r Requirement, facts *wire.ReadAccessResponse) bool {
	principal, role := r.getPrincipalRole(caller)
	needsRole := principal != ""
	if g.leaseEnd.Load() == 0 || r.Scope != ScopeAny && g.hasLeaseEnded() {
		return false
	}
	// Only a volume that is not deleted has a cached role or key epoch.
	needsVolume := r.HasCiphertext || r.NewestKeyEpoch > 1 || !needsRole && r.Volume != 0
	var key keyState
	// A group can raise a role without an entry of the access log.
	if needsRole && (!loadFact(&g.roles, membership{principal, r.Volume}, &facts.Role) || facts.Role < role) || needsVolume && !loadFact(&g.keyEpochs, r.Volume, &key) {
		return false
	}
	facts.Enrolled, facts.AssignedRole, facts.KeyEpoch, facts.IsKeyRenewable = true, facts.Role, key.lowestEpoch, key.isRenewable
	// A confirmation of the members can make a key renewable without an entry either.
	return (facts.KeyEpoch == 0 || r.NewestKeyEpoch <= facts.KeyEpoch) && (!r.AllowsExposedKey || !hasStaleKey(r, facts)) &&
		(r.Session == 0 || loadFact(&g.sessionOwners, r.Session, facts.SessionOwner))
}

func hasStaleKey(r Requirement, facts *wire.ReadAccessResponse) bool {
	if r.AllowsExposedKey && facts.IsKeyRenewable && facts.Role == wire.Role_READER {
		return r.HasCiphertext && r.KeyEpoch < facts.KeyEpoch-1
	}
	return r.HasCiphertext && r.KeyEpoch < facts.KeyEpoch
}

func decideRequest(caller rpc.Peer, r Requirement, facts *wire.ReadAccessResponse) error {
	role := max(facts.Role, facts.RoleInDeletedVolume)
	principal, expectedRole := r.getPrincipalRole(caller)
	switch {
	case caller.IsMember && r.Scope == ScopeEnrolled && !facts.Enrolled:
		return errcode.New(errcode.PermissionDenied, "this device is a member of no volume: it is not approved yet, or it was revoked or disabled")
	case caller.IsMember && r.Scope == ScopeVolume && (r.Volume == 0 || role < max(r.Role, wire.Role_READER)):
		return NewRoleError(fmt.Sprintf("%016x", r.Volume), role, r.Role)
	case facts.VolumeDeleted && !r.AllowsDeletedVolume:
		return errcode.New(errcode.PermissionDenied, "volume %016x was deleted", r.Volume)
	case !caller.IsMember && principal != "" && facts.AssignedRole < expectedRole:
		return NewRoleError(fmt.Sprintf("%016x", r.Volume), facts.AssignedRole, expectedRole)
	case facts.HasLostNames && r.UsesNames:
		return errcode.New(errcode.DataMissing, "volume %016x: %s", r.Volume, wire.LostNamesMessage)
	case r.Session != 0 && (facts.SessionOwner == nil || *facts.SessionOwner != "" && *facts.SessionOwner != caller.Name):
		return errcode.New(errcode.PermissionDenied, "session %d does not belong to client %q", r.Session, caller.Name)
	case r.Session != 0 && *facts.SessionOwner == "" && !r.AllowsEndedSession:
		return errcode.New(errcode.SessionExpired, "session %d is over", r.Session)
	case hasStaleKey(r, facts):
		return errcode.New(errcode.StaleKeyEpoch, "request has key epoch %d, expected at least %d", r.KeyEpoch, facts.KeyEpoch)
	}
	return nil
}

// NewRoleError returns the refusal of a device that has the role actual in volume.
func NewRoleError(volume string, actual, expected wire.Role) error {
	if actual == wire.Role_NONE {
		return errcode.New(errcode.PermissionDenied, "this device is not a member of volume %s: it is not approved yet, it was revoked, or the volume does not exist", volume)
	}
	return errcode.New(errcode.PermissionDenied, "this device has role %s in volume %s, expected %s", chain.FormatRole(actual), volume, chain.FormatRole(expected))
}

// readFacts asks the source until an answer reaches the end of the log.
func (g *Gate) readFacts(ctx context.Context, query *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, LeaseTimeout)
	defer cancel()
	for {
		query.AfterVersion = g.version.Load()
		leaseEnd := time.Since(g.startTime) + LeaseTimeout
		answer, err := g.source(ctx, query)
		if err != nil {
			return nil, errcode.New(errcode.Unavailable, "read access rights: %v", err)
		}
		if g.recordAnswer(query, answer, leaseEnd) {
			return answer, nil
		}
	}
}

// recordAnswer applies an answer, and reports whether it is current as far as the gate knows.
func (g *Gate) recordAnswer(query *wire.ReadAccessRequest, answer *wire.ReadAccessResponse, leaseEnd time.Duration) (isCurrent bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if answer.Version < query.AfterVersion {
		// The log has lost entries, as after a majority has returned on old disks.
		g.clearFacts()
		g.roleChangeEpochs.Clear()
		g.version.Store(0)
		return false
	}
	for _, change := range answer.Changes {
		if version := g.version.Load(); query.AfterVersion <= version && version < change.Version {
			g.applyChange(change)
			g.version.Store(change.Version)
		}
	}
	if answer.Version != g.version.Load() {
		return false
	}
	g.recordSiteRole(answer.SiteRole)
	if answer.Enrolled {
		g.storeFact(&g.roles, membership{query.Principal, 0}, wire.Role_NONE)
	}
	if answer.Role != wire.Role_NONE && !answer.HasLostNames {
		g.storeFact(&g.roles, membership{query.Principal, query.Volume}, answer.Role)
	}
	if query.Volume != 0 && !answer.VolumeDeleted && !answer.HasLostNames {
		g.storeFact(&g.keyEpochs, query.Volume, keyState{answer.KeyEpoch, answer.IsKeyRenewable})
	}
	if answer.SessionOwner != nil {
		g.storeFact(&g.sessionOwners, query.Session, *answer.SessionOwner)
	}
	for session, owner := range answer.NearbySessionOwners {
		g.storeFact(&g.sessionOwners, session, owner)
	}
	g.leaseEnd.Store(max(g.leaseEnd.Load(), int64(leaseEnd)))
	return true
}

func (g *Gate) storeFact(facts *sync.Map, key, value any) {
	if g.factCount >= maxCachedFacts {
		g.clearFacts()
	}
	if _, existed := facts.Swap(key, value); !existed {
		g.factCount++
	}
}

func (g *Gate) clearFacts() {
	g.roles.Clear()
	g.keyEpochs.Clear()
	g.sessionOwners.Clear()
	g.factCount = 0
}

func (g *Gate) applyChange(change *wire.AccessChange) {
	if change.Deleted || change.Recovery {
		g.clearFacts() // The entry does not list the members, of which there can be many.
	}
	if now := time.Now(); change.RepeatsWriteIds && g.promotionTime.Load() != nil {
		g.promotionTime.Store(&now)
	}
	g.recordRoleChange(change)
	g.keyEpochs.Delete(change.Volume)
	isAffected := map[rpc.Peer]bool{}
	for _, principal := range change.Principals {
		if change.Volume == 0 {
			g.addRevocations([]string{principal})
		}
		g.roles.Delete(membership{principal, change.Volume})
		g.roles.Delete(membership{principal, 0})
		isAffected[rpc.Peer{Role: rpc.RoleClient, Name: principal, IsMember: change.Volume != 0}] = true
	}
	for _, principal := range change.Devices {
		isAffected[rpc.Peer{Role: rpc.RoleClient, Name: principal, IsMember: true}] = true
	}
	if len(change.Devices) > 0 {
		for key := range g.roles.Range {
			if isAffected[rpc.Peer{Role: rpc.RoleClient, Name: key.(membership).principal, IsMember: true}] {
				g.roles.Delete(key)
			}
		}
	}
	// Before the first lease no request has been admitted, and the entries can be years old.
	if len(isAffected) > 0 && g.leaseEnd.Load() != 0 {
		g.server.CloseConnections(func(peer rpc.Peer) bool { return isAffected[peer] })
	}
}
