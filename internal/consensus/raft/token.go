package raft

import (
	"slices"
	"time"
)

const (
	// maxStopPollTimeout limits the wait for an unresponsive peer, which is otherwise an election
	// timeout. A stop has only seconds, however long that timeout is.
	maxStopPollTimeout = 400 * time.Millisecond
	// stopTimeouts is how many such timeouts a stopping member tries to get a token.
	stopTimeouts = 10
)

// cleanStop runs both sides of the exchange of tokens. A member whose stop leaves no quorum gets a token from a
// holder, and redeems it after its start to prove that its disk is no old copy. The invariants are:
//
//   - A stopping member neither votes nor acknowledges entries, so its disk is final when it stores the token.
//   - A holder sends a token, or confirms its redemption, only after it has synced that change.
//   - A token is offered only after its erasure from the disk, and is redeemed by at most one incarnation.
type cleanStop struct {
	*memberState
	outbox *outbox

	stopState
}

// stopState is the state of a clean stop.
type stopState struct {
	// isAnnounced is set by AnnounceStop, and isActive by BeginStop.
	isAnnounced, isActive bool
	startTime             time.Duration
	// isDecided is set once the member has its token, or will stop without one.
	isDecided bool
	token     Token
}

// stopResponse is a peer's latest MessageStopResponse.
type stopResponse struct {
	time time.Duration
	// canHold is true for a verified disk whose member is not stopping.
	canHold                    bool
	isUnhealthy, isDiskStalled bool
}

// isBetterHolderThan prefers a disk that can sync a token, and then a healthy member.
func (a stopResponse) isBetterHolderThan(other stopResponse) bool {
	if a.isDiskStalled != other.isDiskStalled {
		return other.isDiskStalled
	}
	return other.isUnhealthy && !a.isUnhealthy
}

// tokenReceipt lets a holder repeat a response, to the same process only.
type tokenReceipt struct{ incarnation, value uint64 }

// AnnounceStop says that this member will stop soon, so that no peer relies on it.
func (c *Core) AnnounceStop() { c.stop.isAnnounced = true }

// BeginStop ends this member's part in elections and commits. If the others have no quorum
// without it, it leaves a token with one of them, which verifies its disk after a reboot.
// The caller keeps driving the core until Status.IsStopped.
func (c *Core) BeginStop() {
	if c.stop.isActive {
		return
	}
	if c.role == RoleLeader {
		c.election.resign(ReasonHandoff)
	}
	c.election.becomeFollower()
	c.election.heldVote, c.recovery.action = nil, RecoveryNone
	c.recovery.endAcceptance()
	c.stop.beginStop()
}

func (s *cleanStop) beginStop() {
	canUseToken := s.members.isVoter && s.members.voterCount > 2 && s.getOwnVoteStatus() == DiskVerified && !s.trust.isFenced() && !s.isRemoved && s.failure == nil
	s.stopState = stopState{isAnnounced: true, isActive: true, startTime: s.clock, isDecided: !canUseToken}
	s.tickStop()
}

func (s *cleanStop) isStopped() bool {
	return s.isDecided && (s.token.Value == 0 || s.log.disk.isHardStateSynced())
}

// tickStop polls the voters, and asks one of them for a token once the responses show the need.
func (s *cleanStop) tickStop() {
	var holder *peer
	timeout := min(s.getTimeout(1), maxStopPollTimeout)
	elapsed, workingCount, unresponsiveCount := s.clock-s.startTime, 0, 0
	for _, peer := range s.peers {
		switch response := peer.stopResponse; {
		case !peer.isVoter:
		case s.clock-response.time > timeout:
			unresponsiveCount++
		case response.canHold:
			if !response.isDiskStalled {
				workingCount++
			}
			if holder == nil || response.isBetterHolderThan(holder.stopResponse) {
				holder = peer
			}
		}
	}
	isPollComplete := unresponsiveCount == 0 || elapsed >= timeout
	s.isDecided = s.isDecided || workingCount > s.members.voterCount/2 || isPollComplete && holder == nil ||
		elapsed > stopTimeouts*timeout
	for _, peer := range s.peers {
		if peer.isVoter && !s.isDecided {
			s.outbox.send(Message{Type: MessageStopRequest, To: peer.id, Flags: FlagNeedsToken.selectIf(isPollComplete && peer == holder)})
		}
	}
}

