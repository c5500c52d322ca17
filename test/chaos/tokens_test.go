package chaos

import (
	"fmt"
	"slices"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// startLogText is logged once by each start of a member.
const startLogText = "opened the data directory"

// stopToken is a token that has replaced a member's restart marker in this window.
type stopToken struct {
	holder *target
	// startCount is the number of the member's starts before the token. Only the next one can redeem it.
	startCount int
	// mayBeUnsynced means that the member was killed during its stop.
	mayBeUnsynced bool
}

// Few seeds reach this state, in which a majority was neither rebooted nor corrupted and still needs the operator.
func TestOperatorRecoversFromErasureOfTokenHolder(t *testing.T) {
	r := newRun(t, clusterShape{voterCount: 3})
	killed, terminated, holder := r.targets[0], r.targets[1], r.targets[2]
	for terminated.token == nil || terminated.token.mayBeUnsynced {
		// A stop takes no token if its poll times out.
		r.recoverCluster()
		r.stop(killed)
		r.terminateWithin(terminated, harness.Timeout)
		if r.totals["terminate"] > 10 {
			t.Fatal("no stop left a token")
		}
	}
	r.stop(holder)
	harness.RequireNoError(t, holder.Erase())
	holder.wasCorrupted = true
	for _, current := range r.targets {
		r.heal(current)
	}
	r.requireProgress()
	r.recoverCluster()
	if r.totals["lost token"] == 0 || r.totals["accept-unverified-disks"] == 0 {
		t.Errorf("totals=%v, expected a lost token and the operator's command", r.totals)
	}
	r.load.Finish(r.listMembers()...)
}

// countTokens returns how many tokens current has left with each member.
func (r *run) countTokens(current *target) map[*target]int {
	counts := map[*target]int{}
	for _, holder := range r.targets {
		counts[holder] = r.cluster.CountInLog(current.Member, fmt.Sprintf(`its disk at the next start","holder":"%x"`, holder.id))
	}
	return counts
}

// needsOperatorForLostTokens reports whether the members in verified are a majority only with disks whose
// tokens cannot be redeemed, and one of them asks for the operator, as journal/restart-rules.md requires then.
func (r *run) needsOperatorForLostTokens(verified []*target) bool {
	remaining := slices.Clone(verified)
	hasLostToken := func(current *target) bool {
		token := current.token
		return token != nil && r.cluster.ReadStatus(current.Member).DiskStatus == "unverified" &&
			(token.mayBeUnsynced || !slices.Contains(remaining, token.holder) || r.cluster.CountInLog(current.Member, startLogText) > token.startCount+1)
	}
	for index := slices.IndexFunc(remaining, hasLostToken); index >= 0; index = slices.IndexFunc(remaining, hasLostToken) {
		remaining = slices.Delete(remaining, index, index+1)
	}
	needsOperator := len(remaining) <= r.voterCount/2 &&
		slices.ContainsFunc(verified, func(current *target) bool { return harness.NeedsOperator(r.cluster.ReadStatus(current.Member)) })
	if needsOperator {
		r.recordStep("lost token")
	}
	return needsOperator
}
