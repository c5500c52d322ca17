package formation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// This file runs seeded histories of restores, drills, membership changes, stops and returns through the decision functions.
// The members of a cluster start and stop together, and exchange the messages of internal/node/member.

const historyURLCount = 9

type historyCluster struct {
	// template has the fields that all members share.
	template Identity
	source   *historyCluster
	// sourceMembers is the membership in the backup.
	sourceMembers *raft.Configuration
	// runningIDs has the members that run. One whose peer URL another process has does not start.
	runningIDs             []uint64
	adoptedAt, servingFrom time.Time
	isDrill                bool
	// isAtBackupURL is true if the cluster was formed at a peer URL of sourceMembers, which the documentation forbids for a drill.
	isAtBackupURL bool
	// conflictID is that of the cluster for which this one has stopped, or 0.
	conflictID uint64
}

type history struct {
	t        *testing.T
	random   *rand.Rand
	peers    []Peer
	now      time.Time
	clusters []*historyCluster
	// production is the cluster that the operator has formed last, other than a drill.
	production    *historyCluster
	backups       []historyCluster
	isPartitioned bool
	steps         []string
	// hostRecords has, by peer URL, the member that ran there last. It is nil if the machines keep none.
	hostRecords map[string]Identity
	// rivalViolation describes a stop for a rival that checkRivalStop has rejected, or is "".
	rivalViolation string
}

func (c *historyCluster) getConfiguration() *raft.Configuration {
	return c.template.Position.Configuration
}

func (c *historyCluster) hasQuorum() bool {
	return 2*len(c.runningIDs) > len(c.getConfiguration().Members)
}

func (h *history) recordStep(format string, arguments ...any) {
	h.steps = append(h.steps, fmt.Sprintf(format, arguments...))
	h.now = h.now.Add(time.Minute)
}

func (h *history) describeMember(c *historyCluster, id uint64) Identity {
	member := c.template
	member.ID, member.IsServing, member.SuccessionAge = id, c.hasQuorum(), h.now.Sub(c.adoptedAt)
	if !c.servingFrom.IsZero() {
		member.ServingDuration = h.now.Sub(c.servingFrom) + time.Millisecond
	}
	for _, peerID := range c.runningIDs {
		member.ConnectedPeers = append(member.ConnectedPeers, ReplacedMember{ID: peerID})
	}
	return member
}

// isReachable reports whether another cluster finds the running member id of c at a peer URL of configuration, which may be nil.
func (h *history) isReachable(c *historyCluster, id uint64, configuration *raft.Configuration) bool {
	return !h.isPartitioned && configuration != nil && FindByPeerURLs(configuration, c.getConfiguration().FindMember(id).PeerURLs) != nil
}

// queryURLs returns the responses that a member of c gets from other clusters at the peer URLs of configuration, which may be nil.
func (h *history) queryURLs(c *historyCluster, configuration *raft.Configuration) (responses []Identity) {
	for _, other := range h.clusters {
		for _, id := range other.runningIDs {
			if other != c && h.isReachable(other, id, configuration) {
				responses = append(responses, h.describeMember(other, id))
			}
		}
	}
	return responses
}

func (h *history) isURLUsed(peerURLs []string) bool {
	return slices.ContainsFunc(h.clusters, func(c *historyCluster) bool {
		return slices.ContainsFunc(c.runningIDs, func(id uint64) bool { return haveCommonURL(c.getConfiguration().FindMember(id).PeerURLs, peerURLs) })
	})
}

func (c *historyCluster) stopMembers() { c.runningIDs, c.servingFrom = nil, time.Time{} }

func (h *history) stopForConflict(c *historyCluster, other Identity) {
	h.steps = append(h.steps, fmt.Sprintf("cluster %d stops for %d", c.template.ClusterID, other.ClusterID))
	c.stopMembers()
	c.conflictID = other.ClusterID
}

