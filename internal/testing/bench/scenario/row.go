package scenario

import (
	"fmt"
	"strings"
)

// RowHeading names the fields of FormatRow.
const RowHeading = "fault p99 worst-second failed lost-leases hung/moved-streams leader-changes+recovery handoff drain victim/healthy-drains spread steal"

// RowPrefix starts a row among the progress lines.
const RowPrefix = "ROW "

// maxRelayLag is the Run.RelayLag above which a row says that its delay was longer than requested.
const maxRelayLag = 5

// FormatRow returns the main figures of a run in about 70 characters. Times are in ms.
// events has the p99 of watch delivery and its worst second, and resume the first end of a watch stream and the longest resumption.
func FormatRow(run Run) string {
	name := run.Fault
	if run.Role != "" {
		name += ":" + string(run.Role)
	}
	name = strings.NewReplacer(":"+string(RoleLeader), ":L", string(RoleFollower), "F").Replace(name)
	r, reaction := run.Result, run.Reaction
	if r == nil {
		message, _, _ := strings.Cut(run.Error, "\n")
		return fmt.Sprintf("%s %s: %.100s", name, formatWriteP99(run), message)
	}
	row := fmt.Sprintf("%s %s %s %d %d %d/%d %d+%d %s %s %d/%d %s %.0f%%", name, r.Writes.P99, r.WorstSecondP99, r.CountFailedCalls(), r.LostLeases,
		r.HungWatchStreams, r.WatchStreamRestarts+r.KeepAliveStreamRestarts, len(r.LeaderChanges), r.RecoveryLeaderChanges,
		formatDelay(reaction.HandoffDelay), formatDelay(reaction.DrainDelay), reaction.FaultTargetDrains, reaction.HealthyDrains, reaction.formatSpread(), 100*r.StealShare)
	if r.Writes.SlowCount > 0 {
		row += fmt.Sprintf(" slow=%d", r.Writes.SlowCount)
	}
	if run.KilledCalls > 0 {
		row += fmt.Sprintf(" failed-on-survivors=%d", r.CountFailedCalls()-run.KilledCalls)
	}
	if r.WatchDelivery.Count > 0 {
		row += fmt.Sprintf(" events=%s/%s", r.WatchDelivery.P99, r.WorstSecondWatchP99)
	}
	if o := r.Outage; o.Resumptions.Count > 0 {
		row += fmt.Sprintf(" resume=%s+%s", o.FirstStreamEnd, o.Resumptions.Max)
	}
	if r.Proxies.Calls > 0 {
		row += fmt.Sprintf(" watch=%s gap=%s copies=%.1f%% load=%s", r.WatchDelivery.Max, formatDelay(r.LongestCommitGap), r.Proxies.GetCopyPercentage(), reaction.formatLoadSpread(run.FaultTargets))
	}
	if r.ProxyCPUPerWrite > 0 {
		row += fmt.Sprintf(" cpu=%.3f", float64(r.ProxyCPUPerWrite))
	}
	if repeated := run.RepeatedWrites; repeated != nil {
		row += fmt.Sprintf(" repeated-p99=%s", repeated.P99)
	}
	if run.RelayLag > maxRelayLag {
		row += fmt.Sprintf(" relay-lag=%s", run.RelayLag)
	}
	if r.WrongAnswers > 0 {
		row += fmt.Sprintf(" WRONG=%d", r.WrongAnswers)
	}
	return row
}

// FormatRows returns one FormatRow for each run, grouped by server.
func FormatRows(runs []Run) string {
	lines := []string{RowHeading}
	for _, serverRuns := range groupByServer(runs) {
		lines = append(lines, serverRuns[0].Server+":")
		for _, run := range serverRuns {
			lines = append(lines, FormatRow(run))
		}
	}
	return strings.Join(lines, "\n") + "\n"
}
