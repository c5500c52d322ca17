package load

import "time"

// GetCommitRate returns the changes per second that were acknowledged since the start of the measurement. Only Phase.OnStart may call it.
func (g *Generator) GetCommitRate() float64 {
	current := g.measurement.Load()
	return float64(current.commitCount.Load()) / time.Since(current.startTime).Seconds()
}
