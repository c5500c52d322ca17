package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/member"
)

const (
	// defaultMinTTL is etcd's minimum TTL in seconds at its default election timeout.
	defaultMinTTL = 2
	// listedLeaseBytes is the memory of one lease in LeaseLeases.
	listedLeaseBytes = 128
	// maxPendingRenewals bounds the unanswered renewals of one stream. Beyond it the stream is not read.
	maxPendingRenewals = 16384
	// Each complete group of unanswered renewals is charged to the connection. If that fails, the stream is not read either.
	renewalGroupSize  = 16
	renewalGroupBytes = renewalGroupSize * 128
)

type leaseService struct {
	pb.UnimplementedLeaseServer
	*backend
}

func (s leaseService) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	if request.TTL > lease.MaxTTL {
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	id := request.ID
	if id == 0 {
		id = 1 + rand.Int64N(math.MaxInt64)
	}
	// As in etcd, a lease outlasts one and a half election timeouts.
	ttl := max(request.TTL, defaultMinTTL, int64(math.Ceil(1.5*s.config.ElectionTimeout.Seconds())))
	result, err := s.propose(ctx, state.NewLeaseGrantCommand(id, ttl))
	if err != nil {
		return nil, err
	}
	return &pb.LeaseGrantResponse{Header: s.newHeader(result.Revision), ID: result.LeaseID, TTL: result.LeaseTTL}, nil
}

func (s leaseService) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	result, err := s.propose(ctx, state.NewLeaseRevokeCommand(request.ID))
	if err != nil {
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: s.newHeader(result.Revision)}, nil
}

// LeaseTimeToLive reads the keys before it asks the leader, whose response then shows that no revocation had deleted them.
func (s leaseService) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	for {
		var owner lease.Lease
		var keys [][]byte
		if request.Keys {
			machine, err := s.waitForMachine(ctx)
			if err != nil {
				return nil, err
			}
			memory := getCallMemory(ctx)
			if err := memory.prepareResponse(machine.Store().MeasureLeaseKeys(request.ID), encodedCopyCount); err != nil {
				return nil, err
			}
			owner, _ = machine.Leases().Get(request.ID)
			keys = machine.Store().GetLeaseKeys(request.ID)
			memory.processor.Release()
		}
		reply, err := s.leases.GetLeaseRemaining(ctx, request.ID)
		if err != nil {
			return nil, err
		}
		response := &pb.LeaseTimeToLiveResponse{Header: s.newCurrentHeader(), ID: request.ID, TTL: -1}
		if reply.TTL <= 0 {
			return response, nil
		}
		// Otherwise the lease was granted or revoked during this call.
		if current, exists := s.reader.Machine().Leases().Get(request.ID); !request.Keys || exists && current == owner {
			response.TTL, response.GrantedTTL, response.Keys = int64(reply.Remaining/time.Second), reply.TTL, keys
			return response, nil
		}
	}
}

func (s leaseService) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	machine, err := s.waitForMachine(ctx)
	if err != nil {
		return nil, err
	}
	cost := mvcc.Cost{MemoryBytes: listedLeaseBytes * int64(machine.Leases().Len())}
	if err := getCallMemory(ctx).prepareResponse(cost, sharedCopyCount); err != nil {
		return nil, err
	}
	response := &pb.LeaseLeasesResponse{Header: s.newCurrentHeader()}
	getCallMemory(ctx).processor.Release()
	leases, err := s.leases.ListLeasesByExpiry(ctx)
	if err != nil {
		return nil, err
	}
	statuses := make([]pb.LeaseStatus, len(leases))
	response.Leases = make([]*pb.LeaseStatus, len(leases))
	for i, id := range leases {
		statuses[i].ID, response.Leases[i] = id, &statuses[i]
	}
	return response, nil
}

// renewal is the leader's response for one lease. ttl is 0 for an unknown lease.
type renewal struct{ id, ttl int64 }

// keepAliveSession pipelines the renewals of a stream, so that one quorum round serves
// many. It passes answers from the consensus loop, which must not block, to the client.
type keepAliveSession struct {
	call   *call
	access streamAccess
	// sent is the storage of responses that SendResponses used last.
	sent []renewal

	mutex     sync.Mutex
	responses []renewal
	// pendingCount is the number of renewals whose response is not sent. hasRoom is signaled when it falls.
	pendingCount int
	hasRoom      sync.Cond
	// deferredIDs are pending renewals that await routeDeferred, which runs while isRouting.
	deferredIDs []int64
	isRouting   bool
	// unconfirmedIDs are pending renewals that await confirmRenewals, which runs while isConfirming.
	unconfirmedIDs []int64
	isConfirming   bool
	// hasEOF means that the client sends no more.
	hasEOF, isFinished bool
}

