package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/shell"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/member"
)

// acceptOptions has the flags of accept-unverified-disks.
type acceptOptions struct {
	clientFlags
	leaderTimeout  time.Duration
	ignoredMembers []string
	// reportedNames has the members that reportAbsentMembers has printed.
	reportedNames []string
}

// voterLog is the end of the log of the voter at endpoint.
type voterLog struct {
	raft.LogEnd
	endpoint string
}

// findLongestLog returns the longest of minLog and the logs of the voters in answers. It fails
// if the log of a running member is unknown, or a learner's is longer, because a recovery could give up its writes.
func findLongestLog(responses []endpointStatus, minLog voterLog) (voterLog, error) {
	longest := minLog
	for _, response := range responses {
		switch status := response.Status; {
		case status == nil && !response.isUnreachable:
			return minLog, fmt.Errorf("the log of %s is unknown, although it accepts connections: %s; repair or stop that member",
				escapeText(response.Endpoint), escapeText(response.Error))
		case isStarting(response):
			return minLog, fmt.Errorf("the log of %s is unknown, because it is still %s; wait for that member%s",
				escapeText(response.Endpoint), escapeText(status.Phase), formatStatusErrors([]endpointStatus{response}))
		case status != nil && status.LogEnd.Compare(longest.LogEnd) > 0:
			longest = voterLog{status.LogEnd, response.Endpoint}
		}
	}
	for _, response := range responses {
		if status := response.Status; status != nil && status.LogEnd.Index == 0 && status.DiskLogEnd != nil && status.DiskLogEnd.Compare(longest.LogEnd) > 0 {
			return minLog, fmt.Errorf("the log of the learner %s ends at term %d and index %d, after that of every running voter; "+
				"continue from that member with --force-new-cluster, or stop it, which gives up the writes that only it has",
				escapeText(response.Endpoint), status.DiskLogEnd.Term, status.DiskLogEnd.Index)
		}
	}
	return longest, nil
}

func isStarting(response endpointStatus) bool {
	return response.Status != nil && response.Status.Phase != "" && response.Status.Phase != "running"
}

func hasStatusOf(responses []endpointStatus, id uint64) bool {
	return slices.ContainsFunc(responses, func(response endpointStatus) bool { return response.Status != nil && response.Status.ID == id })
}

// hasOnlySharedURLs reports whether another member also advertises each client URL of known, so that no response there shows its state.
func hasOnlySharedURLs(known member.MemberStatus, members []member.MemberStatus) bool {
	return len(known.ClientURLs) > 0 && !slices.ContainsFunc(known.ClientURLs, func(url string) bool {
		return !slices.ContainsFunc(members, func(other member.MemberStatus) bool {
			return other.ID != known.ID && other.Name != known.Name && slices.Contains(other.ClientURLs, url)
		})
	})
}

// checkSilentVoters fails for the members without a status in running whose host may be silent, unless --ignore-members has their names.
// An isolated machine sends the same packets as a destroyed one, so only the operator can give up its writes.
// A learner counts too: it can have the longest log, and the running disks can lack its promotion.
func (o *acceptOptions) checkSilentVoters(running, probes []endpointStatus) error {
	var names []string
	members := listKnownMembers(running)
	for _, known := range members {
		// An entry of --endpoints can be the address of any voter.
		isSilent := hasOnlySharedURLs(known, members) || slices.ContainsFunc(probes, func(probe endpointStatus) bool {
			return probe.isSilent && (slices.Contains(known.ClientURLs, probe.Endpoint) || slices.Contains(o.endpoints, probe.Endpoint))
		})
		name := cmp.Or(known.Name, formatMemberName(known))
		if isSilent && !hasStatusOf(running, known.ID) && !slices.Contains(o.ignoredMembers, name) {
			names = append(names, name)
		}
	}
	if names == nil {
		return nil
	}
	joinNames := func(names []string) string {
		return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ",")
	}
	return fmt.Errorf("the members %s do not answer, and may be running with writes that only they have; "+
		"restore the links or list them in --endpoints, or give up those writes with --ignore-members=%s",
		escapeText(joinNames(names)), escapeText(shell.Quote(joinNames(slices.Concat(names, o.ignoredMembers)))))
}

// findUnlistedMembers asks the members that are missing from responses at their advertised client URLs. It returns all responses as unlisted,
// and those of members that may be running as running. A paused process is one of them: its kernel accepts the connection, and the request times out.
// The running disks can be older copies, so a learner may be a voter by now.
func (o *acceptOptions) findUnlistedMembers(ctx context.Context, client *http.Client, responses []endpointStatus) (running, unlisted []endpointStatus) {
	// The members choose these URLs, so they get no password.
	peers := clientFlags{wasRejected: o.wasRejected}
	members := map[string]member.MemberStatus{}
	var clusterID uint64
	for _, response := range responses {
		if response.Status != nil {
			clusterID = cmp.Or(clusterID, response.Status.ClusterID)
		}
	}
	for _, peer := range listKnownMembers(responses) {
		if hasStatusOf(responses, peer.ID) || slices.Contains(o.ignoredMembers, peer.Name) {
			continue
		}
		for _, url := range peer.ClientURLs {
			if _, isKnown := members[url]; !isKnown && !slices.Contains(o.endpoints, url) {
				peers.endpoints, members[url] = append(peers.endpoints, url), peer
			}
		}
	}
	unlisted = peers.requestAll(ctx, client, http.MethodGet, api.StatusPath)
	for _, response := range unlisted {
		// Any other answer comes from a program that has taken over the address. A failed TLS handshake does not show that.
		known, status := members[response.Endpoint], response.Status
		if status == nil && !response.isUnreachable && !response.isOtherProgram && !hasStatusOf(unlisted, known.ID) || isStarting(response) && status.Name == known.Name ||
			status != nil && status.ID == known.ID && status.ClusterID == clusterID {
			response.Endpoint += fmt.Sprintf(" (not in --endpoints; --ignore-members=%s gives up its writes)", shell.Quote(known.Name))
			running = append(running, response)
		}
	}
	return running, unlisted
}

// reportAbsentMembers prints the members without a status in responses, unless it has printed the same ones before.
func (o *acceptOptions) reportAbsentMembers(output io.Writer, responses []endpointStatus) {
	names := listMemberNames(responses, func(*member.Status) bool { return true })
	if names != nil && !hasQuorum(responses) && !slices.Equal(names, o.reportedNames) {
		o.reportedNames = names
		fmt.Fprintf(output, "members that count as stopped: %s; a recovery gives up the writes that only they have\n", strings.Join(names, ", "))
	}
}
