package harness

import (
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"
)

// SaturateProcessor moves members to one processor, and runs busyProcessCount busy loops on it until the test ends.
func (c *Cluster) SaturateProcessor(busyProcessCount int, members ...*Member) {
	c.t.Helper()
	taskset := FindProgram(c.t, "taskset", "install util-linux")
	var allowed unix.CPUSet
	RequireNoError(c.t, unix.SchedGetaffinity(0, &allowed))
	processorIndex := 0
	for !allowed.IsSet(processorIndex) {
		processorIndex++
	}
	processor := strconv.Itoa(processorIndex)
	for _, member := range members {
		RunCommand(c.t, exec.Command(taskset, "--all-tasks", "--pid", "--cpu-list", processor, strconv.Itoa(member.PID())))
	}
	for range busyProcessCount {
		// The loop also ends if the test's process is killed.
		loop := exec.CommandContext(c.t.Context(), taskset, "--cpu-list", processor, "sh", "-c", "while kill -0 $PPID; do :; done")
		RequireNoError(c.t, loop.Start())
		c.t.Cleanup(func() { _ = loop.Wait() }) // The context has killed it.
	}
}
