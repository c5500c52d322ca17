package load

import (
	"fmt"
	"os"
)

// CPUTimes holds the cumulative clock ticks of this machine's CPUs. They are 0 without Linux.
type CPUTimes struct{ total, idle, steal float64 }

// ReadCPUTimes returns the current times.
func ReadCPUTimes() CPUTimes {
	var user, nice, system, idle, ioWait, interrupt, softInterrupt, steal float64
	stat, _ := os.ReadFile("/proc/stat")
	_, _ = fmt.Sscanf(string(stat), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &steal)
	return CPUTimes{user + nice + system + idle + ioWait + interrupt + softInterrupt + steal, idle + ioWait, steal}
}

// GetSharesSince returns the fractions of the time in which the CPUs were not idle,
// and in which the hypervisor ran something else.
func (t CPUTimes) GetSharesSince(start CPUTimes) (busyShare, stealShare float64) {
	ticks := t.total - start.total
	return (ticks - (t.idle - start.idle)) / max(ticks, 1), (t.steal - start.steal) / max(ticks, 1)
}
