package health

import (
	"fmt"
	"time"
)

// Code names a condition. Its number is part of the probe format and its name is
// part of logs and status, so neither may change. A lower code takes precedence.
type Code uint8

// The conditions; docs/health.md lists their thresholds.
const (
	CodeHealthy        Code = iota
	CodeSilent              // a peer's probes do not arrive here
	CodeIsolated            // the member does not hear a quorum
	CodeSendBlocked         // most peers do not hear the member
	CodeDiskFull            // writes fail for lack of space
	CodeDiskHung            // a sync has run for several seconds
	CodeDiskStalled         // a sync has run far longer than the peers' syncs
	CodeDiskSlow            // syncs are repeatedly slow
	CodeCPUStarved          // the member's ticks are late
	CodeSendLoss            // packets from the member are lost
	CodeReceiveLoss         // packets to the member are lost
	CodeLinkDelay           // the round trip to most peers is long
	CodeSendBacklog         // messages from the member stay unacknowledged
	CodeReceiveBacklog      // messages to the member stay unacknowledged
	CodeBufferFilling       // only as a handoff reason: unsynced entries accumulate
	CodeSendDelay           // the member's probes are overdue at most peers, whose own arrive
	codeCount
)

type unit uint8

const (
	unitSeconds unit = iota
	unitShare
	unitCount
)

// confirmationProbes is the number of consecutive ticks for which a condition
// must hold if a pause of the local process can imitate it: on resuming, the
// member acts on old probes until it has read the new ones.
const confirmationProbes = 10

// sendDelayProbes can be lower, because that rule uses only new probes.
const sendDelayProbes = 4

var codeDetails = [codeCount]struct {
	name, quantity string
	unit           unit
	// requiredCount is the number of consecutive ticks that activate the condition.
	requiredCount int
}{
	CodeHealthy:        {name: "healthy"},
	CodeSilent:         {"silent", "silence", unitSeconds, 1},
	CodeIsolated:       {"isolated", "silent_voters", unitCount, confirmationProbes},
	CodeSendBlocked:    {"send_blocked", "unreached_voters", unitCount, confirmationProbes},
	CodeDiskFull:       {name: "disk_full", requiredCount: 1},
	CodeDiskHung:       {"disk_hung", "pending", unitSeconds, 1},
	CodeDiskStalled:    {"disk_stalled", "pending", unitSeconds, 1},
	CodeDiskSlow:       {"disk_slow", "peak_sync", unitSeconds, 1},
	CodeCPUStarved:     {"cpu_starved", "cpu_wait", unitShare, confirmationProbes},
	CodeSendLoss:       {"send_loss", "loss", unitShare, 1},
	CodeReceiveLoss:    {"receive_loss", "loss", unitShare, 1},
	CodeLinkDelay:      {"link_delay", "round_trip", unitSeconds, confirmationProbes},
	CodeSendBacklog:    {"send_backlog", "unacknowledged", unitSeconds, confirmationProbes},
	CodeReceiveBacklog: {"receive_backlog", "unacknowledged", unitSeconds, confirmationProbes},
	CodeBufferFilling:  {"buffer_filling", "fill", unitShare, 1},
	CodeSendDelay:      {"send_delay", "overdue", unitSeconds, sendDelayProbes},
}

// String returns the stable name of c.
func (c Code) String() string { return codeDetails[c].name }

// MarshalText encodes c as its name.
func (c Code) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText decodes the name of a Code.
func (c *Code) UnmarshalText(text []byte) error {
	for code := range codeCount {
		if code.String() == string(text) {
			*c = code
			return nil
		}
	}
	return fmt.Errorf("unknown health code %q", text)
}

// Verdict is the active condition of a member that takes precedence.
type Verdict struct {
	Code Code `json:"code"`
	// Duration is the time since the condition began.
	Duration time.Duration `json:"duration"`
	// Value is the last measurement that reached Threshold. Both are in seconds,
	// a share from 0 to 1 or a count, depending on Code.
	Value     float64 `json:"value"`
	Threshold float64 `json:"threshold"`

	conditions uint32 // bit c is set if the condition with Code c is active
}

// IsHealthy reports whether no condition is active.
func (v Verdict) IsHealthy() bool { return v.Code == CodeHealthy }