func newKeepAliveSession(c *call) *keepAliveSession {
	k := &keepAliveSession{call: c, access: streamAccess{authorizer: c.server.authorizer, ctx: c.ctx}}
	k.hasRoom.L = &k.mutex
	return k
}

// HandleRequest fails at the first renewal that is not permitted, as etcd does.
func (k *keepAliveSession) HandleRequest(data []byte) error {
	var request pb.LeaseKeepAliveRequest
	if err := decodeRequest(data, &request); err != nil {
		return err
	}
	if !k.reserveRenewal() {
		return context.Canceled
	}
	return k.renewLease(request.ID)
}

func (k *keepAliveSession) renewLease(id int64) error {
	if decision, _ := k.call.server.member.GetDecision(); !canServeLocally(decision.Mode) {
		k.recordResponse(renewal{id: id}, apierror.ErrRedirect)
		return nil
	}
	stamp := k.call.server.authorizer.getRenewalStamp()
	if stamp == auth.NoStamp && k.call.mayNeedPermission() {
		k.queueConfirmation(id)
		return nil
	}
	return k.renewIfPermitted(id, stamp)
}

// renewIfPermitted takes a stamp from before its call, or auth.NoStamp if the member's auth state is current.
func (k *keepAliveSession) renewIfPermitted(id int64, stamp auth.Stamp) error {
	// Nothing may wait between the check and the renewal.
	if err := k.access.checkRequest(func(c *caller) error { return c.checkLeaseWrite(id) }); err != nil {
		k.recordResponse(renewal{id: id}, err)
		return k.call.GetCause()
	}
	k.call.server.leases.RenewLease(id, stamp, func(response member.LeaseResponse, err error) {
		if errors.Is(err, member.ErrAuthOutdated) {
			k.queueConfirmation(id)
		} else {
			k.recordResponse(renewal{id: id, ttl: response.TTL}, err)
		}
	})
	return nil
}

// reserveRenewal waits until a renewal may be pending, or returns false once the session has finished.
func (k *keepAliveSession) reserveRenewal() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for !k.isFinished && (k.pendingCount == maxPendingRenewals || !k.addPending(1)) {
		k.hasRoom.Wait()
	}
	return !k.isFinished
}

// addPending changes pendingCount by delta, unless the connection's share has no room. The caller holds mutex.
func (k *keepAliveSession) addPending(delta int) (isAdded bool) {
	groupDelta := (k.pendingCount+delta)/renewalGroupSize - k.pendingCount/renewalGroupSize
	if groupDelta != 0 && !k.call.AdjustCharge(groupDelta*renewalGroupBytes) {
		return false
	}
	k.pendingCount += delta
	return true
}

func (k *keepAliveSession) recordResponse(response renewal, err error) {
	if errors.Is(err, apierror.ErrRedirect) && !k.call.isForwarded() {
		k.deferRenewal(response.id)
		return
	}
	if err != nil {
		k.call.Interrupt(err)
		return
	}
	k.mutex.Lock()
	k.responses = append(k.responses, response)
	k.mutex.Unlock()
	k.call.Wake()
}

func (k *keepAliveSession) HandleEOF() {
	k.mutex.Lock()
	k.hasEOF = true
	k.mutex.Unlock()
	k.call.Wake()
}

func (k *keepAliveSession) SendResponses() (bool, error) {
	// The responses that preceded a failure are still sent.
	cause := k.call.GetCause()
	k.mutex.Lock()
	k.sent, k.responses = k.responses, k.sent[:0]
	k.mutex.Unlock()
	err := cmp.Or(cause, k.sendResponses(k.sent))
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.addPending(-len(k.sent))
	if cap(k.sent) > renewalGroupSize {
		k.sent = nil // It is no longer charged.
	}
	k.isFinished = err != nil || k.hasEOF && k.pendingCount == 0
	k.hasRoom.Signal()
	return k.isFinished, err
}

func (k *keepAliveSession) sendResponses(responses []renewal) error {
	response := &pb.LeaseKeepAliveResponse{Header: k.call.server.newCurrentHeader()}
	for _, reply := range responses {
		if conn := k.call.connection; conn != nil && reply.ttl > 0 {
			conn.RecordRenewal(reply.ttl)
			recordLeaseTTL(k.call, reply.ttl)
		}
		response.ID, response.TTL = reply.id, reply.ttl
		if err := k.call.SendMsg(response); err != nil {
			return err
		}
	}
	k.call.Flush()
	return nil
}
