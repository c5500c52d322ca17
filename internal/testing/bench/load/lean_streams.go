package load

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/bench/leanclient"
)

// leanWatchStream drives a watchStream from a loop.
type leanWatchStream struct {
	*watchStream
	// creations has the watches to create. hasSentCancel refers to the first.
	creations      []int
	hasSentCancel  bool
	nextProgressAt time.Time
	decoder        responseDecoder
}

func (s *watchStream) runOnLeanClient(client *leanclient.Client) {
	client.GetLoop().Do(func() {
		client.KeepStream(pb.Watch_Watch_FullMethodName, watchReopenDelay, &leanWatchStream{watchStream: s})
	})
}

func (s *leanWatchStream) HandleOpening() {
	s.creations, s.hasSentCancel = s.creations[:0], false
	for i := range s.watches {
		s.watches[i].needsCancel = false
		s.creations = append(s.creations, i)
	}
}

func (s *leanWatchStream) HandleEnd(err error) { s.recordRestart(err) }

func (s *leanWatchStream) HandleMessage(message []byte, now time.Time) {
	g := s.generator
	response, err := s.decoder.decodeWatch(message)
	if err != nil {
		g.wrongResponses.add(fmt.Errorf("decode a watch response: %w", err))
		return
	}
	compactedRevision := s.handleResponse(response, now)
	if compactedRevision == 0 {
		return
	}
	g.checkCompactedLater(compactedRevision)
	if response.CompactRevision != 0 {
		s.creations = append(s.creations, int(response.WatchId-1))
	}
}

func (s *leanWatchStream) TakeRequest(now time.Time) proto.Message {
	if len(s.creations) > 0 {
		index := s.creations[0]
		if cancellation := s.buildCancelRequest(index); cancellation != nil && !s.hasSentCancel {
			s.hasSentCancel = true
			return cancellation
		}
		s.creations, s.hasSentCancel = s.creations[1:], false
		return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: s.buildCreateRequest(index)}}
	}
	if s.isWide && !now.Before(s.nextProgressAt) {
		s.nextProgressAt = now.Add(progressRequestInterval)
		return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	}
	return nil
}

// leanRenewer drives a leaseRenewer from a loop.
type leanRenewer struct {
	*leaseRenewer
	dueIDs []int64
	nextAt time.Time
}

func (r *leaseRenewer) runOnLeanClient(client *leanclient.Client) {
	client.GetLoop().Do(func() {
		client.KeepStream(pb.Lease_LeaseKeepAlive_FullMethodName, renewRetryInterval, &leanRenewer{leaseRenewer: r})
	})
}

func (r *leanRenewer) HandleOpening() { r.dueIDs, r.nextAt = nil, time.Time{} }

func (r *leanRenewer) HandleEnd(err error) { r.recordRestart(err) }

func (r *leanRenewer) HandleMessage(message []byte, now time.Time) {
	response := new(pb.LeaseKeepAliveResponse)
	if err := proto.Unmarshal(message, response); err != nil {
		r.generator.wrongResponses.add(fmt.Errorf("decode a keepalive response: %w", err))
		return
	}
	r.handleResponse(response, now)
}

func (r *leanRenewer) TakeRequest(now time.Time) proto.Message {
	if len(r.dueIDs) == 0 && !now.Before(r.nextAt) {
		r.dueIDs, r.nextAt = r.takeDueRenewals(now)
	}
	if len(r.dueIDs) == 0 {
		return nil
	}
	request := &pb.LeaseKeepAliveRequest{ID: r.dueIDs[0]}
	r.dueIDs = r.dueIDs[1:]
	return request
}