// surveyClusters applies the queries of c, and the dials that it receives.
func (h *history) surveyClusters(c *historyCluster, survey Survey) {
	if len(c.runningIDs) == 0 {
		return
	}
	own, sources := h.describeMember(c, c.runningIDs[0]), h.queryURLs(c, c.sourceMembers)
	own.IsServing = own.IsServing && !survey.IsStarting
	survey.Own, survey.Responses, survey.ConnectedIDs = own, h.queryURLs(c, c.getConfiguration()), c.runningIDs
	if replacement := survey.FindReplacement(); replacement != nil {
		h.stopForConflict(c, *replacement)
		return
	}
	var dialers []Identity
	for _, other := range h.clusters {
		isFoundAt := func(configuration *raft.Configuration) bool {
			return other != c && slices.ContainsFunc(c.runningIDs, func(id uint64) bool { return h.isReachable(c, id, configuration) })
		}
		for _, id := range other.runningIDs {
			// The next query of the source's peer URLs can follow the start of c.
			isQueried := !survey.IsStarting && !survey.IsResuming && isFoundAt(other.sourceMembers)
			if isFoundAt(other.getConfiguration()) || isQueried && own.YieldsToRival(h.describeMember(other, id)) {
				dialers = append(dialers, h.describeMember(other, id))
			}
		}
	}
	for _, peer := range own.ListReplacedPeers(survey.Responses) {
		sources = append(sources, h.queryURLs(c, raft.NewConfiguration([]raft.Member{{PeerURLs: peer.PeerURLs}}))...)
	}
	for _, other := range slices.Concat(sources, survey.Responses, dialers) {
		if own.YieldsToRival(other) || own.IsOverriddenBy(other) || slices.ContainsFunc(dialers, own.YieldsTo) {
			if own.YieldsToRival(other) {
				h.checkRivalStop(c, h.clusters[other.ClusterID-1])
			}
			h.stopForConflict(c, other)
			return
		}
	}
	for _, id := range c.runningIDs {
		if h.hostRecords != nil {
			h.hostRecords[c.getConfiguration().FindMember(id).PeerURLs[0]] = h.describeMember(c, id)
		}
	}
	if own.IsCloneOf(sources) {
		c.sourceMembers, c.template.SourceVoters, c.template.HasTakenSourceURL = nil, nil, false
	}
}

// checkRivalStop sets rivalViolation if c must not stop for rival (bugs 2601 and 2602).
func (h *history) checkRivalStop(c, rival *historyCluster) {
	areBothForced := c.template.IsForced && rival.template.IsForced
	switch {
	case !c.isAtBackupURL || !rival.isAtBackupURL:
		h.rivalViolation = "a drill at peer URLs that its backup does not list is a rival"
	case c == h.production && !areBothForced && !c.servingFrom.IsZero() && rival.servingFrom.After(c.servingFrom):
		h.rivalViolation = "a rival has started and stopped a serving production"
	}
}

func (h *history) startCluster(c *historyCluster) {
	for _, member := range c.getConfiguration().Members {
		if !h.isURLUsed(member.PeerURLs) {
			c.runningIDs = append(c.runningIDs, member.ID)
		}
	}
	h.surveyClusters(c, Survey{IsStarting: true})
	if c.hasQuorum() {
		h.surveyClusters(c, Survey{IsResuming: true})
	}
	if c.hasQuorum() {
		c.servingFrom = h.now
	}
}

