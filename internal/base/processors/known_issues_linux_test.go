package processors

import (
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

func setProcessAffinity(set *unix.CPUSet) {
	for _, thread := range require.Value(os.ReadDir("/proc/self/task")) {
		_ = unix.SchedSetaffinity(require.Value(strconv.Atoi(thread.Name())), set) // The thread may have ended.
	}
}

// Go follows the affinity as it does a cgroup's CPU limit, which a test could change only as root.
func TestProcessorCountFollowsALoweredCPULimit(t *testing.T) {
	if runtime.NumCPU() < 2 || os.Getenv("GOMAXPROCS") != "" {
		t.Skip("the test needs two CPUs and the default GOMAXPROCS")
	}
	// On a busy machine the policy can select one processor for another reason.
	knownbug.AllowFailure(t, 1323, "the process keeps its earlier CPU limit")
	var original, lowered unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &original))
	for index := 0; lowered.Count() == 0; index++ {
		if original.IsSet(index) {
			lowered.Set(index)
		}
	}
	runtime.SetDefaultGOMAXPROCS() // Package testing has set it, which also ends the updates.
	Start(t.Context(), 1)
	setProcessAffinity(&lowered)
	defer setProcessAffinity(&original)
	for range 300 {
		PrepareBurst()
		time.Sleep(10 * time.Millisecond)
	}
	if count := runtime.GOMAXPROCS(0); count > 1 {
		t.Errorf("the process keeps its earlier CPU limit: GOMAXPROCS=%d on one CPU", count)
	}
}
