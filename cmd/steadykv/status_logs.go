package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"steadykv.example/steadykv/internal/node/member"
)

// listKnownMembers returns each member that a membership or a host record in responses has, once for each of those responses.
func listKnownMembers(responses []endpointStatus) (members []member.MemberStatus) {
	for _, response := range responses {
		if response.Status != nil {
			members = append(append(members, response.Status.Members...), response.Status.LaterMembers...)
		}
	}
	return members
}

// listMemberNames returns the sorted names of the known members that have no status in responses for which isExcluded holds.
func listMemberNames(responses []endpointStatus, isExcluded func(*member.Status) bool) (names []string) {
	for _, known := range listKnownMembers(responses) {
		if !slices.ContainsFunc(responses, func(response endpointStatus) bool {
			return response.Status != nil && response.Status.ID == known.ID && isExcluded(response.Status)
		}) {
			names = append(names, formatMemberName(known))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// writeLogEnds prints what the operator needs to choose the member from which a cluster without a quorum continues.
func writeLogEnds(output io.Writer, responses []endpointStatus) {
	hasLeader := func(response endpointStatus) bool { return response.Status != nil && response.Status.Leader != 0 }
	needsRecovery := func(response endpointStatus) bool { return response.Status != nil && response.Status.Recovery != "" }
	if slices.ContainsFunc(responses, hasLeader) && !slices.ContainsFunc(responses, needsRecovery) {
		return
	}
	for _, response := range responses {
		status := response.Status
		if status == nil || status.DiskLogEnd == nil {
			continue
		}
		fmt.Fprintf(output, "%s: the log ends at term %d, index %d on its disk", escapeText(status.Name), status.DiskLogEnd.Term, status.DiskLogEnd.Index)
		if status.LogEnd.Index > status.DiskLogEnd.Index {
			fmt.Fprintf(output, "; entries up to index %d are only in its memory, so repair that disk before you stop it", status.LogEnd.Index)
		}
		fmt.Fprintln(output)
	}
	if names := listMemberNames(responses, func(status *member.Status) bool { return status.DiskLogEnd != nil }); names != nil {
		fmt.Fprintf(output, "unknown logs, which can have later writes: %s; list each one that runs in --endpoints and let it load or catch up, "+
			"or stop it and run `steadykv snapshot export`\n", strings.Join(names, ", "))
	}
}
