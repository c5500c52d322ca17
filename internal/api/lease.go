package api

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv/internal/grpcserver"
	"steadykv/internal/lease"
	"steadykv/internal/member"
	"steadykv/internal/state"
	"steadykv/internal/wait"
)

const (
	// defaultMinTTL is etcd's minimum TTL in seconds at its default election timeout.
	defaultMinTTL = 2
	// maxPendingRenewals bounds the unanswered renewals of one stream. Beyond it the stream is not read.
	maxPendingRenewals = 16384
)

type leaseService struct {
	pb.UnimplementedLeaseServer
	*Server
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
	return &pb.LeaseGrantResponse{Header: s.newHeader(result.Revision), ID: id, TTL: ttl}, nil
}

func (s leaseService) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	result, err := s.propose(ctx, state.NewLeaseRevokeCommand(request.ID))
	if err != nil {
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: s.newHeader(result.Revision)}, nil
}

func (s leaseService) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	answer, err := s.member.GetLeaseRemaining(ctx, request.ID)
	if err != nil {
		return nil, err
	}
	response := &pb.LeaseTimeToLiveResponse{Header: s.newCurrentHeader(), ID: request.ID, TTL: -1}
	if answer.TTL > 0 {
		response.TTL, response.GrantedTTL = int64(answer.Remaining/time.Second), answer.TTL
		if request.Keys {
			response.Keys = s.member.Machine().Store().GetLeaseKeys(request.ID)
		}
	}
	return response, nil
}

func (s leaseService) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	if err := s.member.WaitLinearizable(ctx); err != nil {
		return nil, err
	}
	response := &pb.LeaseLeasesResponse{Header: s.newCurrentHeader()}
	for _, granted := range s.member.Machine().Leases().List() {
		response.Leases = append(response.Leases, &pb.LeaseStatus{ID: granted.ID})
	}
	return response, nil
}

// renewal is the leader's answer for one lease. ttl is 0 for an unknown lease.
type renewal struct{ id, ttl int64 }

// keepAliveStream passes answers from the consensus loop, which must not block, to a stream's handler.
type keepAliveStream struct {
	// pending has one element for each unanswered renewal, and one for a Recv in progress.
	pending chan struct{}
	changed chan struct{}

	mutex   sync.Mutex
	answers []renewal
	// err is the first failure of a renewal or of the stream. isClosed means that the client sends no more.
	err      error
	isClosed bool
}

func (k *keepAliveStream) record(answer renewal, err error) {
	k.mutex.Lock()
	switch {
	case err == nil:
		k.answers = append(k.answers, answer)
	case errors.Is(err, io.EOF):
		k.isClosed = true
	case k.err == nil:
		k.err = err
	}
	k.mutex.Unlock()
	wait.Notify(k.changed)
}

// LeaseKeepAlive pipelines the renewals of a stream, so that one quorum round serves many.
func (s leaseService) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	ctx := stream.Context()
	k := &keepAliveStream{pending: make(chan struct{}, maxPendingRenewals), changed: make(chan struct{}, 1)}
	go func() { k.record(renewal{}, s.receiveRenewals(stream, k)) }()
	var answers []renewal
	flush := grpcserver.DeferWrites(ctx)
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-k.changed:
		}
		k.mutex.Lock()
		answers, k.answers = k.answers, answers[:0]
		err, isClosed := k.err, k.isClosed
		k.mutex.Unlock()
		header := s.newCurrentHeader()
		for _, answer := range answers {
			if err := stream.Send(&pb.LeaseKeepAliveResponse{Header: header, ID: answer.id, TTL: answer.ttl}); err != nil {
				return err
			}
			<-k.pending
		}
		flush()
		if err != nil || isClosed && len(k.pending) == 0 {
			return err
		}
	}
}

func (s leaseService) receiveRenewals(stream pb.Lease_LeaseKeepAliveServer, k *keepAliveStream) error {
	for {
		// Recv checks the permission, so nothing may wait between it and the renewal.
		select {
		case k.pending <- struct{}{}:
		case <-stream.Context().Done():
			return context.Cause(stream.Context())
		}
		request, err := stream.Recv()
		if err != nil {
			<-k.pending
			return err
		}
		s.member.RenewLease(request.ID, func(answer member.LeaseAnswer, err error) {
			k.record(renewal{id: request.ID, ttl: answer.TTL}, err)
		})
	}
}
