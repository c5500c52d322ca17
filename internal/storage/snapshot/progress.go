package snapshot

import (
	"fmt"
	"math"
	"time"
)

// Phase is the stage of a catch-up.
type Phase uint8

const (
	// PhaseNone means that nothing is to be transferred.
	PhaseNone Phase = iota
	// PhaseState copies current values, in rounds that shrink.
	PhaseState
	// PhaseFinal is the round that reads one consistent state and ends in the cutover.
	PhaseFinal
	// PhaseHistory backfills retained history while the member follows the log.
	PhaseHistory
)

func (p Phase) String() string {
	return [...]string{"none", "current state", "final round", "history"}[p]
}

// Progress describes the transfer since this process started it. Sizes are
// bytes on the link, and rates are recent averages or 0 if not known yet.
type Progress struct {
	Phase Phase
	// Round counts from 1.
	Round            int
	TransferredBytes int64
	// RemainingBytes estimates the rest of the current round.
	RemainingBytes int64
	BytesPerSecond int64
	// WriteBytesPerSecond is the rate at which the source applies transactions.
	WriteBytesPerSecond int64
}

// IsLinkTooSlow reports whether the log grows faster than the link delivers, so
// that the member could not follow it after a cutover.
func (p Progress) IsLinkTooSlow() bool {
	return p.Phase == PhaseState && p.BytesPerSecond > 0 && p.WriteBytesPerSecond >= p.BytesPerSecond
}

// EstimateTimeLeft returns the time until the cutover or, in PhaseHistory, until
// the end. It counts every write meanwhile as one more value to transfer.
func (p Progress) EstimateTimeLeft() (timeLeft time.Duration, isKnown bool) {
	netRate := p.BytesPerSecond
	if p.Phase == PhaseState {
		netRate -= p.WriteBytesPerSecond
	}
	if netRate <= 0 {
		return 0, false
	}
	return time.Duration(float64(p.RemainingBytes) / float64(netRate) * float64(time.Second)), true
}

// String returns one line for an operator, or "" in PhaseNone.
func (p Progress) String() string {
	if p.Phase == PhaseNone {
		return ""
	}
	toMegabytes := func(bytes int64) float64 { return float64(bytes) / 1e6 }
	text := p.Phase.String()
	if p.Phase == PhaseState {
		text += fmt.Sprintf(", round %d", p.Round)
	}
	text += fmt.Sprintf(": %.1f MB received", toMegabytes(p.TransferredBytes))
	if p.BytesPerSecond > 0 {
		text += fmt.Sprintf(" at %.1f MB/s, about %.0f MB to go", toMegabytes(p.BytesPerSecond), toMegabytes(p.RemainingBytes))
	}
	if p.IsLinkTooSlow() {
		return text + fmt.Sprintf("; cannot catch up: the link is %.1f MB/s slower than the write rate of %.1f MB/s",
			toMegabytes(p.WriteBytesPerSecond-p.BytesPerSecond), toMegabytes(p.WriteBytesPerSecond))
	}
	if timeLeft, isKnown := p.EstimateTimeLeft(); isKnown {
		text += fmt.Sprintf(", about %v left", timeLeft.Round(time.Second))
	}
	return text
}

const (
	// rateTimeConstant is the age at which a sample's weight has fallen to 1/e.
	rateTimeConstant = 5 * time.Second
	// minRateSeconds of samples are needed before a rate is reported.
	minRateSeconds = 1
)

// meter derives Progress from responses.
type meter struct {
	roundCount       int
	transferredBytes int64
	// The round's size is extrapolated from the keys that it has covered.
	roundBytes, coveredKeys, remainingKeys int64

	// Rates come from consecutive responses of one stream.
	hasPrevious          bool
	previousTime         time.Duration
	previousAppliedBytes int64
	// seconds, linkBytes and writeBytes are exponentially decayed sums.
	seconds, linkBytes, writeBytes float64
}

func (m *meter) beginStream() { m.hasPrevious = false }

func (m *meter) beginRound() { m.roundBytes, m.coveredKeys, m.remainingKeys = 0, 0, 0 }

func (m *meter) addResponse(now time.Duration, messageBytes int, decoded *response) {
	m.transferredBytes += int64(messageBytes)
	m.roundBytes += int64(messageBytes)
	m.coveredKeys, m.remainingKeys = m.coveredKeys+decoded.summary.CoveredKeys, decoded.summary.RemainingKeys
	if m.hasPrevious {
		elapsed := (now - m.previousTime).Seconds()
		weight := math.Exp(-elapsed / rateTimeConstant.Seconds())
		m.seconds = m.seconds*weight + elapsed
		m.linkBytes = m.linkBytes*weight + float64(messageBytes)
		m.writeBytes = m.writeBytes*weight + float64(decoded.appliedBytes-m.previousAppliedBytes)
	}
	m.hasPrevious, m.previousTime, m.previousAppliedBytes = true, now, decoded.appliedBytes
}

func (m *meter) getProgress(phase Phase) Progress {
	if phase == PhaseNone {
		return Progress{}
	}
	progress := Progress{Phase: phase, Round: m.roundCount + 1, TransferredBytes: m.transferredBytes}
	if m.coveredKeys > 0 {
		progress.RemainingBytes = int64(float64(m.roundBytes) / float64(m.coveredKeys) * float64(m.remainingKeys))
	}
	if m.seconds >= minRateSeconds {
		progress.BytesPerSecond, progress.WriteBytesPerSecond = int64(m.linkBytes/m.seconds), int64(m.writeBytes/m.seconds)
	}
	return progress
}
