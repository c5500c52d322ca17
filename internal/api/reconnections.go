package api

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
)

// After a member's restart its clients are in gRPC's reconnection backoff. Until they return, the stop of their
// other member would leave them without a connection. So that stop waits for them, and where it could
// not wait long enough, the restarted member's readiness does. See journal/rolling-restart.md.
const (
	// maxStopDelay, the handoff and the drain fit into the 30 s after which Kubernetes kills a container by default.
	maxStopDelay = 15 * time.Second
	// maxCoveredBackoff is the part of maxStopDelay that remains after the handshakes.
	maxCoveredBackoff = 10 * time.Second
	// maxReadinessDelay is below systemd's default start timeout of 90 s.
	maxReadinessDelay = 75 * time.Second
	// reconnectionPollInterval is the period of both waits.
	reconnectionPollInterval = 100 * time.Millisecond
	// minFleetConnections justifies a delay that the connection counts cannot show to be necessary.
	minFleetConnections = 64
	// A peer of release 0.5.0 neither delays its stop nor reports reconnections. If it has a fleet,
	// readiness waits until this member's connections have not grown for arrivalGap, or for maxStopDelay.
	// A member that is not heard counts as such a peer for the first arrivalGap, and then as stopped.
	arrivalGap = 2 * time.Second
)

// reconnectionRequest takes the place of the version in a request of transport.ServiceConnectionCounts. Integers are little-endian.
//
//	request:  0x80 member_id:u64
//	response: stranded_count:u32    (of the clients whose return to that member a stop could not await)
const reconnectionRequest = 0x80

// DelayStop precedes Drain. It fails the readiness probe, and serves normally for up to maxStopDelay, while clients of this
// member have yet to reconnect to a restarted peer, or a balancer would send a fleet's new connections to the closed listener.
func (s *Server) DelayStop() {
	s.routes.beginStop()
	ctx, cancel := context.WithTimeout(context.Background(), maxStopDelay)
	defer cancel()
	startTime, balancerDelay, pendingCount := time.Now(), s.frontend.GetBalancerDelay(minFleetConnections), s.countPendingReconnections(ctx)
	mustWait := func() bool {
		return s.member.Err() == nil && (pendingCount > 0 || time.Since(startTime) < balancerDelay && len(s.member.ListServingPeers()) > 0)
	}
	if !mustWait() {
		return
	}
	s.logger.Info("delaying the stop until clients can reach another member", "pending_connections", pendingCount, "balancer_delay", balancerDelay.String())
	for mustWait() && wait.Sleep(ctx, reconnectionPollInterval) == nil {
		pendingCount = s.countPendingReconnections(ctx)
	}
	s.refreshCountsOnPeers(ctx)
	s.stopDelay = time.Since(startTime)
	s.logger.Info("continuing the stop", "delay", s.stopDelay.String(), "pending_connections", pendingCount)
}

// refreshCountsOnPeers makes the peers fetch this member's counts. Their periodic fetch ended with
// its serving, and they take the time since their last fetch for the duration of the outage.
func (s *Server) refreshCountsOnPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reconnectionPollInterval)
	defer cancel()
	request := encodeReconnectionRequest(s.admin.Status().ID)
	visitMembers(ctx, s.member.ListServingPeers(), func(ctx context.Context, id uint64) bool {
		_, _ = s.sendCountsRequest(ctx, id, request) // A failure only lengthens that peer's next delay.
		return false
	})
}

func encodeReconnectionRequest(id uint64) []byte {
	return binary.LittleEndian.AppendUint64([]byte{reconnectionRequest}, id)
}

// countPendingReconnections fetches the counts first, because a peer may have restarted since the periodic fetch.
func (s *Server) countPendingReconnections(ctx context.Context) (pendingCount int) {
	if s.frontend.CountConnections() == 0 {
		return 0
	}
	ids := slices.DeleteFunc(s.member.ListReachablePeers(), func(id uint64) bool { return !s.frontend.GetConnectionCounts().HasPeer(id) })
	visitMembers(ctx, ids, func(ctx context.Context, id uint64) bool {
		_ = s.fetchConnectionCounts(ctx, id) // The previous counts remain.
		return false
	})
	for _, id := range ids {
		pendingCount += s.frontend.CountReconnections(id).PendingCount
	}
	return pendingCount
}

