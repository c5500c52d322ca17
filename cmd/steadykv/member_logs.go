package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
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
}

// voterLog is the end of the log of the voter at endpoint.
type voterLog struct {
	raft.LogEnd
	endpoint string
}

// findLongestLog returns the longest of minLog and the logs of the voters in answers. It fails
// if the log of a running member is unknown, because a recovery could give up its writes.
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
	return longest, nil
}

func isStarting(response endpointStatus) bool {
	return response.Status != nil && response.Status.Phase != "" && response.Status.Phase != "running"
}

// findUnlistedVoters asks the voters that are missing from answers at their advertised client URLs. It returns the responses
// of those that are running. A paused process is one of them: its kernel accepts the connection, and the request times out.
func (o *acceptOptions) findUnlistedVoters(ctx context.Context, client *http.Client, responses []endpointStatus) (running []endpointStatus) {
	// The members choose these URLs, so they get no password.
	peers := clientFlags{wasRejected: o.wasRejected}
	voters := map[string]member.MemberStatus{}
	var clusterID uint64
	for _, response := range responses {
		if response.Status == nil {
			continue
		}
		clusterID = cmp.Or(clusterID, response.Status.ClusterID)
		for _, peer := range response.Status.Members {
			hasResponded := slices.ContainsFunc(responses, func(other endpointStatus) bool { return other.Status != nil && other.Status.ID == peer.ID })
			if hasResponded || peer.Role == "learner" || slices.Contains(o.ignoredMembers, peer.Name) {
				continue
			}
			for _, url := range peer.ClientURLs {
				if _, isKnown := voters[url]; !isKnown && !slices.Contains(o.endpoints, url) {
					peers.endpoints, voters[url] = append(peers.endpoints, url), peer
				}
			}
		}
	}
	for _, response := range peers.requestAll(ctx, client, http.MethodGet, api.StatusPath) {
		// Any other answer comes from a program that has taken over the address.
		voter, status := voters[response.Endpoint], response.Status
		if response.hasTimedOut && !response.isUnreachable || isStarting(response) && status.Name == voter.Name ||
			status != nil && status.ID == voter.ID && status.ClusterID == clusterID {
			response.Endpoint += fmt.Sprintf(" (not in --endpoints; --ignore-members=%s gives up its writes)", shell.Quote(voter.Name))
			running = append(running, response)
		}
	}
	return running
}
