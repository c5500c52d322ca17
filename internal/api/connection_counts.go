package api

import (
	"context"
	"errors"
	"net/url"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/rpc/frontend"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

const (
	// fetchInterval is the period at which a member fetches the changes of each peer's frontend.ConnectionCounts and tokens.
	fetchInterval = 500 * time.Millisecond
	// fetchRetryDelay follows a failure.
	fetchRetryDelay = 2 * time.Second
)

// fetchAllConnectionCounts keeps the counts of the serving peers' clients current until ctx ends.
func (s *Server) fetchAllConnectionCounts(ctx context.Context) {
	connectionCounts := s.frontend.GetConnectionCounts()
	callPeer, err := s.member.StartPeerService(ctx, transport.ServiceConnectionCounts, s.respondToCountsRequest)
	if err != nil {
		return
	}
	s.callCountsPeer.Store(&callPeer)
	retainMembers := func() bool {
		ids, _ := s.listMemberEndpoints()
		connectionCounts.RetainPeers(ids)
		return true
	}
	s.pollPeers(ctx, s.member.ListServingPeers, nil, retainMembers, func(id uint64) error { return s.fetchConnectionCounts(ctx, id) })
}

func (s *Server) fetchConnectionCounts(ctx context.Context, id uint64) error {
	return s.frontend.GetConnectionCounts().UpdatePeer(id, func(request []byte) ([]byte, error) { return s.sendCountsRequest(ctx, id, request) })
}

func (s *Server) sendCountsRequest(ctx context.Context, id uint64, request []byte) ([]byte, error) {
	callPeer := s.callCountsPeer.Load()
	if callPeer == nil {
		return nil, errors.New("the exchange of connection counts has not started")
	}
	return (*callPeer)(ctx, id, request)
}

// pollPeers calls fetch for each of listPeers in each round that beginRound accepts, until ctx ends.
// A slow peer delays only its own. A value from roundRequests, which may be nil, starts a round early.
func (s *Server) pollPeers(ctx context.Context, listPeers func() []uint64, roundRequests <-chan struct{}, beginRound func() bool, fetch func(id uint64) error) {
	isFetching, finished := make(map[uint64]bool), make(chan uint64)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ticker := time.NewTicker(fetchInterval)
	defer ticker.Stop()
	fetchFromPeer := func(id uint64) {
		if fetch(id) != nil {
			_ = wait.Sleep(ctx, fetchRetryDelay)
		}
		select {
		case finished <- id:
		case <-ctx.Done():
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case id := <-finished:
			delete(isFetching, id)
			continue
		case <-ticker.C:
		case <-roundRequests:
		}
		if !beginRound() {
			continue
		}
		for _, id := range listPeers() {
			if !isFetching[id] {
				isFetching[id] = true
				fetches.Go(func() { fetchFromPeer(id) })
			}
		}
	}
}

// listMemberEndpoints returns the IDs of all members, and the host:port of all their client URLs.
func (s *Server) listMemberEndpoints() (ids []uint64, endpoints []string) {
	configuration := s.reader.GetConfiguration()
	if configuration == nil {
		return nil, nil
	}
	for _, known := range convertMembers(configuration) {
		ids = append(ids, known.ID)
		for _, text := range known.ClientURLs {
			if parsed, err := url.Parse(text); err == nil {
				endpoints = append(endpoints, parsed.Host)
			}
		}
	}
	return ids, endpoints
}

func (s *Server) listEndpoints() []string {
	_, endpoints := s.listMemberEndpoints()
	return endpoints
}

// describeClient tells the frontend what the call shows about its client.
func (c *call) describeClient() {
	if c.method.stream.ClientStreams {
		c.connection.RecordStream()
	}
	if !c.connection.NeedsClientKind() {
		return
	}
	if grpcserver.GetMetadata(c.ctx).Get(requestid.ProxyKey) != "" {
		c.connection.RecordProxyCall()
	}
	switch {
	case serving.IsClientV3(c.ctx) && c.method.routing != routeToThisMember:
		c.connection.SetClientKind(frontend.ClientRetrying)
	default:
		c.connection.SetClientKind(frontend.ClientOther)
	}
}
