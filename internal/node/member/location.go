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
// A copy can also reach itself at that URL, so while a peer has a session with another process of the member, only a peer's dial counts.
// The same holds for a voter on a new machine while its cluster serves.

// locationGuard is safe for concurrent use.
type locationGuard struct {
	node   *node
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
func (g *locationGuard) recognizeOriginal() {
	record, _ := g.node.hostRecords.readMembershipRecord()
	path, err := filepath.Abs(g.node.config.DataDirectory)
	isVerified := g.node.startStatus.DiskStatus == raft.DiskVerified
	hasRecord := record.ClusterID == g.node.identity.ClusterID && record.ID == g.node.identity.ID
	g.isOriginal, g.listed.IsOnNewHost = err == nil && record.DataDirectory == path && hasRecord && isVerified, !hasRecord && !isVerified
}

// updateLocation takes descriptions of any members.
func (g *locationGuard) updateLocation(descriptions ...formation.Identity) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, description := range descriptions {
		g.listed.Update(description)
		if !g.hasStartedSessions {
			g.listed.RecordSessionReport(description)
		}
	}
}

// recordDial is the evidence for a member that cannot reach its own peer URL, as behind some port mappings.
func (g *locationGuard) recordDial(dialer formation.Identity, expectedID uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if urls := g.listed.ListDialedURLs(dialer, expectedID); urls != nil {
		g.listed.Update(dialer)
		g.dialedURLs = urls
	}
}

// confirmLocation reports whether this process is at a listed peer URL, and then starts the sessions. The directory must have been validated.
func (g *locationGuard) confirmLocation() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	mayBeOnlyProcess := g.hasStartedSessions || !g.listed.NeedsDial()
	isListed := g.listed.IsConfirmedBy(g.dialedURLs) || slices.ContainsFunc(g.listed.PeerURLs, func(url string) bool {
		return mayBeOnlyProcess && g.node.transport.IsAtURL(url) || g.isOriginal && slices.Contains(g.node.config.AdvertisePeerURLs, url)
	})
	if isListed && !g.hasStartedSessions {
		g.hasStartedSessions = true
		g.node.transport.SetIdentity(g.node.identity.ID, g.node.identity.ClusterID, peerHandler{g.node})
	}
	return isListed
}

func (g *locationGuard) getLocation() (listedURLs []string, hasStartedSessions bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.listed.PeerURLs, g.hasStartedSessions
}

func (g *locationGuard) listReportingIDs() []uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.listed.ListReportingIDs()
}

// monitorLocation queries the listed peer URLs while this process is not known to be at one. It fails once the member runs there too.
// While it is at one, it undoes a copy's writes to the marker.
func (g *locationGuard) monitorLocation(ctx context.Context) error {
	for isLogged := false; ctx.Err() == nil; _ = wait.Sleep(ctx, directoryCheckInterval) {
		g.updateLocation(*g.node.member.describeSelf())
		if g.confirmLocation() {
			g.node.storage.RewriteMarker()
			continue
		}
		listedURLs, hasStartedSessions := g.getLocation()
		var peers []formation.Peer
		for _, url := range listedURLs {
			peers = append(peers, formation.Peer{Name: g.node.config.Name, PeerURLs: []string{url}})
		}
		directory, reportingIDs := g.node.describeDirectory(g.node.replica.GetRaftStatus()), g.listReportingIDs()
		for _, member := range directory.Latest.Members {
			// A voter may have a later membership. The query is also its evidence, if it cannot reach its own peer URL.
			if !hasStartedSessions && (!member.IsLearner || slices.Contains(reportingIDs, member.ID)) && member.ID != g.node.identity.ID {
				peers = append(peers, formation.Peer{Name: member.Name, PeerURLs: member.PeerURLs})
			}
		}
		responses, _ := splitResults(g.node.querier.queryEach(ctx, peers, func(response formation.Identity) bool {
			g.updateLocation(response)
			return g.confirmLocation()
		}))
		// If the listed URLs have changed meanwhile, a response from the queried ones can be this process's own.
		if currentURLs, _ := g.getLocation(); g.confirmLocation() || hasStartedSessions && !slices.Equal(currentURLs, listedURLs) {
			continue
		}
		isThisMember := func(response formation.Identity) bool {
			return response.IsFormed && response.ClusterID == g.node.identity.ClusterID && response.ID == g.node.identity.ID
		}
		// No peer orders the logs of a single voter and its copy, so the copy may lack acknowledged writes.
		if hasStartedSessions && !directory.IsSingleVoter() && slices.ContainsFunc(responses, isThisMember) {
			return fmt.Errorf("member %x has moved to the peer URLs %q, where another process runs it; do not start data directory %q again",
				g.node.identity.ID, listedURLs, g.node.config.DataDirectory)
		}
		if descriptions := g.describeLocation(); !isLogged && descriptions != nil && ctx.Err() == nil {
			isLogged = true
			g.node.logger.Warn("waiting for `member update`", "reason", descriptions[0])
		}
	}
	return nil
}

// describeLocation returns the element of Status.Errors for a member that has peers and may not connect to them.
func (g *locationGuard) describeLocation() []string {
	listedURLs, hasStartedSessions := g.getLocation()
	if hasStartedSessions || len(g.node.replica.GetRaftStatus().Configuration.Members) == 1 {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.listed.NeedsDial() {
		return []string{fmt.Sprintf("the peer URLs %s of member %x do not lead to this process from its peers, which serve without it, or have had a session with another one since this one started; "+
			"its data directory may be a copy, so it connects to no peer; if it is no copy, stop the other process, run `etcdctl member update %[2]x --peer-urls NEW_URLS` "+
			"unless those URLs are right, and restart this one; if no peer can dial it, move its data directory away while the other members accept writes, and keep that until it has caught up", strings.Join(listedURLs, ","), g.node.identity.ID)}
	}
	return []string{fmt.Sprintf("the peer URLs %s of member %x do not lead to this process, so its data directory may be a copy, and it connects to no peer; "+
		"if it is no copy, repair those URLs, or run `etcdctl member update %[2]x --peer-urls NEW_URLS`", strings.Join(listedURLs, ","), g.node.identity.ID)}
}
