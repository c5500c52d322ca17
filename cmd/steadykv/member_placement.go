package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/member"
)

// inactivityDelay precedes the status that can-stop evaluates, so that a member that was killed just before is unresponsive in it.
const inactivityDelay = 500 * time.Millisecond

// memberSelection has the flags of a command that applies to the members in its arguments, or to a zone.
type memberSelection struct {
	clientFlags
	zone string
}

func (s *memberSelection) registerZone(command *cobra.Command) {
	command.Flags().StringVar(&s.zone, "zone", "", "select every member of this zone")
}

// selectedMembers is a memberSelection in one status.
type selectedMembers struct {
	client *http.Client
	// running has the endpoints that answered, and view is the most current of their responses.
	running []endpointStatus
	view    *member.Status
	members []member.MemberStatus
}

// resolve finds the members with names, which may also be hexadecimal IDs, and those of the zone.
func (s *memberSelection) resolve(ctx context.Context, names []string) (selected selectedMembers, err error) {
	if len(names) == 0 && s.zone == "" {
		return selected, errors.New("no member is named")
	}
	if selected.client, err = s.newHTTPClient(); err != nil {
		return selected, err
	}
	if selected.running, err = findRunningEndpoints(ctx, &s.clientFlags, selected.client); err != nil {
		return selected, err
	}
	selected.view = selectView(selected.running)
	isSelected := map[uint64]bool{}
	for _, name := range names {
		id, err := findMemberID(selected.view, name)
		if err != nil {
			return selected, err
		}
		isSelected[id] = true
	}
	isInZone := func(known member.MemberStatus) bool { return s.zone != "" && known.Zone == s.zone }
	if s.zone != "" && !slices.ContainsFunc(selected.view.Members, isInZone) {
		return selected, fmt.Errorf("no member is in zone %q; run `steadykv status`", s.zone)
	}
	selected.members = slices.DeleteFunc(slices.Clone(selected.view.Members), func(known member.MemberStatus) bool { return !isSelected[known.ID] && !isInZone(known) })
	return selected, nil
}

func findMemberID(view *member.Status, name string) (uint64, error) {
	var ids []uint64
	for _, known := range view.Members {
		if known.Name == name && name != "" || strconv.FormatUint(known.ID, 16) == name {
			ids = append(ids, known.ID)
		}
	}
	if len(ids) != 1 {
		return 0, fmt.Errorf("%d members have the name or ID %q, expected 1; run `steadykv status`", len(ids), name)
	}
	return ids[0], nil
}

// setPlacement sets the query parameter of api.PlacementPath to value for each selected member, and prints result for it.
func (s *memberSelection) setPlacement(command *cobra.Command, names []string, parameter string, value any, result string) error {
	selected, err := s.resolve(command.Context(), names)
	if err != nil {
		return err
	}
	for _, known := range selected.members {
		path := fmt.Sprintf("%s?%s=%x&%s=%v", api.PlacementPath, api.MemberParameter, known.ID, parameter, value)
		if err := commitThroughAny(command.Context(), &s.clientFlags, selected.client, selected.running, path); err != nil {
			return fmt.Errorf("%s: %w", formatMemberName(known), err)
		}
		fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", formatMemberName(known), result)
	}
	return nil
}

