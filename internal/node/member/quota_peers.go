package member

import (
	"context"
	"encoding/binary"
	"slices"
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
)

// quotaAnswer is the response of transport.ServiceQuota, whose request is empty:
//
//	version byte | level byte | is-disk-full byte | applied index uvarint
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
	return q.node.servePeerCalls(ctx, transport.ServiceQuota, func([]byte) ([]byte, error) {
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
	// peers has an element for each voter that was ever asked.
	peers map[uint64]*quotaPeer
	// minAppliedIndex excludes the answers from before the last compaction or disarm.
	minAppliedIndex atomic.Uint64
}

type quotaPeer struct {
	isCallInFlight atomic.Bool
	answer         atomic.Pointer[quotaAnswer]
}

func newQuotaPeers(n *node, answerChanged chan struct{}) *quotaPeers {
	return &quotaPeers{node: n, client: n.newPeerClient(transport.ServiceQuota, quotaCallTimeout), answerChanged: answerChanged, peers: map[uint64]*quotaPeer{}}
}

// getClusterLevel returns the highest level, up to localLevel, below which no majority of the voters is.
// It uses their last answers and asks again in the background. A voter that does not answer counts as levelNormal.
func (p *quotaPeers) getClusterLevel(ctx context.Context, configuration *raft.Configuration, localLevel quotaLevel) quotaLevel {
	levels := []quotaLevel{localLevel}
	for _, member := range configuration.Members {
		if member.ID == p.node.identity.ID || !configuration.IsVoter(member.ID) {
			continue
		}
		peer := p.peers[member.ID]
		if peer == nil {
			peer = &quotaPeer{}
			p.peers[member.ID] = peer
		}
		levels = append(levels, p.getPeerLevel(peer.answer.Load()))
		if !peer.isCallInFlight.Swap(true) {
			go p.askPeer(ctx, member.ID, peer)
		}
	}
	slices.Sort(levels)
	return min(localLevel, levels[len(levels)/2])
}

func (p *quotaPeers) getPeerLevel(answer *quotaAnswer) quotaLevel {
	switch {
	case answer == nil || p.node.getTime()-answer.receivedAt > quotaCallTimeout:
		return levelNormal
	case answer.isDiskFull:
		return levelFull
	case answer.appliedIndex < p.minAppliedIndex.Load():
		return levelNormal
	}
	return answer.level
}

func (p *quotaPeers) askPeer(ctx context.Context, id uint64, peer *quotaPeer) {
	defer peer.isCallInFlight.Store(false)
	response, err := p.client.call(ctx, id, nil)
	if err != nil {
		return
	}
	if answer, err := decodeQuotaAnswer(response); err == nil {
		answer.receivedAt = p.node.getTime()
		if p.getPeerLevel(peer.answer.Swap(&answer)) < p.getPeerLevel(&answer) {
			wait.Notify(p.answerChanged)
		}
	}
}
