package health

import (
	"fmt"
	"time"
)

// Code names a condition. Its number is part of the probe format and its name is
// part of logs and status, so neither may change. A lower code takes precedence,
// except that those of a Slowness come last.
type Code uint8

// The conditions; journal/health-verdicts.md lists their thresholds.
const (
	CodeHealthy        Code = iota
	CodeUnresponsive        // a peer's probes do not arrive here
	CodeIsolated            // the member does not hear a quorum
	CodeSendBlocked         // most peers do not hear the member
	CodeDiskFull            // writes fail for lack of space
	CodeDiskHung            // a sync has run for several seconds
	CodeDiskStalled         // a sync has run far longer than the peers' syncs
	CodeDiskSlow            // syncs are repeatedly slow
	CodeCPUStarved          // slow time, mostly from late timers
	CodeSendLoss            // packets from the member are lost
	CodeReceiveLoss         // packets to the member are lost
	CodeLinkDelay           // slow time, mostly from long round trips
	CodeSendBacklog         // slow time, mostly from unacknowledged messages
	CodeReceiveBacklog      // only from release 0.2.0
	CodeBufferFilling       // only as a handoff reason: unsynced entries accumulate
	CodeSendDelay           // only from release 0.2.0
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

// lossProbes lets the peers report an outage that all links had.
const lossProbes = 4

var codeDetails = [codeCount]struct {
	name, quantity string
	unit           unit
	// requiredCount is the number of consecutive ticks that activate the condition.
	requiredCount int
}{
	CodeHealthy:        {name: "healthy"},
	CodeUnresponsive:   {"silent", "silence", unitSeconds, 1},
	CodeIsolated:       {"isolated", "silent_voters", unitCount, confirmationProbes},
	CodeSendBlocked:    {"send_blocked", "unreached_voters", unitCount, confirmationProbes},
	CodeDiskFull:       {name: "disk_full", requiredCount: 1},
	CodeDiskHung:       {"disk_hung", "pending", unitSeconds, 1},
	CodeDiskStalled:    {"disk_stalled", "pending", unitSeconds, 1},
	CodeDiskSlow:       {"disk_slow", "peak_sync", unitSeconds, 1},
	CodeCPUStarved:     {"cpu_starved", "slow_time", unitSeconds, 1},
	CodeSendLoss:       {"send_loss", "loss", unitShare, lossProbes},
	CodeReceiveLoss:    {"receive_loss", "loss", unitShare, lossProbes},
	CodeLinkDelay:      {"link_delay", "slow_time", unitSeconds, 1},
	CodeSendBacklog:    {"send_backlog", "slow_time", unitSeconds, 1},
	CodeReceiveBacklog: {"receive_backlog", "unacknowledged", unitSeconds, 1},
	CodeBufferFilling:  {"buffer_filling", "fill", unitShare, 1},
	CodeSendDelay:      {"send_delay", "overdue", unitSeconds, 1},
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

// HealthStatus is the active condition of a member that takes precedence.
type HealthStatus struct {
	Code Code `json:"code"`
	// Duration is the time since the condition began.
	Duration time.Duration `json:"duration"`
	// Value is the last measurement that reached Threshold. Both are in seconds,
	// a share from 0 to 1 or a count, depending on Code.
	Value     float64 `json:"value"`
	Threshold float64 `json:"threshold"`

	conditions uint32 // bit c is set if the condition with Code c is active
}

// Slowness is what package routing concludes from a member's slow time.
type Slowness struct {
	// Code is CodeHealthy unless Time exceeds Threshold.
	Code            Code
	Time, Threshold time.Duration
	// Share is MemberStatus.SlowShare.
	Share float64
}

// AddSlowness returns v with the condition of slowness.
func (v HealthStatus) AddSlowness(slowness Slowness) HealthStatus {
	return v.addCondition(slowness.Code, 0, compareDurations(slowness.Time, slowness.Threshold))
}

// AddHungDisk returns v with the condition of a sync whose pendingAge has reached threshold.
func (v HealthStatus) AddHungDisk(pendingAge, threshold time.Duration) HealthStatus {
	return v.addCondition(CodeDiskHung, pendingAge-threshold, compareDurations(pendingAge, threshold))
}

// addCondition makes code the one that is shown if v is healthy.
func (v HealthStatus) addCondition(code Code, duration time.Duration, last measurement) HealthStatus {
	if code == CodeHealthy {
		return v
	}
	if v.IsHealthy() {
		v = HealthStatus{code, duration, last.value, last.threshold, 0}
	}
	v.conditions |= 1 << code
	return v
}

// IsHealthy reports whether no condition is active.
func (v HealthStatus) IsHealthy() bool { return v.Code == CodeHealthy }

// Has reports whether the condition code is active, even if another takes precedence.
func (v HealthStatus) Has(code Code) bool { return v.conditions&(1<<code) != 0 }

// HasDiskFault reports whether any disk condition is active.
func (v HealthStatus) HasDiskFault() bool {
	return v.Has(CodeDiskFull) || v.Has(CodeDiskHung) || v.Has(CodeDiskStalled) || v.Has(CodeDiskSlow)
}

// HasLoss reports whether the member loses packets in either direction.
func (v HealthStatus) HasLoss() bool { return v.Has(CodeSendLoss) || v.Has(CodeReceiveLoss) }

// GetLoss returns the share of lost probes if loss is the condition that takes precedence, and otherwise 0.
func (v HealthStatus) GetLoss() float64 {
	if v.Code != CodeSendLoss && v.Code != CodeReceiveLoss {
		return 0
	}
	return v.Value
}

// HasSlowLinks reports whether the member's links have a long delay, or a backlog
// that loss does not explain, as under a bandwidth cap.
func (v HealthStatus) HasSlowLinks() bool {
	return v.Has(CodeLinkDelay) || v.Has(CodeSendDelay) || (!v.HasLoss() && (v.Has(CodeSendBacklog) || v.Has(CodeReceiveBacklog)))
}

// HasLinkFault reports whether any network condition is active.
func (v HealthStatus) HasLinkFault() bool {
	return v.HasLoss() || v.HasSlowLinks() || v.Has(CodeUnresponsive) || v.Has(CodeIsolated) || v.Has(CodeSendBlocked)
}

// String returns a text such as "disk_stalled pending=1.2s threshold=500ms".
func (v HealthStatus) String() string {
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

func (m *Monitor) updateHealthStatus(now time.Duration, slowness Slowness) {
	measurements := m.evaluateRules(now)
	var healthStatus, current HealthStatus
	for code := CodeHealthy + 1; code < codeCount; code++ {
		healthyWindow := m.config.HealthyWindow
		if code == CodeIsolated || code == CodeSendBlocked {
			// These also hold while the peers are down or starting, which says
			// nothing about this member's future.
			healthyWindow = m.getInactivityTimeout()
		}
		condition := &m.conditions[code]
		condition.update(now, measurements[code], codeDetails[code].requiredCount, healthyWindow)
		if condition.isActive {
			healthStatus = healthStatus.addCondition(code, now-condition.startedAt, condition.last)
			if condition.exceededAt == now {
				current = current.addCondition(code, now-condition.startedAt, condition.last)
			}
		}
	}
	if slowness.Code == CodeHealthy {
		m.slowSince = now
	}
	m.row.healthStatus, m.currentHealthStatus = healthStatus.addCondition(slowness.Code, now-m.slowSince, compareDurations(slowness.Time, slowness.Threshold)), current
}

// GetHealthStatus returns the health status on the local member as of the last Tick.
func (m *Monitor) GetHealthStatus() HealthStatus { return m.row.healthStatus }

// GetCurrentHealthStatus is GetHealthStatus without the Slowness, and without conditions that only wait for their healthy window.
func (m *Monitor) GetCurrentHealthStatus() HealthStatus { return m.currentHealthStatus }
