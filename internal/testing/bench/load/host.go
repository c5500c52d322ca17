package load

import (
	"fmt"
	"math/big"
	"os"
	"strings"
)

// CPUTimes holds the cumulative clock ticks of the CPUs on which this process may run. They are 0 without Linux.
type CPUTimes struct{ total, idle, steal float64 }

// ReadCPUTimes returns the current times.
func ReadCPUTimes() (times CPUTimes) {
	status, _ := os.ReadFile("/proc/self/status")
	_, mask, _ := strings.Cut(string(status), "Cpus_allowed:\t")
	mask, _, _ = strings.Cut(mask, "\n")
	allowed, isKnown := new(big.Int).SetString(strings.ReplaceAll(mask, ",", ""), 16)
	stat, _ := os.ReadFile("/proc/stat")
	_, cpuLines, _ := strings.Cut(string(stat), "\n") // The first line has the sums.
	for line := range strings.Lines(cpuLines) {
		var index int
		var user, nice, system, idle, ioWait, interrupt, softInterrupt, steal float64
		if _, err := fmt.Sscanf(line, "cpu%d %f %f %f %f %f %f %f %f", &index, &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &steal); err != nil {
			break
		}
		if !isKnown || allowed.Bit(index) == 1 {
			times = CPUTimes{times.total + user + nice + system + idle + ioWait + interrupt + softInterrupt + steal, times.idle + idle + ioWait, times.steal + steal}
		}
	}
	return times
}

// GetSharesSince returns the fractions of the time in which the CPUs were not idle,
// and in which the hypervisor ran something else.
func (t CPUTimes) GetSharesSince(start CPUTimes) (busyShare, stealShare float64) {
	ticks := t.total - start.total
	return (ticks - (t.idle - start.idle)) / max(ticks, 1), (t.steal - start.steal) / max(ticks, 1)
}
