package member

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/peer/transport"
)

const (
	// quotaCallTimeout bounds a request for a peer's level, and so the age of its last answer.
	quotaCallTimeout   = 3 * time.Second
	quotaAnswerVersion = 1
	quotaRequestBytes  = 9
	// maxQuotaSilence exceeds a restart. A voter that has not answered for longer cannot replace a full one in the quorum.
	maxQuotaSilence = 2 * time.Minute
)

// quotaAnswer is the response of transport.ServiceQuota, whose request is empty in release 0.4.0:
//
//	request:  the sender's ID uint64, big-endian | its level byte
//	response: version byte | level byte | is-disk-full byte | applied index uvarint
type quotaAnswer struct {
	level quotaLevel
	// isDiskFull is true if the log cannot be written. That counts however far the member lags.
	isDiskFull   bool
	appliedIndex uint64
	// receivedAt is not encoded.
	receivedAt time.Duration
}

func (a quotaAnswer) encode() []byte {
	return binary.AppendUvarint(wire.AppendBool([]byte{quotaAnswerVersion, byte(a.level)}, a.isDiskFull), a.appliedIndex)
}

func decodeQuotaAnswer(data []byte) (quotaAnswer, error) {
	reader := wire.NewReader(data)
	reader.Version("quota answer", quotaAnswerVersion)
	answer := quotaAnswer{level: quotaLevel(reader.Byte()), isDiskFull: reader.Bool(), appliedIndex: reader.Uvarint()}
	if answer.level > levelFull {
		reader.Fail("unknown quota level")
	}
	return answer, reader.Finish()
}

func (q *quota) servePeers(ctx context.Context) error {
	return q.node.servePeerCalls(ctx, transport.ServiceQuota, func(request []byte) ([]byte, error) {
		if len(request) == quotaRequestBytes {
			q.peers.getPeer(binary.BigEndian.Uint64(request)).wasFull.Store(quotaLevel(request[quotaRequestBytes-1]) == levelFull)
		}
		sample, retried := q.takeSample(), q.node.disk.retriedError.Load()
		return quotaAnswer{
			level: sample.getLevel(q.toleratedFileBytes.Load()), isDiskFull: retried != nil && vfs.IsNoSpace(*retried), appliedIndex: sample.appliedIndex,
		}.encode(), nil
	})
}

// quotaPeers collects the other voters' levels. Only a member that is near its own quota asks.
type quotaPeers struct {
	node          *node
	client        peerClient
	answerChanged chan struct{}
	// peers has a *quotaPeer for the ID of each voter that was ever asked, or has asked.
	peers sync.Map
	// minAppliedIndex excludes the answers from before the last compaction or disarm.
	minAppliedIndex atomic.Uint64
}

type quotaPeer struct {
	isCallInFlight atomic.Bool
	answer         atomic.Pointer[quotaAnswer]
	// wasFull refers to the last request or answer of the peer.
	wasFull atomic.Bool
	// failingSince is the start of the first call that has failed since the last answer, or 0.
	failingSince atomic.Int64
	// failedAt is the end of the last such call.
	failedAt atomic.Int64
}

func newQuotaPeers(n *node, answerChanged chan struct{}) *quotaPeers {
	return &quotaPeers{node: n, client: n.newPeerClient(transport.ServiceQuota, quotaCallTimeout), answerChanged: answerChanged}
}

func (p *quotaPeers) getPeer(id uint64) *quotaPeer {
	peer, _ := p.peers.LoadOrStore(id, new(quotaPeer))
	return peer.(*quotaPeer)
}

// getClusterLevel returns the highest level, up to localLevel, below which no majority of the voters is.
// It uses their last answers and asks again in the background.
func (p *quotaPeers) getClusterLevel(ctx context.Context, configuration *raft.Configuration, localLevel quotaLevel) quotaLevel {
	levels := []quotaLevel{localLevel}
	for _, member := range configuration.Members {
		if member.ID == p.node.identity.ID || !configuration.IsVoter(member.ID) {
			continue
		}
		peer := p.getPeer(member.ID)
		levels = append(levels, peer.getLevel(p.node.getTime(), p.minAppliedIndex.Load()))
		if !peer.isCallInFlight.Swap(true) {
			go p.askPeer(ctx, member.ID, peer, localLevel)
		}
	}
	slices.Sort(levels)
	return min(localLevel, levels[len(levels)/2])
}

// getLevel takes a peer that does not answer for levelNormal, so that a restart raises no alarm. That
// ends after maxQuotaSilence, and does not apply to a peer that was full, which may be out of memory.
func (p *quotaPeer) getLevel(now time.Duration, minAppliedIndex uint64) quotaLevel {
	failingSince := time.Duration(p.failingSince.Load())
	switch answer := p.answer.Load(); {
	case p.isFailing(now) && (p.wasFull.Load() || now-failingSince > maxQuotaSilence):
		return levelFull
	case answer == nil || now-answer.receivedAt > quotaCallTimeout:
		return levelNormal
	case answer.isDiskFull:
		return levelFull
	case answer.appliedIndex < minAppliedIndex:
		return levelNormal
	default:
		return answer.level
	}
}

// isFailing reports whether the last call has failed, and is recent. This member may not have asked since.
func (p *quotaPeer) isFailing(now time.Duration) bool {
	return p.failingSince.Load() != 0 && now-time.Duration(p.failedAt.Load()) <= 2*quotaCallTimeout
}

// recordCall takes a nil answer for a call that has failed.
func (p *quotaPeer) recordCall(startTime, now time.Duration, answer *quotaAnswer) {
	if answer == nil {
		if !p.isFailing(startTime) {
			// A call lasts beyond its timeout only while this member is paused.
			p.failingSince.Store(int64(max(startTime, now-quotaCallTimeout)))
		}
		p.failedAt.Store(int64(now))
		return
	}
	answer.receivedAt = now
	p.answer.Store(answer)
	p.wasFull.Store(answer.level == levelFull)
	p.failingSince.Store(0)
}

func (p *quotaPeers) askPeer(ctx context.Context, id uint64, peer *quotaPeer, localLevel quotaLevel) {
	defer peer.isCallInFlight.Store(false)
	startTime := p.node.getTime()
	var answer *quotaAnswer
	response, err := p.client.call(ctx, id, append(binary.BigEndian.AppendUint64(nil, p.node.identity.ID), byte(localLevel)))
	if decoded, decodeErr := decodeQuotaAnswer(response); err == nil && decodeErr == nil {
		answer = &decoded
	}
	now, minAppliedIndex := p.node.getTime(), p.minAppliedIndex.Load()
	previousLevel := peer.getLevel(now, minAppliedIndex)
	peer.recordCall(startTime, now, answer)
	if previousLevel < peer.getLevel(now, minAppliedIndex) {
		wait.Notify(p.answerChanged)
	}
}