// Has reports whether the condition code is active, even if another takes precedence.
func (v Verdict) Has(code Code) bool { return v.conditions&(1<<code) != 0 }

// HasDiskFault reports whether any disk condition is active.
func (v Verdict) HasDiskFault() bool {
	return v.Has(CodeDiskFull) || v.Has(CodeDiskHung) || v.Has(CodeDiskStalled) || v.Has(CodeDiskSlow)
}

// HasLoss reports whether the member loses packets in either direction.
func (v Verdict) HasLoss() bool { return v.Has(CodeSendLoss) || v.Has(CodeReceiveLoss) }

// HasSlowLinks reports whether the member's links have a long delay, or a backlog
// that loss does not explain, as under a bandwidth cap.
func (v Verdict) HasSlowLinks() bool {
	return v.Has(CodeLinkDelay) || v.Has(CodeSendDelay) || (!v.HasLoss() && (v.Has(CodeSendBacklog) || v.Has(CodeReceiveBacklog)))
}

// HasLinkFault reports whether any network condition is active.
func (v Verdict) HasLinkFault() bool {
	return v.HasLoss() || v.HasSlowLinks() || v.Has(CodeSilent) || v.Has(CodeIsolated) || v.Has(CodeSendBlocked)
}

// String returns a text such as "disk_stalled pending=1.2s threshold=500ms".
func (v Verdict) String() string {
	details := codeDetails[v.Code]
	if details.quantity == "" {
		return details.name
	}
	return fmt.Sprintf("%s %s=%s threshold=%s", details.name, details.quantity, details.unit.format(v.Value), details.unit.format(v.Threshold))
}

func (u unit) format(value float64) string {
	switch u {
	case unitSeconds:
		return time.Duration(value * float64(time.Second)).Round(time.Millisecond).String()
	case unitShare:
		return fmt.Sprintf("%.1f%%", 100*value)
	}
	return fmt.Sprintf("%.0f", value)
}

// measurement is the result of one rule. The rule fires if value reaches a
// nonzero threshold, so the zero value means that the rule does not apply.
type measurement struct{ value, threshold float64 }

func compareDurations(value, threshold time.Duration) measurement {
	return measurement{value.Seconds(), threshold.Seconds()}
}

func (m measurement) isExceeded() bool { return m.threshold > 0 && m.value >= m.threshold }

// conditionState adds confirmation and hysteresis to one rule.
type conditionState struct {
	isActive              bool
	consecutiveCount      int
	startedAt, exceededAt time.Duration
	last                  measurement
}

func (c *conditionState) update(now time.Duration, current measurement, requiredCount int, healthyWindow time.Duration) {
	if current.isExceeded() {
		c.consecutiveCount++
	} else {
		c.consecutiveCount = 0
	}
	if c.consecutiveCount >= requiredCount {
		if !c.isActive {
			c.isActive, c.startedAt = true, now
		}
		c.exceededAt, c.last = now, current
	} else if now-c.exceededAt >= healthyWindow {
		c.isActive = false
	}
}

func (m *Monitor) updateVerdict(now time.Duration) {
	measurements := m.evaluateRules(now)
	verdict := Verdict{}
	for code := codeCount - 1; code > CodeHealthy; code-- {
		healthyWindow := m.config.HealthyWindow
		if code == CodeIsolated || code == CodeSendBlocked {
			// These also hold while the peers are down or starting, which says
			// nothing about this member's future.
			healthyWindow = m.getSilenceTimeout()
		}
		requiredCount := codeDetails[code].requiredCount
		if code == CodeLinkDelay {
			// If every link is slow, the peers' reports of that are delayed as well.
			requiredCount += int(measurements[code].value / m.config.ProbeInterval.Seconds())
		}
		condition := &m.conditions[code]
		condition.update(now, measurements[code], requiredCount, healthyWindow)
		if condition.isActive {
			verdict = Verdict{code, now - condition.startedAt, condition.last.value, condition.last.threshold, verdict.conditions | 1<<code}
		}
	}
	m.row.verdict = verdict
}

// GetVerdict returns the verdict on the local member as of the last Tick.
func (m *Monitor) GetVerdict() Verdict { return m.row.verdict }
