package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/testing/bench/leanclient"
)

// maxRequestsPerTick lets a loop that is behind its schedule keep reading responses.
const maxRequestsPerTick = 256

// leanScheduler dispatches Poisson arrivals of one kind on one loop.
type leanScheduler struct {
	*traffic
	arrivals *arrivals
	worker   *worker
	ctx      context.Context
	clients  []*leanclient.Client
	// inFlightCount is bounded by maxInFlight.
	inFlightCount, maxInFlight int
	encoder                    requestEncoder
	decoder                    responseDecoder
}

// startLeanSchedulers divides rate among the loops by their number of clients.
func (t *traffic) startLeanSchedulers(ctx context.Context, schedule schedule, seeds *rand.Rand) {
	g := t.generator
	for _, loop := range g.lean.loops {
		s := &leanScheduler{traffic: t, ctx: ctx}
		for _, client := range g.lean.clients {
			if client.GetLoop() == loop {
				s.clients = append(s.clients, client)
			}
		}
		if len(s.clients) == 0 {
			continue
		}
		share := float64(len(s.clients)) / float64(len(g.lean.clients))
		s.maxInFlight = ScaleCount(g.config.MaxInFlight, share)
		s.arrivals = t.addArrivals(schedule, share, splitRandom(seeds))
		s.worker = g.newWorker(splitRandom(seeds))
		t.goroutines.Add(1)
		loop.Do(func() { loop.AddTask(s.dispatchDue) })
	}
}

// dispatchDue ends after the last request has its result.
func (s *leanScheduler) dispatchDue(now time.Time) (continues bool) {
	if s.ctx.Err() != nil {
		s.arrivals.nextUnixNanos.Store(math.MaxInt64)
	}
	for range maxRequestsPerTick {
		if s.arrivals.isOver() || s.arrivals.nextAt.After(now) {
			break
		}
		next := s.arrivals.takeRequest(s.generator)
		if err := s.startRequest(next, now); err != nil {
			s.recordResult(next, err, now)
		}
		s.arrivals.advance()
	}
	if s.arrivals.isOver() && s.inFlightCount == 0 {
		s.goroutines.Done()
		return false
	}
	return true
}

func (s *leanScheduler) startRequest(next request, now time.Time) (err error) {
	g := s.generator
	call := leanclient.Request{Deadline: next.scheduledAt.Add(g.config.RequestTimeout)}
	switch {
	case !now.Before(call.Deadline):
		return errNotSent
	case s.inFlightCount >= s.maxInFlight:
		return errTooManyInFlight
	}
	next.recordScheduleLag(now)
	pending := &leanCall{scheduler: s, request: next, sentAt: now}
	if next.kind == requestRead {
		pending.attempt = g.model.beginRead(s.worker.drawKeyIndex())
		call.Method, call.IsRead = pb.KV_Range_FullMethodName, true
		call.Message = s.encoder.encodeRead(g.model, pending.attempt.keyIndex)
	} else {
		pending.attempt, err = s.worker.beginRandomWrite()
		if err != nil {
			return err
		}
		call.Method = pb.KV_Txn_FullMethodName
		call.Message = s.encoder.encodeWrite(g.model, pending.attempt, next.scheduledAt)
	}
	call.Handler = pending
	s.inFlightCount++
	s.clients[s.worker.random.IntN(len(s.clients))].StartCall(call)
	return nil
}

// leanCall is a write or a point read in flight.
type leanCall struct {
	scheduler *leanScheduler
	request   request
	attempt   keyAttempt
	sentAt    time.Time
}

func (c *leanCall) HandleResult(response []byte, err error, now time.Time) {
	s, g := c.scheduler, c.scheduler.generator
	switch {
	case err == nil && c.request.kind == requestRead:
		g.wrongResponses.add(c.checkRead(g, response))
	case err == nil:
		g.wrongResponses.add(c.checkWrite(g, response, now))
	case c.request.kind == requestWrite:
		g.model.abandonWrite(c.attempt)
	}
	s.inFlightCount--
	s.recordResult(c.request, err, now)
}

func (c *leanCall) checkRead(g *Generator, encoded []byte) error {
	response := new(pb.RangeResponse)
	if err := proto.Unmarshal(encoded, response); err != nil {
		return fmt.Errorf("decode a Range response: %w", err)
	}
	return g.model.checkRead(c.attempt.keyIndex, c.attempt.before, c.attempt.minRevision, (*clientv3.GetResponse)(response))
}

func (c *leanCall) checkWrite(g *Generator, encoded []byte, now time.Time) error {
	response, err := c.scheduler.decoder.decodeTxn(encoded)
	if err != nil {
		g.model.abandonWrite(c.attempt)
		return fmt.Errorf("decode a Txn response: %w", err)
	}
	if response.Succeeded {
		g.recordCommit(now)
		g.sampleWrite(response.Header.GetRevision(), c.request.scheduledAt, c.sentAt, now)
	}
	return g.model.finishWrite(c.attempt, (*clientv3.TxnResponse)(response))
}