// selectFreePeers returns up to count peers that run no process and that excluded, which may be nil, does not list.
func (h *history) selectFreePeers(count int, excluded *raft.Configuration) (peers []Peer) {
	for _, index := range h.random.Perm(len(h.peers)) {
		peer := h.peers[index]
		if len(peers) < count && !h.isURLUsed(peer.PeerURLs) && (excluded == nil || FindByPeerURLs(excluded, peer.PeerURLs) == nil) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// restoreBackup forms a cluster at peers, unless CheckPredecessors forbids that.
func (h *history) restoreBackup(backupIndex int, peers []Peer, isForced, isDrill bool) *historyCluster {
	backup, clusterID := h.backups[backupIndex], uint64(len(h.clusters)+1)
	recorded := []Identity{{Position: backup.template.Position}}
	for _, peer := range peers {
		if record, ok := h.hostRecords[peer.PeerURLs[0]]; ok {
			recorded = append(recorded, record)
		}
	}
	c := &historyCluster{source: backup.source, sourceMembers: backup.getConfiguration(), adoptedAt: h.now, isDrill: isDrill}
	c.template = createCluster(h.t, peers, clusterID, true, recorded, h.now)[0]
	c.template.StateDigest, c.template.IsForced, c.template.IsUnchanged = uint64(backupIndex+1), isForced, isDrill && h.random.IntN(2) == 0
	c.template.SourceVoters, _ = Lineage{Source: c.sourceMembers}.ListSourceVoters()
	c.template.HasTakenSourceURL = Lineage{Source: c.sourceMembers}.HasSourceVoterAt(c.getConfiguration())
	c.isAtBackupURL = len(listSharedMembers(c.sourceMembers, c.getConfiguration())) > 0
	if serving, majority := CheckPredecessors(Predecessors{Own: c.template, Recorded: recorded, Running: h.queryURLs(c, c.sourceMembers)}); serving != nil || majority != nil {
		return nil
	}
	h.recordStep("cluster %d from backup %d of cluster %d at %v, forced %t, drill %t", clusterID, backupIndex, backup.template.ClusterID, peers, isForced, isDrill)
	h.clusters = append(h.clusters, c)
	h.startCluster(c)
	return c
}

// changeMembership adds, removes or moves a member of c. It uses no peer URL that a running cluster lists, and a drill none that any does.
func (h *history) changeMembership(c *historyCluster) {
	configuration := *c.getConfiguration()
	members, peers := slices.Clone(configuration.Members), h.selectFreePeers(1, &configuration)
	if len(peers) == 0 || len(c.runningIDs) < len(members) || slices.ContainsFunc(h.clusters, func(other *historyCluster) bool {
		return (len(other.runningIDs) > 0 || c.isDrill) && FindByPeerURLs(other.getConfiguration(), peers[0].PeerURLs) != nil
	}) {
		return
	}
	switch index, kind := h.random.IntN(len(members)), h.random.IntN(3); {
	case kind == 0 && len(members) > 1:
		h.recordStep("cluster %d removes %v", c.template.ClusterID, members[index].PeerURLs)
		configuration.RemovedIDs = slices.Sorted(slices.Values(append(slices.Clone(configuration.RemovedIDs), members[index].ID)))
		members = slices.Delete(members, index, index+1)
	case kind == 1:
		h.recordStep("cluster %d moves %v to %v", c.template.ClusterID, members[index].PeerURLs, peers[0].PeerURLs)
		members[index].PeerURLs = peers[0].PeerURLs
	case len(members) < 4:
		h.recordStep("cluster %d adds %v", c.template.ClusterID, peers[0].PeerURLs)
		members = append(members, raft.Member{ID: h.random.Uint64(), Generation: h.random.Uint64(), Name: peers[0].Name, PeerURLs: peers[0].PeerURLs})
	}
	configuration.Members, c.runningIDs = raft.NewConfiguration(members).Members, nil
	c.template.Position.Configuration = &configuration
	for _, member := range members {
		c.runningIDs = append(c.runningIDs, member.ID)
	}
}

func (h *history) runStep() {
	c, backupIndex := h.clusters[h.random.IntN(len(h.clusters))], h.random.IntN(len(h.backups))
	switch backup := h.backups[backupIndex]; h.random.IntN(8) {
	case 0:
		saved := *h.production
		saved.source = h.production
		h.backups = append(h.backups, saved)
	case 1:
		// The operator recovers at a peer URL of the backup, and perhaps at others.
		if !h.production.hasQuorum() && len(h.clusters) < 4 {
			members, isForced := backup.getConfiguration().Members, h.random.IntN(2) == 0
			taken := members[h.random.IntN(len(members))]
			peers := []Peer{{Name: "taken", PeerURLs: taken.PeerURLs}}
			if !isForced {
				peers = append(peers, h.selectFreePeers(2*h.random.IntN(2), raft.NewConfiguration([]raft.Member{taken}))...)
			}
			if !h.isURLUsed(taken.PeerURLs) {
				if restored := h.restoreBackup(backupIndex, peers, isForced, false); restored != nil {
					h.production = restored
				}
			}
		}
	case 2:
		if peers := h.selectFreePeers(1+2*h.random.IntN(2), h.production.getConfiguration()); len(peers) > 0 && h.production.hasQuorum() && !h.isPartitioned && len(h.clusters) < 4 {
			h.restoreBackup(backupIndex, peers, false, true)
		}
	case 3, 4:
		h.changeMembership(c)
	case 5:
		h.recordStep("cluster %d crashes", c.template.ClusterID)
		c.stopMembers()
	case 6:
		if len(c.runningIDs) == 0 && c.conflictID == 0 && !c.isDrill {
			h.recordStep("cluster %d returns", c.template.ClusterID)
			h.startCluster(c)
		}
	default:
		h.isPartitioned = !h.isPartitioned && h.random.IntN(2) == 0
		h.recordStep("partitioned: %t", h.isPartitioned)
	}
	for range 2 {
		for _, index := range h.random.Perm(len(h.clusters)) {
			h.surveyClusters(h.clusters[index], Survey{})
		}
	}
}

// findViolation returns a description of the first property that does not hold, or "".
func (h *history) findViolation() string {
	if h.rivalViolation != "" {
		return h.rivalViolation
	}
	for _, c := range h.clusters {
		// A drill that has never found its source has the inputs of a real restore, so it can stop a later one as that forms.
		if c.isDrill && h.production.conflictID == c.template.ClusterID && c.template.ClusterID > h.production.template.ClusterID {
			return "a drill has stopped production"
		}
		if c.isDrill || !c.hasQuorum() {
			continue
		}
		// c and other meet if c reaches other at a peer URL that it or its backup lists.
		for _, response := range slices.Concat(h.queryURLs(c, c.getConfiguration()), h.queryURLs(c, c.sourceMembers)) {
			other := h.clusters[response.ClusterID-1]
			isSuccessor := c.source == other && c.template.hasTakenURLOf(response) && c.template.hasGenerationOfSource(response)
			// The backups can be of different times (bug 2600).
			isSibling := c.source == other.source && slices.ContainsFunc(c.template.SourceVoters, func(voter ReplacedMember) bool { return slices.Contains(response.SourceVoters, voter) })
			// Machines that have returned to an image stop for the dials of c, which Directory decides.
			isAtOwnURLs := len(listSharedMembers(other.getConfiguration(), c.getConfiguration())) == len(other.getConfiguration().Members)
			if !other.isDrill && other.hasQuorum() && (isSuccessor || isSibling) && !isAtOwnURLs {
				return fmt.Sprintf("the clusters %d and %d both serve", c.template.ClusterID, response.ClusterID)
			}
		}
	}
	return ""
}

// TestHistoriesLeaveOneClusterAndNoDrillStopsProduction checks two properties. Of a cluster and one that has taken a peer URL of it, or of two
// that have taken peer URLs of one source, only one serves once they meet. A drill that starts beside a serving production, at peer URLs that it does not list, never stops it.
// checkRivalStop adds two more. The machines keep host records in every second history.
func TestHistoriesLeaveOneClusterAndNoDrillStopsProduction(t *testing.T) {
	t.Parallel()
	failureCounts, conflictCount := map[string]int{}, 0
	for seed := range uint64(20_000) {
		h := &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), peers: listPeers(historyURLCount), now: formationTime}
		if seed%2 == 1 {
			h.hostRecords = map[string]Identity{}
		}
		h.production = &historyCluster{template: createCluster(t, h.peers[:3], 1, false, nil, h.now)[0], adoptedAt: h.now}
		h.clusters, h.backups = []*historyCluster{h.production}, []historyCluster{{template: h.production.template, source: h.production}}
		h.startCluster(h.production)
		for range 40 {
			h.runStep()
			if violation := h.findViolation(); violation != "" {
				if failureCounts[violation]++; failureCounts[violation] == 1 {
					t.Errorf("seed %d: %s:\n%s", seed, violation, strings.Join(h.steps, "\n"))
				}
				break
			}
		}
		if slices.ContainsFunc(h.clusters, func(c *historyCluster) bool { return c.conflictID != 0 }) {
			conflictCount++
		}
	}
	if len(failureCounts) > 0 || conflictCount < 500 {
		t.Errorf("the violation counts are %v and %d histories have a conflict, expected none and at least 500", failureCounts, conflictCount)
	}
}
