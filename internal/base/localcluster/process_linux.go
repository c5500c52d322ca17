package localcluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// clockTick is the unit of CPU times in /proc (USER_HZ is 100 on every
// architecture that Go supports).
const clockTick = 10 * time.Millisecond

// newProcessAttributes ties the child's lifetime to the parent's and gives it
// its own process group, so that a terminal's SIGINT reaches only the parent.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// getExitUsage omits ru_maxrss, which includes the parent's resident set at the
// time of the fork.
func getExitUsage(state *os.ProcessState) Usage {
	return Usage{
		CPU:          state.UserTime() + state.SystemTime(),
		WrittenBytes: state.SysUsage().(*syscall.Rusage).Oublock * statBlockBytes,
	}
}

// ReadProcessUsage returns the consumption of process pid. Figures that cannot
// be read, as after its exit, are zero.
func ReadProcessUsage(pid int) Usage {
	readFile := func(name string) string {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
		return string(content)
	}
	// The command name may contain spaces and ends at the last parenthesis.
	stat := readFile("stat")
	stat = stat[strings.LastIndexByte(stat, ')')+1:]
	const userTimeField, systemTimeField = 11, 12
	status := readFile("status")
	return Usage{
		CPU:               time.Duration(parseField(stat, userTimeField)+parseField(stat, systemTimeField)) * clockTick,
		WrittenBytes:      parseLabeledValue(readFile("io"), "write_bytes"),
		ResidentBytes:     parseLabeledValue(status, "VmRSS") << 10,
		PeakResidentBytes: parseLabeledValue(status, "VmHWM") << 10,
	}
}

func parseLabeledValue(text, label string) int64 {
	_, rest, _ := strings.Cut(text, "\n"+label+":")
	return parseField(rest, 0)
}

func parseField(text string, index int) int64 {
	fields := strings.Fields(text)
	if index >= len(fields) {
		return 0
	}
	value, _ := strconv.ParseInt(fields[index], 10, 64)
	return value
}