func (s *Server) respondToCountsRequest(request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	if reader.Byte() != reconnectionRequest {
		return s.frontend.GetConnectionCounts().RespondToRequest(request)
	}
	id := reader.Uint64()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	strandedCount := 0
	if s.frontend.GetConnectionCounts().HasPeer(id) {
		ctx, cancel := context.WithTimeout(context.Background(), idleExchangeTimeout)
		defer cancel()
		_ = s.fetchConnectionCounts(ctx, id) // The previous counts remain.
		if pending := s.frontend.CountReconnections(id); time.Until(pending.Deadline) > maxCoveredBackoff {
			strandedCount = pending.StrandedCount
		}
	}
	return binary.LittleEndian.AppendUint32(nil, uint32(strandedCount)), nil
}

// clientReturn is the state of CheckClientsReturned.
type clientReturn struct {
	mutex sync.Mutex
	// err is the result of the evaluation at checkTime. Once it is nil, there is no further one.
	err                  error
	startTime, checkTime time.Time
	// highestCount is the highest number of connections so far, which was reached at arrivalTime.
	highestCount int
	arrivalTime  time.Time
}

// CheckClientsReturned returns an error while the stop of a peer would leave clients without a connection because
// they have not returned to this member. After its first success with a leader and the history, it never fails.
func (s *Server) CheckClientsReturned(ctx context.Context) error {
	r := &s.clientReturn
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if decision, _ := s.member.GetDecision(); decision.IsDrained {
		return nil // It keeps its clients away, and another check fails.
	}
	if r.startTime.IsZero() {
		if s.reader.GetView().Leader == 0 || s.reader.CheckHistory() != nil {
			return nil // Other checks fail, and the peers may not be heard yet.
		}
		r.startTime, r.arrivalTime = time.Now(), time.Now()
	} else if r.err == nil || time.Since(r.checkTime) < reconnectionPollInterval {
		return r.err
	}
	strandedCount, hasUnansweredFleet := s.askForStrandedClients(context.WithoutCancel(ctx), time.Since(r.startTime) < arrivalGap)
	r.checkTime, r.err = time.Now(), nil
	if count := s.frontend.CountConnections(); count > r.highestCount {
		r.highestCount, r.arrivalTime = count, r.checkTime
	}
	switch delay := r.checkTime.Sub(r.startTime); {
	case strandedCount > 0 && delay < maxReadinessDelay:
		r.err = fmt.Errorf("%d clients of other members have not reconnected to this one; stop no other member yet", strandedCount)
	case hasUnansweredFleet && time.Since(r.arrivalTime) < arrivalGap && delay < maxStopDelay:
		r.err = fmt.Errorf("clients are still reconnecting, %d so far; stop no other member yet", r.highestCount)
	}
	return r.err
}

// askForStrandedClients sends a reconnectionRequest to each serving peer that has clients.
// hasUnansweredFleet means that a peer has minFleetConnections, and that some peer has not responded, or with
// countsUnheardPeers, is not heard below cluster version 5.
func (s *Server) askForStrandedClients(ctx context.Context, countsUnheardPeers bool) (strandedCount int, hasUnansweredFleet bool) {
	status, connectionCounts, hasFleet := s.admin.Status(), make(map[uint64]int), false
	for _, known := range status.Members {
		connectionCounts[known.ID] = known.Health.Report.Clients.ConnectionCount
		hasFleet = hasFleet || known.ID != status.ID && connectionCounts[known.ID] >= minFleetConnections
	}
	servingIDs := slices.DeleteFunc(s.member.ListServingPeers(), func(id uint64) bool { return connectionCounts[id] == 0 })
	ids, hasUnheardPeer := servingIDs, false
	if hasFleet && status.ClusterVersion < version.Cluster5 {
		// A member of an earlier release may not serve at this moment, or may not have been heard yet.
		ids = s.member.ListReachablePeers()
		hasUnheardPeer = countsUnheardPeers && len(ids) < len(status.Members)-1
	}
	request := encodeReconnectionRequest(status.ID)
	var total, answerCount atomic.Int64
	visitMembers(ctx, ids, func(ctx context.Context, id uint64) bool {
		isServing := slices.Contains(servingIDs, id)
		if isServing {
			// That peer may be the next to stop, before the periodic fetch.
			_ = s.fetchConnectionCounts(ctx, id)
		}
		if response, err := s.sendCountsRequest(ctx, id, request); err == nil {
			answerCount.Add(1)
			if isServing {
				total.Add(int64(wire.NewReader(response).Uint32()))
			}
		}
		return false
	})
	return int(total.Load()), hasFleet && (int(answerCount.Load()) < len(ids) || hasUnheardPeer)
}
