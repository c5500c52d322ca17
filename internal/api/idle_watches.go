package api

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/watch/resume"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/peer/transport"
)

const (
	// idleExchangeTimeout bounds the delay of a watch or of a stop by a slow peer.
	idleExchangeTimeout = 500 * time.Millisecond
	// idleExpiryInterval is the longest time for which the store keeps compacted history.
	idleExpiryInterval = 20 * time.Second
	// recordingPauseFactor limits the recording of idle watches to about 5% of a processor.
	recordingPauseFactor = 20
)

// idleExchange keeps a copy of every member's resume.Records on this member. It fetches from a peer periodically, when
// that peer announces new records, and when a watch lacks one. A request of transport.ServiceIdleWatches is:
//
//	0 (8) | request of resume.Cursor    to get a page
//	member ID (8)                       to announce records, which the peer fetches before it answers
type idleExchange struct {
	reader Reader
	// listPeers returns the peers that this member hears.
	listPeers func() []uint64
	// callPeer is nil until the member belongs to a cluster.
	callPeer atomic.Pointer[member.PeerCall]
	// peers maps a member ID to its *idlePeer.
	peers sync.Map
	// fileLoaded is closed after loadIdleRecords.
	fileLoaded chan struct{}
}

type idlePeer struct {
	// lock has one element during a fetch, and guards the other fields.
	lock   chan struct{}
	cursor resume.Cursor
	// fetchTime is the start of the last complete fetch.
	fetchTime time.Time
}

// shareIdleWatches runs the idleExchange until ctx ends.
func (s *Server) shareIdleWatches(ctx context.Context) {
	x := &s.idleExchange
	callPeer, err := s.member.StartPeerService(ctx, transport.ServiceIdleWatches, x.answerRequest)
	if err != nil {
		return
	}
	x.callPeer.Store(&callPeer)
	go s.loadIdleRecords()
	s.supervisor.Go(func() { x.publishRecords(ctx) })
	s.pollPeers(ctx, s.member.ListHeardPeers, nil, func() bool { return x.getCompactRevision() > 0 }, func(id uint64) error { return x.fetchRecords(ctx, id) })
}

func (x *idleExchange) getCompactRevision() int64 {
	if machine := x.reader.Machine(); machine != nil {
		return machine.Store().CompactRevision()
	}
	return 0
}

// publishRecords records the idle watches after each compaction, and drops outdated records, until ctx ends.
func (x *idleExchange) publishRecords(ctx context.Context) {
	hub := x.reader.Watches()
	records, expiryTime, expiringRevision := hub.GetIdleRecords(), time.Now(), int64(0)
	for pause := time.Duration(0); wait.Sleep(ctx, compactionPollInterval+pause) == nil; {
		startTime, logEnd := time.Now(), records.GetLogEnd()
		hub.RecordIdleWatches()
		pause = min(recordingPauseFactor*time.Since(startTime), idleExpiryInterval/4)
		if records.GetLogEnd() != logEnd {
			x.announceRecords(ctx)
		}
		if time.Since(expiryTime) >= idleExpiryInterval {
			records.DropBelow(expiringRevision)
			expiryTime, expiringRevision = time.Now(), x.getCompactRevision()
		}
	}
}

// announceRecords waits until the peers have this member's records, for at most idleExchangeTimeout.
func (x *idleExchange) announceRecords(ctx context.Context) {
	if x.callPeer.Load() == nil || x.reader.Watches().GetIdleRecords().GetLogEnd() == 0 {
		return
	}
	request := binary.LittleEndian.AppendUint64(nil, x.reader.GetView().ID)
	x.visitPeers(ctx, func(ctx context.Context, id uint64) error {
		_, err := (*x.callPeer.Load())(ctx, id, request)
		return err
	})
}

// collectRecords waits until this member has the records of its peers and of its file, for at most idleExchangeTimeout.
func (x *idleExchange) collectRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, idleExchangeTimeout)
	defer cancel()
	x.visitPeers(ctx, x.fetchRecords)
	waitForClose(ctx, x.fileLoaded)
}

// visitPeers ignores failures: the periodic fetch repeats the work, and a missing record gives no wrong answer.
func (x *idleExchange) visitPeers(ctx context.Context, visit func(ctx context.Context, id uint64) error) {
	ctx, cancel := context.WithTimeout(ctx, idleExchangeTimeout)
	defer cancel()
	var visits sync.WaitGroup
	for _, id := range x.listPeers() {
		visits.Go(func() { _ = visit(ctx, id) })
	}
	visits.Wait()
}

// fetchRecords imports the records that the member id had at the time of the call. Concurrent calls share a fetch.
func (x *idleExchange) fetchRecords(ctx context.Context, id uint64) error {
	callPeer, requestTime := x.callPeer.Load(), time.Now()
	if callPeer == nil {
		return errors.New("the exchange of idle records has not started")
	}
	value, _ := x.peers.LoadOrStore(id, &idlePeer{lock: make(chan struct{}, 1)})
	peer := value.(*idlePeer)
	select {
	case peer.lock <- struct{}{}:
		defer func() { <-peer.lock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	startTime := time.Now()
	for isComplete := peer.fetchTime.After(requestTime); !isComplete; {
		page, err := (*callPeer)(ctx, id, peer.cursor.AppendRequest(binary.LittleEndian.AppendUint64(nil, 0)))
		if err == nil {
			isComplete, err = x.reader.Watches().GetIdleRecords().ImportPage(page, &peer.cursor)
		}
		if err != nil {
			return err
		}
		if isComplete {
			peer.fetchTime = startTime
		}
	}
	return nil
}

func (x *idleExchange) answerRequest(request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	announcerID := reader.Uint64()
	if announcerID == 0 {
		return x.reader.Watches().GetIdleRecords().EncodePage(request[reader.Offset():])
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), idleExchangeTimeout)
	defer cancel()
	return nil, x.fetchRecords(ctx, announcerID)
}
