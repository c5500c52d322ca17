package api

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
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
	// maxHolderCount is the number of voters that keep the records of other members.
	maxHolderCount = 5
)

// idleExchange shares resume.Records. At most maxHolderCount voters, the holders, keep those of all members, so traffic
// and memory are linear in the members. A holder fetches from a peer periodically, when that peer announces new records,
// and when it lacks one. Any member asks the holders for a record that a watch lacks.
type idleExchange struct {
	reader Reader
	// listPeers returns the peers that this member hears.
	listPeers func() []uint64
	// peerCall is nil until the member belongs to a cluster.
	peerCall atomic.Pointer[member.PeerCall]
	// peers maps a member ID to its *idlePeer.
	peers sync.Map
	// fileLoaded is closed after loadIdleRecords.
	fileLoaded chan struct{}
	// saveMutex is held while the file is encoded and written.
	saveMutex sync.Mutex
}

// A request of transport.ServiceIdleWatches is one of these bytes, and its argument.
const (
	// idleRequestPage has a resume.Cursor.
	idleRequestPage = iota
	// idleRequestAnnouncement has the ID (8) of a member from which the holder fetches before it answers.
	idleRequestAnnouncement
	// idleRequestLookup has a resume.Lookup.
	idleRequestLookup
)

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
	callPeer, err := s.member.StartPeerService(ctx, transport.ServiceIdleWatches, x.respondToRequest)
	if err != nil {
		return
	}
	x.peerCall.Store(&callPeer)
	go s.maintainIdleFile(ctx)
	s.supervisor.Go(func() {
		x.publishRecords(ctx)
		// The member stops. The state of one that has failed may be wrong.
		if s.member.Err() == nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), idleExchangeTimeout)
			defer cancel()
			x.reader.Watches().RecordAheadOfCompaction(ctx)
		}
	})
	shouldFetch := func() bool {
		return x.getCompactRevision() > 0 && slices.Contains(x.listHolders(), x.reader.GetView().ID)
	}
	s.pollPeers(ctx, x.listPeers, nil, shouldFetch, func(id uint64) error { return x.fetchRecords(ctx, id) })
}

func (x *idleExchange) getRecords() *resume.Records { return x.reader.Watches().GetIdleRecords() }

// listHolders omits the holders that this member does not hear. The result may include this member.
func (x *idleExchange) listHolders() []uint64 {
	runningIDs := append(x.listPeers(), x.reader.GetView().ID)
	return slices.DeleteFunc(selectHolders(x.reader.GetConfiguration()), func(id uint64) bool { return !slices.Contains(runningIDs, id) })
}

// selectHolders returns the voters with the lowest IDs. configuration may be nil.
func selectHolders(configuration *raft.Configuration) (ids []uint64) {
	if configuration == nil {
		return nil
	}
	for _, candidate := range configuration.Members {
		if !candidate.IsLearner && len(ids) < maxHolderCount {
			ids = append(ids, candidate.ID)
		}
	}
	return ids
}

func (x *idleExchange) callPeer(ctx context.Context, id uint64, request []byte) ([]byte, error) {
	peerCall := x.peerCall.Load()
	if peerCall == nil {
		return nil, errors.New("the exchange of idle records has not started")
	}
	return (*peerCall)(ctx, id, request)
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
		startTime, changeCount := time.Now(), records.GetChangeCounts().Own
		hub.RecordIdleWatches()
		pause = min(recordingPauseFactor*time.Since(startTime), idleExpiryInterval/4)
		if records.GetChangeCounts().Own != changeCount {
			x.announceRecords(ctx)
		}
		if time.Since(expiryTime) >= idleExpiryInterval {
			records.DropBelow(expiringRevision)
			expiryTime, expiringRevision = time.Now(), x.getCompactRevision()
		}
	}
}

// announceRecords waits until the holders have this member's records, for at most idleExchangeTimeout.
func (x *idleExchange) announceRecords(ctx context.Context) {
	if x.getRecords().GetChangeCounts().Own == 0 {
		return
	}
	ownID := x.reader.GetView().ID
	request := binary.LittleEndian.AppendUint64([]byte{idleRequestAnnouncement}, ownID)
	visitMembers(ctx, x.listHolders(), func(ctx context.Context, id uint64) bool {
		if id != ownID {
			_, _ = x.callPeer(ctx, id, request) // The periodic fetch repeats the work.
		}
		return false
	})
}

// visitMembers calls visit for all ids at once. It returns when all calls have, when one returns true, or after idleExchangeTimeout.
// The other calls then continue until that timeout, because a cancellation would close their connections.
func visitMembers(ctx context.Context, ids []uint64, visit func(ctx context.Context, id uint64) (isDecisive bool)) {
	results := make(chan bool, len(ids))
	for _, id := range ids {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), idleExchangeTimeout)
			defer cancel()
			results <- visit(ctx, id)
		}()
	}
	for range ids {
		select {
		case isDecisive := <-results:
			if isDecisive {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// fetchRecords imports the records that the member id had at the time of the call. Concurrent calls share a fetch.
func (x *idleExchange) fetchRecords(ctx context.Context, id uint64) error {
	requestTime := time.Now()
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
		page, err := x.callPeer(ctx, id, peer.cursor.AppendRequest([]byte{idleRequestPage}))
		if err == nil {
			isComplete, err = x.getRecords().ImportPage(page, &peer.cursor)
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

func (x *idleExchange) respondToRequest(request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	switch kind := reader.Byte(); kind {
	case idleRequestPage:
		return x.getRecords().EncodePage(request[reader.Offset():])
	case idleRequestLookup:
		return x.respondToLookup(request[reader.Offset():])
	case idleRequestAnnouncement:
		return nil, x.respondToAnnouncement(reader)
	default:
		return nil, fmt.Errorf("unknown request %d for idle records", kind)
	}
}

func (x *idleExchange) respondToAnnouncement(reader *wire.Reader) error {
	announcerID := reader.Uint64()
	if err := reader.Finish(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), idleExchangeTimeout)
	defer cancel()
	return x.fetchRecords(ctx, announcerID)
}
