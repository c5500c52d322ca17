package hedging

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"steadykv.example/steadykv/internal/kv/requestid"
)

func newConnectedPolicy() *Policy {
	p := New([]string{"0", "1"}, 1, startTime)
	for _, e := range p.Maintain(startTime).Dials {
		p.RecordConnection(e, Identity{ClusterID: 1, MemberID: uint64(1 + getIndex(e)), Incarnations: []uint64{1}}, 0, startTime)
	}
	p.Maintain(startTime)
	return p
}

func TestCallIsRejectedOnlyIfEveryCopyWas(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, now := newConnectedPolicy(), startTime
		for range 20 {
			kind := rapid.SampledFrom([]Kind{KindWrite, KindOnce}).Draw(t, "kind")
			c, pending, hasUnknownCopy := p.NewCall(kind, now), []int{}, false
			for range 30 {
				step, mayHaveEffect := p.Advance(&c, now), hasUnknownCopy || len(pending) > 0
				if step.Decision == DecisionRejected && mayHaveEffect || step.Decision == DecisionUnknown && (!hasUnknownCopy || len(pending) > 0) ||
					step.Target != nil && (kind == KindOnce && mayHaveEffect || slices.Contains(pending, step.CopyIndex)) {
					t.Fatalf("step %+v follows the unanswered copies %v, with hasUnknownCopy=%v", step, pending, hasUnknownCopy)
				}
				if step.Decision != DecisionPending {
					break
				}
				if step.Target != nil {
					pending = append(pending, step.CopyIndex)
				}
				if m := rapid.SampledFrom(p.members).Draw(t, "pinged"); m.isPingPending {
					p.RecordPing(m, now)
				}
				now = step.WakeTime
				if len(pending) > 0 && rapid.IntRange(0, 2).Draw(t, "ends") == 2 {
					position, outcome := rapid.IntRange(0, len(pending)-1).Draw(t, "copy"), Outcome(rapid.IntRange(int(OutcomeRedirect), int(OutcomeLoss)).Draw(t, "outcome"))
					p.RecordOutcome(&c, pending[position], outcome, now)
					pending, hasUnknownCopy = slices.Delete(pending, position, position+1), hasUnknownCopy || outcome == OutcomeError || outcome == OutcomeLoss
				}
				if c.MayHaveEffect() != (hasUnknownCopy || len(pending) > 0) {
					t.Fatalf("MayHaveEffect is %v", c.MayHaveEffect())
				}
			}
			p.FinishCall(&c, now)
		}
	})
}

func TestCallAtAnUnresponsiveMemberNeedsNoBudget(t *testing.T) {
	for _, isUnresponsive := range []bool{false, true} {
		p := newConnectedPolicy()
		p.budget.credit = 0
		c, primary := p.NewCall(KindWrite, startTime), p.SelectMember()
		for now := startTime; now.Sub(startTime) < 20*time.Millisecond; {
			step := p.Advance(&c, now)
			for _, m := range step.Pings {
				if m != primary || !isUnresponsive {
					p.RecordPing(m, now)
				}
			}
			now = step.WakeTime
		}
		if isCopied := c.CountPendingCopies() == 2; isCopied != isUnresponsive {
			t.Errorf("isCopied is %v, and isSilent %v", isCopied, isUnresponsive)
		}
	}
}

func TestShedCallsAreRepeatedOnlyWithinTheBudgetOrForALightCaller(t *testing.T) {
	for isLight, expected := range map[bool]int{false: 1, true: maxLightShedCount} {
		p, now := newConnectedPolicy(), startTime
		c := p.NewCall(KindWrite, now)
		p.budget.credit, c.IsLight = 0, isLight
		for step := p.Advance(&c, now); step.Decision != DecisionRejected; step = p.Advance(&c, now) {
			now = step.WakeTime
			if step.Target != nil {
				p.RecordOutcome(&c, step.CopyIndex, OutcomeShed, now)
			}
		}
		if c.sentCount != expected {
			t.Errorf("sent %d copies with isLight=%v, expected %d", c.sentCount, isLight, expected)
		}
	}
}

func TestBurstOfShedCallsGetsOneCopy(t *testing.T) {
	p := newConnectedPolicy()
	for range 1000 {
		c := p.NewCall(KindWrite, startTime)
		for step := p.Advance(&c, startTime); step.Target != nil; step = p.Advance(&c, startTime) {
			p.RecordOutcome(&c, step.CopyIndex, OutcomeShed, startTime)
		}
	}
	if p.Statistics.HedgedCopies != 1 {
		t.Errorf("sent %d copies, expected 1", p.Statistics.HedgedCopies)
	}
}

func TestSlotsNeverRepeatAnIDOrShareASlot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var slots Slots
		var held []requestid.ID
		sequences, sessionCount := map[requestid.ID]uint64{}, uint64(0)
		for range 200 {
			switch action := rapid.IntRange(0, 20).Draw(t, "action"); {
			case action == 20:
				slots.RemoveSession(requestid.Session{Index: sessionCount})
			case action%2 == 1 && len(held) > 0:
				slots.Release(held[0])
				held = held[1:]
			default:
				id, isFree := slots.Acquire()
				if !isFree {
					sessionCount++
					slots.AddSession(requestid.Session{Index: sessionCount}, requestid.MinSessionSlots)
					continue
				}
				slot := requestid.ID{Session: id.Session, Slot: id.Slot}
				isShared := slices.ContainsFunc(held, func(other requestid.ID) bool { return other.Session == id.Session && other.Slot == id.Slot })
				if isShared || id.Sequence <= sequences[slot] || id.Slot >= requestid.MinSessionSlots {
					t.Fatalf("acquired %+v while holding %+v", id, held)
				}
				held, sequences[slot] = append(held, id), id.Sequence
			}
		}
	})
}

func TestRemovedMemberIsReplacedByAnAddedOne(t *testing.T) {
	p := newConnectedPolicy()
	p.SetMembership([]Advertisement{{MemberID: 2, URLs: []string{"1"}}, {MemberID: 3, URLs: []string{"2"}}}, startTime)
	p.Maintain(startTime)
	now := startTime.Add(dialSpread)
	p.RecordConnection(p.Maintain(now).Dials[0], Identity{ClusterID: 1, MemberID: 3, Incarnations: []uint64{1}}, 0, now)
	if retired := p.Maintain(now).Retired; len(retired) != 1 || retired[0].Endpoint.URL != "0" {
		t.Errorf("retired %v, expected the member at 0", retired)
	}
}

func TestRejectedSpeculationFailsNoRedirectedCall(t *testing.T) {
	p, now := newConnectedPolicy(), startTime
	c := p.NewCall(KindWrite, now)
	first := p.Advance(&c, now)
	now = first.WakeTime
	speculative := p.Advance(&c, now)
	if speculative.LateAfter == 0 {
		t.Fatalf("step=%+v, expected a speculative copy", speculative)
	}
	p.RecordOutcome(&c, first.CopyIndex, OutcomeRedirect, now)
	p.RecordOutcome(&c, speculative.CopyIndex, OutcomeShed, now)
	if step := p.Advance(&c, now); step.Target != speculative.Target || step.LateAfter != 0 {
		t.Errorf("step=%+v, expected an unconditional copy for the second member", step)
	}
}
