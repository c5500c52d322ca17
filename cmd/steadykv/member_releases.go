package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/node/member"
)

var errEarlierRelease = errors.New("runs a release before 0.4.0, with which a recovery can lose the writes of a running voter or repeat a term")

// checkVoterReleases fails with errEarlierRelease if a running voter predates the rules of this release for a recovery.
// It includes the voters that only their peers hear, because a member passes the command on.
func checkVoterReleases(answers []endpointStatus) error {
	for _, answer := range answers {
		if answer.Status == nil {
			continue
		}
		for _, peer := range answer.Status.Members {
			isEarlier := peer.Health.IsHeard && isEarlierRelease(peer.Release)
			if peer.ID == answer.Status.ID {
				isEarlier = runsEarlierRelease(answer.Status)
			}
			if isEarlier && peer.Role != "learner" {
				return fmt.Errorf("member %s (%x) %w; start this release on its data directory, and repeat the command",
					escapeText(peer.Name), peer.ID, errEarlierRelease)
			}
		}
	}
	return nil
}

func isEarlierRelease(release string) bool {
	return release != version.Release && (strings.HasPrefix(release, "0.2.") || strings.HasPrefix(release, "0.3."))
}

// runsEarlierRelease also detects a build with another release name, which does not report the end of its log.
func runsEarlierRelease(status *member.Status) bool {
	lacksLogEnd := status.LogEnd.Index == 0 && status.DurableIndex > 0 && status.CatchUp == ""
	return status.Release == "" || isEarlierRelease(status.Release) || status.Release != version.Release && lacksLogEnd
}

// needsAcceptanceInFirstRelease is needsAcceptance for the status of release 0.2.0, which has neither Release nor Recovery.
func needsAcceptanceInFirstRelease(status *member.Status) bool {
	return status.Release == "" && slices.ContainsFunc(status.Errors, func(text string) bool { return strings.Contains(text, "accept-unverified-disks") })
}
