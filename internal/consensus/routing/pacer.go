package routing

import "time"

// MoveBurst is the number of moves that need no pacing.
const MoveBurst = 256

// Pacer is a token bucket for one member's moves. The zero value is full.
type Pacer struct {
	usedCount  float64
	updateTime time.Time
}

// TakeMoves returns how many of requestedCount moves may happen now, at rate per second.
func (p *Pacer) TakeMoves(now time.Time, rate float64, requestedCount int) int {
	p.usedCount, p.updateTime = max(0, p.usedCount-rate*now.Sub(p.updateTime).Seconds()), now
	count := min(requestedCount, int(MoveBurst-p.usedCount))
	p.usedCount += float64(count)
	return count
}