// handleStopRequest draws the token on the holder, so that a delayed request cannot restore a redeemed one.
func (s *cleanStop) handleStopRequest(request *Message) {
	peer := s.findPeer(request.From)
	canHold := peer != nil && s.trust.getDurableStatus() == DiskVerified && !s.trust.isAccepted && !s.isAnnounced
	response := Message{Type: MessageStopResponse, To: request.From, ToIncarnation: request.Incarnation}
	response.Flags = FlagRejected.selectIf(!canHold) | FlagNeedsToken.selectIf(s.isDiskStalled())
	if canHold && request.Flags.has(FlagNeedsToken) {
		if peer.issuedToken.incarnation != request.Incarnation {
			peer.issuedToken = tokenReceipt{request.Incarnation, s.trust.issueToken(peer.id)}
		}
		if s.log.disk.isHardStateSynced() {
			response.Extension.Token = peer.issuedToken.value
		}
	}
	s.outbox.send(response)
}

func (s *cleanStop) handleStopResponse(response *Message) {
	peer := s.findPeer(response.From)
	if peer == nil || !s.isActive || s.isDecided {
		return
	}
	canHold := !response.Flags.has(FlagRejected) && !newDiskReport(response).isMismatched(peer.namedGeneration)
	peer.stopResponse = stopResponse{s.clock, canHold, response.Flags.has(FlagUnhealthy), response.Flags.has(FlagNeedsToken)}
	if value := response.Extension.Token; value != 0 && canHold {
		s.config.Logger.Info("the other members have no quorum without this one; leaving a token that verifies its disk at the next start",
			"holder", formatID(peer.id))
		s.token, s.isDecided = Token{peer.id, value}, true
		s.log.disk.markHardStateChanged()
	}
}

// offerToken waits until the token is erased from the disk, so that no later copy of the disk has it.
func (s *cleanStop) offerToken() {
	if token := s.trust.offeredToken; token.Value != 0 && s.log.disk.isHardStateSynced() {
		s.outbox.send(Message{Type: MessageRedeemRequest, To: token.Peer, Extension: Extension{Token: token.Value}})
	}
}

func (s *cleanStop) handleRedeemRequest(request *Message) {
	peer, receipt := s.findPeer(request.From), tokenReceipt{request.Incarnation, request.Extension.Token}
	if peer == nil || s.trust.getDurableStatus() != DiskVerified {
		return
	}
	if s.trust.deleteToken(Token{peer.id, receipt.value}) {
		peer.redeemedToken = receipt
	}
	if peer.redeemedToken == receipt && s.log.disk.isHardStateSynced() {
		s.outbox.send(Message{Type: MessageRedeemResponse, To: peer.id, ToIncarnation: receipt.incarnation, Extension: Extension{Token: receipt.value}})
	}
}

func (s *cleanStop) handleRedeemResponse(response *Message) {
	if s.trust.verifyByToken(Token{response.From, response.Extension.Token}) {
		s.config.Logger.Info("the token of the last clean stop verified this member's disk", "holder", formatID(response.From))
	}
}

// issueToken returns the value of a new token for the member with id, which replaces any earlier one.
func (t *diskTrust) issueToken(id uint64) uint64 {
	token := Token{id, t.random.Uint64() | 1}
	others := slices.DeleteFunc(slices.Clone(t.heldTokens), func(held Token) bool { return held.Peer == id })
	others = others[max(0, len(others)+1-maxMembers):]
	t.heldTokens = slices.Concat(others, []Token{token})
	t.disk.markHardStateChanged()
	return token.Value
}

// deleteToken reports whether this member held token.
func (t *diskTrust) deleteToken(token Token) bool {
	index := slices.Index(t.heldTokens, token)
	if index >= 0 {
		t.heldTokens = slices.Concat(t.heldTokens[:index], t.heldTokens[index+1:])
		t.disk.markHardStateChanged()
	}
	return index >= 0
}

// verifyByToken reports whether token is the offered one. The disk is then no old copy, so it keeps its held tokens.
func (t *diskTrust) verifyByToken(token Token) bool {
	isOffered := token.Value != 0 && token == t.offeredToken
	if isOffered {
		t.prepareGeneration()
		t.status, t.offeredToken = DiskVerified, Token{}
		t.disk.markHardStateChanged()
	}
	return isOffered
}
