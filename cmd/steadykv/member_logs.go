package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/api"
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
func findLongestLog(answers []endpointStatus, minLog voterLog) (voterLog, error) {
	longest := minLog
	for _, answer := range answers {
		switch status := answer.Status; {
		case status == nil && !answer.isUnreachable:
			return minLog, fmt.Errorf("the log of %s is unknown, although it accepts connections: %s; repair or stop that member",
				escapeText(answer.Endpoint), escapeText(answer.Error))
		case isStarting(answer):
			return minLog, fmt.Errorf("the log of %s is unknown, because it is still %s; wait for that member%s",
				escapeText(answer.Endpoint), escapeText(status.Phase), formatStatusErrors([]endpointStatus{answer}))
		case status != nil && status.LogEnd.Compare(longest.LogEnd) > 0:
			longest = voterLog{status.LogEnd, answer.Endpoint}
		}
	}
	return longest, nil
}

func isStarting(answer endpointStatus) bool {
	return answer.Status != nil && answer.Status.Phase != "" && answer.Status.Phase != "running"
}

// findUnlistedVoters asks the voters that are missing from answers at their advertised client URLs. It returns the answers
// of those that are running. A paused process is one of them: its kernel accepts the connection, and the request times out.
func (o *acceptOptions) findUnlistedVoters(ctx context.Context, client *http.Client, answers []endpointStatus) (running []endpointStatus) {
	// The members choose these URLs, so they get no password.
	peers := clientFlags{wasRefused: o.wasRefused}
	voters := map[string]member.MemberStatus{}
	var clusterID uint64
	for _, answer := range answers {
		if answer.Status == nil {
			continue
		}
		clusterID = cmp.Or(clusterID, answer.Status.ClusterID)
		for _, peer := range answer.Status.Members {
			hasAnswered := slices.ContainsFunc(answers, func(other endpointStatus) bool { return other.Status != nil && other.Status.ID == peer.ID })
			if hasAnswered || peer.Role == "learner" || slices.Contains(o.ignoredMembers, peer.Name) {
				continue
			}
			for _, url := range peer.ClientURLs {
				if _, isKnown := voters[url]; !isKnown && !slices.Contains(o.endpoints, url) {
					peers.endpoints, voters[url] = append(peers.endpoints, url), peer
				}
			}
		}
	}
	for _, answer := range peers.requestAll(ctx, client, http.MethodGet, api.StatusPath) {
		// Any other answer comes from a program that has taken over the address.
		voter, status := voters[answer.Endpoint], answer.Status
		if answer.hasTimedOut && !answer.isUnreachable || isStarting(answer) && status.Name == voter.Name ||
			status != nil && status.ID == voter.ID && status.ClusterID == clusterID {
			answer.Endpoint += fmt.Sprintf(" (not in --endpoints; --ignore-members=%s gives up its writes)", voter.Name)
			running = append(running, answer)
		}
	}
	return running
}