func newMemberSetCommand() *cobra.Command {
	const priorityFlag = "leader-priority"
	var selection memberSelection
	var priority int16
	command := &cobra.Command{
		Use:   "set NAME... --leader-priority N",
		Short: "Set which members should lead",
		Long: `Leadership moves to the healthy voter with the highest priority. The default is 0, and
negative numbers are allowed. A fault still moves it away, and it returns 30 s after
the member is healthy again, or later if faults recur.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			return selection.setPlacement(command, names, api.LeaderPriorityParameter, priority, fmt.Sprint("leader priority ", priority))
		},
	}
	selection.register(command)
	selection.registerCredentials(command)
	command.Flags().Int16Var(&priority, priorityFlag, 0, "from -32768 to 32767")
	_ = command.MarkFlagRequired(priorityFlag) // The flag exists.
	return command
}

func newCordonCommand(isCordoned bool) *cobra.Command {
	var selection memberSelection
	name, summary := "uncordon", "Let cordoned members take clients and leadership again"
	if isCordoned {
		name, summary = "cordon", "Move leadership and clients away from members, which keep voting"
	}
	command := &cobra.Command{
		Use:   name + " {NAME... | --zone ZONE}",
		Short: summary,
		Long: summary + `.

A cordoned member declines leadership, fails /readyz and drains the clients that have
another endpoint, also after a restart. Only a minority of the voters can be cordoned,
and they serve again while the others that are healthy are no majority.`,
		RunE: func(command *cobra.Command, names []string) error {
			return selection.setPlacement(command, names, api.CordonedParameter, isCordoned, name+"ed")
		},
	}
	selection.register(command)
	selection.registerCredentials(command)
	selection.registerZone(command)
	return command
}

func newCanStopCommand() *cobra.Command {
	var selection memberSelection
	command := &cobra.Command{
		Use:   "can-stop {NAME... | --zone ZONE}",
		Short: "Check that the other voters are a healthy majority",
		Long: `The exit status is 0 if the cluster has a leader, and a majority of its voters is healthy,
caught up, connected and not among the named members. Otherwise it is 1. The answer
reserves nothing, so run one maintenance at a time.`,
		RunE: func(command *cobra.Command, names []string) error {
			if err := wait.Sleep(command.Context(), inactivityDelay); err != nil {
				return err
			}
			selected, err := selection.resolve(command.Context(), names)
			if err != nil {
				return err
			}
			summary, err := checkStop(selected.view, selected.members)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "can stop:", summary)
			}
			return err
		},
	}
	selection.register(command)
	selection.registerZone(command)
	return command
}

// checkStop returns an error unless the voters of view keep serving without stopped.
func checkStop(view *member.Status, stopped []member.MemberStatus) (summary string, err error) {
	if view.Leader == 0 {
		return "", errors.New("cannot stop: the cluster has no leader")
	}
	voterCount := 0
	var healthy []member.MemberStatus
	var problems strings.Builder
	for _, known := range view.Members {
		if known.Role == "learner" || known.Health.IsLearner {
			continue
		}
		voterCount++
		if slices.ContainsFunc(stopped, func(other member.MemberStatus) bool { return other.ID == known.ID }) {
			continue
		}
		if problem := describeVoterProblem(known); problem != "" {
			fmt.Fprintf(&problems, "\n%s: %s", formatMemberName(known), escapeText(problem))
		} else {
			healthy = append(healthy, known)
		}
	}
	quorum := voterCount/2 + 1
	summary = fmt.Sprintf("%d healthy voters of %d would remain, and a quorum needs %d%s", len(healthy), voterCount, quorum, &problems)
	if len(healthy) < quorum {
		return "", errors.New("cannot stop: " + summary)
	}
	if err := checkQuorumLinks(healthy, quorum); err != nil {
		return "", fmt.Errorf("cannot stop: %s\n%w", summary, err)
	}
	return summary, nil
}

// checkQuorumLinks returns an error unless one of voters has links in both directions to enough of the others to form a quorum.
// A voter with a cut link is healthy while another one relays for it. Probes carry the state of all links, so one status suffices.
func checkQuorumLinks(voters []member.MemberStatus, quorum int) error {
	var problems strings.Builder
	var ids []uint64
	cutLinks := map[[2]uint64]bool{}
	for _, voter := range voters {
		ids = append(ids, voter.ID)
		for _, other := range voters {
			if reportsUnresponsive(voter, other.ID) {
				cutLinks[[2]uint64{voter.ID, other.ID}] = true
				fmt.Fprintf(&problems, "\n%s: receives no probes from %s", formatMemberName(voter), formatMemberName(other))
			}
		}
	}
	if raft.HasLinkedQuorum(ids, quorum, func(id, otherID uint64) bool { return cutLinks[[2]uint64{id, otherID}] }) {
		return nil
	}
	return fmt.Errorf("none of the healthy voters has links to a quorum%s", &problems)
}

func reportsUnresponsive(reporter member.MemberStatus, peerID uint64) bool {
	return slices.ContainsFunc(reporter.Health.Links, func(link health.LinkStatus) bool { return link.PeerID == peerID && link.IsUnresponsive })
}

// describeVoterProblem returns "" for a voter that a quorum can rely on.
func describeVoterProblem(known member.MemberStatus) string {
	switch report := known.Health.Report; {
	case !known.Health.HealthStatus.IsHealthy():
		return known.Health.HealthStatus.String()
	case !report.IsPromoted || !report.HasCompleteHistory:
		return "catching up"
	case !report.IsServing:
		return "lagging or stopping"
	default:
		return ""
	}
}
