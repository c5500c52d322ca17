package api

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/rpc/frontend"
)

// A host with one client for each member has the connections of one client with all endpoints. The trials of
// such clients return although the peers serve, so a member checks whether the clients of a group reach a peer.
//
// grpc-go repeats a call at once after REFUSED_STREAM. It returns within a frontend.RetryWindow if the client has no other endpoint,
// and otherwise after clientv3's backoff. With two endpoints every other retry has no backoff, so a check rejects two attempts.

const (
	// A group is never held once minSingleCount of the last 8 checks have found a single endpoint.
	// With fewer such clients, the trials of the others end a hold.
	minSingleCount = 5
	// maxGroupChecks bounds the checks of a clientGroup.
	maxGroupChecks = 512
	// maxCheckedBytes is below the 256 KiB from which grpc-go does not repeat a request.
	maxCheckedBytes = 128 << 10
)

// checkAction is what a groupCheck does with an arrival.
type checkAction int

const (
	checkIgnores checkAction = iota
	checkRejects
	checkRedirects
)

// groupCheck checks one call at a time. It rejects, redirects and rejects the call, and expects a fourth arrival.
type groupCheck struct {
	// hasFailed means that too many clients have a single endpoint.
	hasFailed atomic.Bool

	mutex sync.Mutex
	// arrivalCount is 0 between checks.
	arrivalCount int
	key          trialKey
	last         attempt
	// isPrompt is nil, or reports whether an arrival can be the retry after the last rejection.
	isPrompt func() bool
	// checkedClients is by frontend.ClientIdentity.Hash. A second check could reject the retry of the first.
	checkedClients map[uint32]bool
	// singleBits has a bit for each of the last checks, which is set if it has found a single endpoint.
	singleBits uint8
}

// recordArrival starts a check if mayStart. It calls openWindow before it returns checkRejects.
func (g *groupCheck) recordArrival(key trialKey, clientHash uint32, arrived attempt, mayStart bool, openWindow func() (isOpen func() bool)) (action checkAction, isSingleEndpoint bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.arrivalCount > 0 && (arrived.time.Sub(g.last.time) > maxRepeatInterval || g.isPrompt != nil && !g.isPrompt()) {
		g.arrivalCount, g.singleBits = 0, g.singleBits<<1
	}
	if g.arrivalCount == 0 {
		if !mayStart || g.checkedClients[clientHash] || len(g.checkedClients) == maxGroupChecks {
			return checkIgnores, false
		}
		if g.checkedClients == nil {
			g.checkedClients = make(map[uint32]bool)
		}
		g.key, g.checkedClients[clientHash] = key, true
	} else if key != g.key || g.isPrompt == nil && !arrived.canFollow(g.last) {
		return checkIgnores, false
	}
	g.arrivalCount, g.last, g.isPrompt = g.arrivalCount+1, arrived, nil
	switch g.arrivalCount {
	case 1, 3:
		g.isPrompt = openWindow()
		return checkRejects, false
	case 2:
		return checkRedirects, false
	}
	g.arrivalCount, g.singleBits = 0, g.singleBits<<1|1
	if bits.OnesCount8(g.singleBits) >= minSingleCount {
		g.hasFailed.Store(true)
	}
	return checkIgnores, true
}

// isRequestOwner selects one member by rendezvous hashing. Two members that list each
// other never both own a request, even if their configurations differ otherwise.
func isRequestOwner(configuration *raft.Configuration, memberID, requestHash uint64) bool {
	if configuration == nil || configuration.FindMember(memberID) == nil {
		return false
	}
	computeScore := func(id uint64) uint64 {
		var input [8]byte
		binary.LittleEndian.PutUint64(input[:], id^requestHash)
		return xxhash.Sum64(input[:])
	}
	score := computeScore(memberID)
	return !slices.ContainsFunc(configuration.Members, func(other raft.Member) bool { return computeScore(other.ID) > score })
}

// checkGroup follows the arrival of the call, and reports whether to redirect it for the groupCheck.
func (h callHold) checkGroup() (needsRedirect bool) {
	c := h.call
	if !h.hasPeers || c.method.unaryHandler == nil || c.request.buffer.Len() > maxCheckedBytes {
		return false
	}
	// grpc-go repeats a call only once, and clientv3 no write after that, so only one member may reject a request.
	arrived, requestHash := c.describeAttempt()
	isOwner := isRequestOwner(c.server.reader.GetConfiguration(), c.server.reader.GetView().ID, requestHash+uint64(h.hash))
	action, isSingleEndpoint := h.group.check.recordArrival(trialKey{c.connection, requestHash}, h.hash, arrived, isOwner && hasTimeForTrial(arrived), func() func() bool {
		window := new(frontend.RetryWindow)
		c.connection.OpenRetryWindow(window, streamRetryBackoff)
		return window.IsOpen
	})
	if isSingleEndpoint {
		c.connection.leftGroup.Store(h.group) // The trials of a busy client would outnumber the others.
	}
	if action == checkRejects {
		c.Reject()
	}
	return action != checkIgnores
}
