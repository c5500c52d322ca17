package formation

import (
	"slices"
	"time"
)

// ServingReports has the reports of an earlier cluster's members that they serve, for which a restored member waits or stops.
//
// A voter's report stops it at once. A learner reports the same for a while after its voters are lost, and so does a member that has just resumed.
// Such a report is provisional: it stops the restored member unless its sender withdraws it in time. Silence withdraws nothing,
// because an outage of the earlier cluster must not let a restored member that knows of it replace it.
type ServingReports struct {
	// Timeout is the time in which a provisional report can be withdrawn.
	Timeout time.Duration
	// HasAwaitedMember makes the reports of voters provisional too. It is set once a forced member has waited for a loading or paused one.
	HasAwaitedMember bool
	// pending has one report for each sender. Its length is bounded by the members that answer or dial within Timeout.
	pending []servingReport
}

type servingReport struct {
	sender   Identity
	deadline time.Time
}

// Update takes the current responses and dials, and those of them that CheckPredecessors returns as serving.
// If hasPausedPeer, no report is withdrawn, because its sender may lack a leader only for the pause.
func (r *ServingReports) Update(running, serving []Identity, hasPausedPeer bool, now time.Time) {
	r.pending = slices.DeleteFunc(r.pending, func(report servingReport) bool {
		return !hasPausedPeer && slices.ContainsFunc(running, report.isFrom) && !slices.ContainsFunc(serving, report.isFrom)
	})
	for _, sender := range serving {
		report := servingReport{sender, now.Add(r.Timeout)}
		if sender.Position.Configuration.IsVoter(sender.ID) && !r.HasAwaitedMember {
			report.deadline = now
		}
		if !slices.ContainsFunc(r.pending, func(earlier servingReport) bool { return earlier.isFrom(sender) }) {
			r.pending = append(r.pending, report)
		}
	}
}

func (r servingReport) isFrom(member Identity) bool {
	return member.ClusterID == r.sender.ClusterID && member.ID == r.sender.ID
}

// FindSender returns the sender of the report with the earliest deadline, or nil. The restored member must stop if isFinal, and otherwise wait.
func (r *ServingReports) FindSender(now time.Time) (sender *Identity, isFinal bool) {
	if len(r.pending) == 0 {
		return nil, false
	}
	first := slices.MinFunc(r.pending, func(a, b servingReport) int { return a.deadline.Compare(b.deadline) })
	return &first.sender, !now.Before(first.deadline)
}

// ServingPredecessor identifies the sender of a final report.
type ServingPredecessor struct {
	ClusterID  uint64
	MemberName string
}

// AddServingPredecessor returns i with a final report for the initial members among responses, which with i are a majority.
// Those that start later are too few to form the cluster, and may belong to a repeated restore.
func (i Identity) AddServingPredecessor(serving ServingPredecessor, responses []Identity) Identity {
	i.ServingPredecessor, i.ReportRecipients = serving, nil
	for _, response := range responses {
		i.ReportRecipients = append(i.ReportRecipients, ReplacedMember{response.ID, response.Nonce})
	}
	return i
}

// IsRecipientOf reports whether the final report of sender is for the process of i.
func (i Identity) IsRecipientOf(sender Identity) bool {
	return slices.Contains(sender.ReportRecipients, ReplacedMember{i.ID, i.Nonce})
}

// AdoptServingPredecessor returns i with the final report for which another initial member of its restore is about to exit, if responses has one for i.
func (i Identity) AdoptServingPredecessor(responses []Identity) (_ Identity, isFound bool) {
	for _, response := range responses {
		if i.IsRecipientOf(response) && response.StateDigest == i.StateDigest && i.Position.Configuration.FindMember(response.ID) != nil {
			i.ServingPredecessor, i.ReportRecipients = response.ServingPredecessor, response.ReportRecipients
			return i, true
		}
	}
	return i, false
}
