package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"steadykv/internal/api"
	"steadykv/internal/raft"
)

// findLongestLog returns the end of the longest log of a voter in answers. It fails
// if the log of a running member is unknown, because a recovery could give up its writes.
func findLongestLog(answers []endpointStatus) (longest raft.LogEnd, err error) {
	for _, answer := range answers {
		switch status := answer.Status; {
		case status == nil && !answer.isUnreachable:
			return longest, fmt.Errorf("the log of %s is unknown, although it accepts connections: %s; repair or stop that member",
				escapeText(answer.Endpoint), escapeText(answer.Error))
		case isStarting(answer):
			return longest, fmt.Errorf("the log of %s is unknown, because it is still %s; wait for that member%s",
				escapeText(answer.Endpoint), escapeText(status.Phase), formatStatusErrors([]endpointStatus{answer}))
		case status != nil && status.LogEnd.Compare(longest) > 0:
			longest = status.LogEnd
		}
	}
	return longest, nil
}

func isStarting(answer endpointStatus) bool {
	return answer.Status != nil && answer.Status.Phase != "" && answer.Status.Phase != "running"
}

// findStartingPeers returns the answers of the silent peers of the members in answers that have not loaded their data yet.
func findStartingPeers(ctx context.Context, client *http.Client, answers []endpointStatus) []endpointStatus {
	// The members choose these URLs, so they get no password.
	var peers clientFlags
	names := map[string]string{}
	for _, answer := range answers {
		if answer.Status == nil {
			continue
		}
		for _, peer := range answer.Status.Members {
			for _, url := range peer.ClientURLs {
				if _, isListed := names[url]; !isListed && !peer.Health.IsHeard {
					peers.endpoints, names[url] = append(peers.endpoints, url), peer.Name
				}
			}
		}
	}
	return slices.DeleteFunc(peers.requestAll(ctx, client, http.MethodGet, api.StatusPath), func(answer endpointStatus) bool {
		return !isStarting(answer) || answer.Status.Name != names[answer.Endpoint]
	})
}
