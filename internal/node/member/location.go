package member

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// Invariant: the transport gets its identity only once this process is at a peer URL that the latest known membership lists for
// the member. Until then it has no session, UDP path, relay or service, and sends only queries, which change nothing on a peer.
// The flags alone are no evidence: a copy can have the original's, and a moved member those of its first start.

// locationState is safe for concurrent use.
type locationState struct {
	mutex  sync.Mutex
	listed formation.Location
	// dialedURLs has the result of the latest ListDialedURLs that was not nil.
	dialedURLs []string
	// isOriginal is set if this very directory has had sessions on this machine since its boot. Its advertised peer URLs then count.
	isOriginal bool
	// hasStartedSessions is never reset, so a member keeps serving between `member update` and its move.
	hasStartedSessions bool
}

// recognizeOriginal keeps a restart of the process from depending on DNS or on a peer's dial. It must precede run.
func (n *node) recognizeOriginal() {
	record, _ := n.hostRecords.readMembershipRecord()
	path, err := filepath.Abs(n.config.DataDirectory)
	n.location.isOriginal = err == nil && record.DataDirectory == path && record.ClusterID == n.identity.ClusterID && record.ID == n.identity.ID &&
		n.startStatus.DiskStatus == raft.DiskVerified
}

// updateLocation takes descriptions of any members.
func (n *node) updateLocation(descriptions ...formation.Identity) {
	n.location.mutex.Lock()
	defer n.location.mutex.Unlock()
	for _, description := range descriptions {
		n.location.listed.Update(description)
	}
}

// recordDial is the evidence for a member that cannot reach its own peer URL, as behind some port mappings.
func (n *node) recordDial(dialer formation.Identity, expectedID uint64) {
	n.location.mutex.Lock()
	defer n.location.mutex.Unlock()
	if urls := n.location.listed.ListDialedURLs(dialer, expectedID); urls != nil {
		n.location.listed.Update(dialer)
		n.location.dialedURLs = urls
	}
}

// confirmLocation reports whether this process is at a listed peer URL, and then starts the sessions. The directory must have been validated.
func (n *node) confirmLocation() bool {
	location := &n.location
	location.mutex.Lock()
	defer location.mutex.Unlock()
	isListed := location.listed.IsConfirmedBy(location.dialedURLs) || slices.ContainsFunc(location.listed.PeerURLs, func(url string) bool {
		return n.transport.IsAtURL(url) || location.isOriginal && slices.Contains(n.config.AdvertisePeerURLs, url)
	})
	if isListed && !location.hasStartedSessions {
		location.hasStartedSessions = true
		n.transport.SetIdentity(n.identity.ID, n.identity.ClusterID, peerHandler{n})
	}
	return isListed
}

func (n *node) getLocation() (listedURLs []string, hasStartedSessions bool) {
	n.location.mutex.Lock()
	defer n.location.mutex.Unlock()
	return n.location.listed.PeerURLs, n.location.hasStartedSessions
}

// monitorLocation queries the listed peer URLs while this process is not known to be at one. It fails once the member runs there too.
func (n *node) monitorLocation(ctx context.Context) error {
	for isLogged := false; ctx.Err() == nil; _ = wait.Sleep(ctx, directoryCheckInterval) {
		n.updateLocation(*n.member.describeSelf())
		if n.confirmLocation() {
			continue
		}
		listedURLs, hasStartedSessions := n.getLocation()
		var peers []formation.Peer
		for _, url := range listedURLs {
			peers = append(peers, formation.Peer{Name: n.config.Name, PeerURLs: []string{url}})
		}
		directory := n.describeDirectory(n.replica.GetRaftStatus())
		for _, member := range directory.Latest.Members {
			// A voter may have a later membership. The query is also its evidence, if it cannot reach its own peer URL.
			if !hasStartedSessions && !member.IsLearner && member.ID != n.identity.ID {
				peers = append(peers, formation.Peer{Name: member.Name, PeerURLs: member.PeerURLs})
			}
		}
		responses, _ := splitResults(n.querier.queryEach(ctx, peers, func(response formation.Identity) bool {
			n.updateLocation(response)
			return n.confirmLocation()
		}))
		if n.confirmLocation() {
			continue
		}
		isThisMember := func(response formation.Identity) bool {
			return response.IsFormed && response.ClusterID == n.identity.ClusterID && response.ID == n.identity.ID
		}
		// No peer orders the logs of a single voter and its copy, so the copy may lack acknowledged writes.
		if hasStartedSessions && !directory.IsSingleVoter() && slices.ContainsFunc(responses, isThisMember) {
			return fmt.Errorf("member %x has moved to the peer URLs %q, where another process runs it; do not start data directory %q again",
				n.identity.ID, listedURLs, n.config.DataDirectory)
		}
		if descriptions := n.describeLocation(); !isLogged && descriptions != nil && ctx.Err() == nil {
			isLogged = true
			n.logger.Warn("waiting for `member update`", "reason", descriptions[0])
		}
	}
	return nil
}

// describeLocation returns the element of Status.Errors for a member that has peers and may not connect to them.
func (n *node) describeLocation() []string {
	listedURLs, hasStartedSessions := n.getLocation()
	if hasStartedSessions || len(n.replica.GetRaftStatus().Configuration.Members) == 1 {
		return nil
	}
	return []string{fmt.Sprintf("the peer URLs %s of member %x do not lead to this process, so its data directory may be a copy, and it connects to no peer; "+
		"if it is no copy, repair those URLs, or run `etcdctl member update %[2]x --peer-urls NEW_URLS`", strings.Join(listedURLs, ","), n.identity.ID)}
}
