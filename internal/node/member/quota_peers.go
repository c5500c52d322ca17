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
	// quotaCallTimeout bounds a request for a peer's level, and so the age of its last response.
	quotaCallTimeout     = 3 * time.Second
	quotaResponseVersion = 1
	quotaRequestBytes    = 9
	// maxQuotaInactivity exceeds a restart. A voter that has not answered for longer cannot replace a full one in the quorum.
	maxQuotaInactivity = 2 * time.Minute
)

// quotaResponse is the response of transport.ServiceQuota, whose request is empty in release 0.4.0:
//
//	request:  the sender's ID uint64, big-endian | its level byte
//	response: version byte | level byte | is-disk-full byte | applied index uvarint
type quotaResponse struct {
	level quotaLevel
	// isDiskFull is true if the log cannot be written. That counts however far the member lags.
	isDiskFull   bool
	appliedIndex uint64
	// receivedAt is not encoded.
	receivedAt time.Duration
}

func (a quotaResponse) encode() []byte {
	return binary.AppendUvarint(wire.AppendBool([]byte{quotaResponseVersion, byte(a.level)}, a.isDiskFull), a.appliedIndex)
}

func decodeQuotaResponse(data []byte) (quotaResponse, error) {
	reader := wire.NewReader(data)
	reader.Version("quota answer", quotaResponseVersion)
	response := quotaResponse{level: quotaLevel(reader.Byte()), isDiskFull: reader.Bool(), appliedIndex: reader.Uvarint()}
	if response.level > levelFull {
		reader.Fail("unknown quota level")
	}
	return response, reader.Finish()
}

func (q *quota) servePeers(ctx context.Context) error {
	return q.node.servePeerCalls(ctx, transport.ServiceQuota, func(request []byte) ([]byte, error) {
		if len(request) == quotaRequestBytes {
			q.peers.getPeer(binary.BigEndian.Uint64(request)).wasFull.Store(quotaLevel(request[quotaRequestBytes-1]) == levelFull)
		}
		sample, retried := q.takeSample(), q.node.disk.retriedError.Load()
		return quotaResponse{
			level: sample.getLevel(q.toleratedFileBytes.Load()), isDiskFull: retried != nil && vfs.IsNoSpace(*retried), appliedIndex: sample.appliedIndex,
		}.encode(), nil
	})
}

// quotaPeers collects the other voters' levels. Only a member that is near its own quota asks.
type quotaPeers struct {
	node            *node
	client          peerClient
	responseChanged chan struct{}
	// peers has a *quotaPeer for the ID of each voter that was ever asked, or has asked.
	peers sync.Map
	// minAppliedIndex excludes the responses from before the last compaction or disarm.
	minAppliedIndex atomic.Uint64
}

type quotaPeer struct {
	isCallInFlight atomic.Bool
	response       atomic.Pointer[quotaResponse]
	// wasFull refers to the last request or answer of the peer.
	wasFull atomic.Bool
	// failingSince is the start of the first call that has failed since the last response, or 0.
	failingSince atomic.Int64
	// failedAt is the end of the last such call.
	failedAt atomic.Int64
}

func newQuotaPeers(n *node, responseChanged chan struct{}) *quotaPeers {
	return &quotaPeers{node: n, client: n.newPeerClient(transport.ServiceQuota, quotaCallTimeout), responseChanged: responseChanged}
}

func (p *quotaPeers) getPeer(id uint64) *quotaPeer {
	peer, _ := p.peers.LoadOrStore(id, new(quotaPeer))
	return peer.(*quotaPeer)
}

// getClusterLevel returns the highest level, up to localLevel, below which no majority of the voters is.
// It uses their last responses and asks again in the background.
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
// ends after maxQuotaInactivity, and does not apply to a peer that was full, which may be out of memory.
func (p *quotaPeer) getLevel(now time.Duration, minAppliedIndex uint64) quotaLevel {
	failingSince := time.Duration(p.failingSince.Load())
	switch response := p.response.Load(); {
	case p.isFailing(now) && (p.wasFull.Load() || now-failingSince > maxQuotaInactivity):
		return levelFull
	case response == nil || now-response.receivedAt > quotaCallTimeout:
		return levelNormal
	case response.isDiskFull:
		return levelFull
	case response.appliedIndex < minAppliedIndex:
		return levelNormal
	default:
		return response.level
	}
}

// isFailing reports whether the last call has failed, and is recent. This member may not have asked since.
func (p *quotaPeer) isFailing(now time.Duration) bool {
	return p.failingSince.Load() != 0 && now-time.Duration(p.failedAt.Load()) <= 2*quotaCallTimeout
}

// recordCall takes a nil answer for a call that has failed.
func (p *quotaPeer) recordCall(startTime, now time.Duration, response *quotaResponse) {
	if response == nil {
		if !p.isFailing(startTime) {
			// A call lasts beyond its timeout only while this member is paused.
			p.failingSince.Store(int64(max(startTime, now-quotaCallTimeout)))
		}
		p.failedAt.Store(int64(now))
		return
	}
	response.receivedAt = now
	p.response.Store(response)
	p.wasFull.Store(response.level == levelFull)
	p.failingSince.Store(0)
}

func (p *quotaPeers) askPeer(ctx context.Context, id uint64, peer *quotaPeer, localLevel quotaLevel) {
	defer peer.isCallInFlight.Store(false)
	startTime := p.node.getTime()
	var reply *quotaResponse
	response, err := p.client.call(ctx, id, append(binary.BigEndian.AppendUint64(nil, p.node.identity.ID), byte(localLevel)))
	if decoded, decodeErr := decodeQuotaResponse(response); err == nil && decodeErr == nil {
		reply = &decoded
	}
	now, minAppliedIndex := p.node.getTime(), p.minAppliedIndex.Load()
	previousLevel := peer.getLevel(now, minAppliedIndex)
	peer.recordCall(startTime, now, reply)
	if previousLevel < peer.getLevel(now, minAppliedIndex) {
		wait.Notify(p.responseChanged)
	}
}
