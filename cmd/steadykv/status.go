package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/peer/transport"
)

const (
	statusWatchInterval = time.Second
	clearScreen         = "\x1b[H\x1b[2J"
)

func newStatusCommand() *cobra.Command {
	var flags clientFlags
	var shouldWatch bool
	var format outputFormat
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each member's role, lag, disk, links and catch-up progress",
		Long: `Show each member's role, lag, disk, links and catch-up progress, and why leadership last
moved. One voter describes the whole cluster; more add each member's own details.

LAG is revisions behind the most advanced member. FSYNC is the mean and the recent peak.
LOSS is the median over the member's links, inbound and outbound.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := flags.newHTTPClient()
			if err != nil {
				return err
			}
			ctx, output := command.Context(), command.OutOrStdout()
			for {
				responses := flags.requestAll(ctx, client, http.MethodGet, api.StatusPath)
				if ctx.Err() != nil {
					return nil
				}
				if err := printStatus(output, responses, format.isJSON, shouldWatch && isTerminal(output)); err != nil {
					return err
				}
				if !shouldWatch {
					if selectView(responses) == nil {
						return errors.New("no endpoint answered; check --endpoints and the TLS flags")
					}
					return checkSingleCluster(responses)
				}
				if err := checkSingleCluster(responses); err != nil {
					command.PrintErrln(err)
				}
				select {
				case <-ctx.Done():
					return nil
				case <-time.After(statusWatchInterval):
				}
			}
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&shouldWatch, "watch", false, "refresh every second")
	format.register(command)
	return command
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

func printStatus(output io.Writer, responses []endpointStatus, isJSON, shouldClear bool) error {
	if isJSON {
		for _, response := range responses {
			addHexadecimalIDs(response.Status)
		}
		return json.NewEncoder(output).Encode(responses)
	}
	var text strings.Builder
	if shouldClear {
		text.WriteString(clearScreen)
	}
	if view := selectView(responses); view != nil && len(view.Members) > 0 {
		writeSummary(&text, view, responses)
		writeMembers(&text, view, responses)
	}
	writeNotes(&text, responses)
	writeLogEnds(&text, responses)
	_, err := io.WriteString(output, text.String())
	return err
}

// addHexadecimalIDs adds the IDs in etcdctl's form, because many JSON parsers round 64-bit numbers. status may be nil.
func addHexadecimalIDs(status *member.Status) {
	if status == nil {
		return
	}
	status.IDHex, status.ClusterIDHex, status.LeaderHex = fmt.Sprintf("%x", status.ID), fmt.Sprintf("%x", status.ClusterID), fmt.Sprintf("%x", status.Leader)
	for i := range status.Members {
		status.Members[i].IDHex = fmt.Sprintf("%x", status.Members[i].ID)
	}
}

// selectView returns the status of the endpoint with the most current view of the cluster, or nil.
func selectView(responses []endpointStatus) *member.Status {
	getRank := func(status *member.Status) int {
		if status.Leader != 0 && status.Leader == status.ID {
			return 3
		}
		// A replica hears only the voters and its group.
		if status.Leader != 0 && status.Source == 0 {
			return 2
		}
		return int(min(status.Leader, 1))
	}
	var best *member.Status
	for _, response := range responses {
		if status := response.Status; status != nil && (best == nil || cmp.Or(cmp.Compare(status.Term, best.Term), getRank(status)-getRank(best)) > 0) {
			best = status
		}
	}
	return best
}

func writeSummary(output io.Writer, view *member.Status, responses []endpointStatus) {
	leader := "none"
	for _, known := range view.Members {
		if known.ID == view.Leader {
			leader = cmp.Or(known.Name, fmt.Sprintf("%x", known.ID))
		}
	}
	reason := view.LeaderChangeReason
	for _, response := range responses {
		if status := response.Status; status != nil && status.LastHandoff != nil && status.LastHandoff.Term+1 == view.Term {
			reason = fmt.Sprintf("%s handed off %v ago: %s", status.Name, status.LastHandoff.Age.Round(time.Second), status.LastHandoff.Reason)
		}
	}
	fmt.Fprintf(output, "cluster %x  version %d  term %d  revision %d  leader %s\nlast leader change: %s\n",
		view.ClusterID, view.ClusterVersion, view.Term, view.Revision, escapeText(leader), escapeText(reason))
	if view.DiskCopies != "" {
		fmt.Fprintf(output, "disk copies: %s\n", escapeText(view.DiskCopies))
	}
	for _, alarm := range view.Alarms {
		fmt.Fprintf(output, "alarm: %s\n", escapeText(alarm))
	}
	for _, known := range view.Members {
		if known.RiseBlocker != "" {
			fmt.Fprintf(output, "the cluster version stays %d: %s %s\n", view.ClusterVersion,
				formatMemberName(known), describeRiseBlocker(known))
		}
	}
	fmt.Fprintln(output)
}

func formatMemberName(known member.MemberStatus) string {
	return escapeText(cmp.Or(known.Name, fmt.Sprintf("%x", known.ID)))
}

func describeRiseBlocker(known member.MemberStatus) string {
	switch known.RiseBlocker {
	case raft.BlockerUnresponsive:
		return fmt.Sprintf("does not answer; start it, or run `etcdctl member remove %x`", known.ID)
	case raft.BlockerOldRelease:
		if known.Release == "" {
			return "runs an earlier release"
		}
		return "runs release " + escapeText(known.Release)
	case raft.BlockerHeld:
		return "has a lower --max-cluster-version"
	default:
		return "is catching up"
	}
}

// findRelease prefers a member's own response, because only the leader hears from every member.
func findRelease(known member.MemberStatus, responses []endpointStatus) string {
	for _, response := range responses {
		if response.Status != nil && response.Status.ID == known.ID && response.Status.Release != "" {
			return response.Status.Release
		}
	}
	return cmp.Or(known.Release, "-")
}

func writeMembers(output io.Writer, view *member.Status, responses []endpointStatus) {
	var latestRevision int64
	for _, known := range view.Members {
		latestRevision = max(latestRevision, known.Health.Report.Revision)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tID\tROLE\tMODE\tLAG\tFSYNC\tLOSS\tLINK\tVERDICT\tCATCH-UP\tZONE\tPRIORITY\tRELEASE")
	byName := func(a, b member.MemberStatus) int { return cmp.Compare(a.Name, b.Name) }
	for _, known := range slices.SortedFunc(slices.Values(view.Members), byName) {
		cells := []string{cmp.Or(known.Name, "(unstarted)"), fmt.Sprintf("%x", known.ID), known.Role, "-", "-", "-", "-", "-", "silent", "-", cmp.Or(known.Zone, "-"), fmt.Sprint(known.LeaderPriority), findRelease(known, responses)}
		if known.IsCordoned {
			cells[2] += ",cordoned"
		}
		if known.Link != nil {
			cells[7] = formatLink(known.Link)
		}
		if known.IsUnlinked {
			cells[8] = "unknown (ask a voter)"
		}
		if measured := known.Health; measured.IsReachable {
			cells[3] = known.Mode
			cells[4] = fmt.Sprint(latestRevision - measured.Report.Revision)
			cells[5] = formatMillis(measured.Disk.MeanSync) + "/" + formatMillis(measured.Disk.PeakSync) + " ms"
			cells[6] = formatLoss(view, known)
			cells[8] = measured.HealthStatus.String()
			cells[9] = formatCatchUp(measured.Report.CatchUp)
		}
		for i := range cells {
			cells[i] = escapeText(cells[i])
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	table.Flush()
	fmt.Fprintln(output)
}

func formatMillis(duration time.Duration) string {
	return fmt.Sprintf("%.1f", float64(duration)/float64(time.Millisecond))
}

func formatLink(link *transport.LinkStats) string {
	if link.Mode == transport.ModeDown {
		return string(link.Mode)
	}
	return fmt.Sprintf("%v %s ms", link.Mode, formatMillis(link.RoundTrip))
}

// formatLoss uses lower medians, so that one lossy member does not appear in its peers' rows.
func formatLoss(view *member.Status, subject member.MemberStatus) string {
	var inbound, outbound []float64
	for _, receiver := range view.Members {
		for _, link := range receiver.Health.Links {
			switch {
			case !receiver.Health.IsReachable || link.IsUnresponsive:
			case receiver.ID == subject.ID:
				inbound = append(inbound, link.ReceiveLoss)
			case link.PeerID == subject.ID:
				outbound = append(outbound, link.ReceiveLoss)
			}
		}
	}
	formatMedian := func(losses []float64) string {
		if len(losses) == 0 {
			return "-"
		}
		slices.Sort(losses)
		return fmt.Sprintf("%.0f%%", 100*losses[(len(losses)-1)/2])
	}
	return formatMedian(inbound) + "/" + formatMedian(outbound)
}

func formatCatchUp(progress health.CatchUp) string {
	if progress.Phase == 0 {
		return "-"
	}
	const megabyte = 1e6
	text := fmt.Sprintf("%.0f MB at %.1f MB/s", float64(progress.TransferredBytes)/megabyte, float64(progress.BytesPerSecond)/megabyte)
	if progress.BytesPerSecond > 0 && progress.RemainingBytes > 0 {
		text += fmt.Sprintf(", %v left", time.Duration(progress.RemainingBytes/progress.BytesPerSecond)*time.Second)
	}
	return text
}

// writeNotes prints what each endpoint says about itself, if it is not simply serving.
func writeNotes(output io.Writer, responses []endpointStatus) {
	for _, response := range responses {
		subject, notes := response.Endpoint, []string{response.Error}
		if status := response.Status; status != nil {
			subject, notes = status.Name, append([]string{status.ModeReason, status.CatchUp}, status.Errors...)
			if len(status.Members) == 0 {
				notes = append(notes, status.Phase)
			}
		}
		for _, note := range notes {
			if note != "" {
				fmt.Fprintf(output, "%s: %s\n", escapeText(subject), escapeText(note))
			}
		}
	}
}
