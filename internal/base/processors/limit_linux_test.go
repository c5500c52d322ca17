package processors

import (
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/testing/require"
)

func setProcessAffinity(set *unix.CPUSet) {
	for _, thread := range require.Value(os.ReadDir("/proc/self/task")) {
		_ = unix.SchedSetaffinity(require.Value(strconv.Atoi(thread.Name())), set) // The thread may have ended.
	}
}

// Go follows the affinity as it does a cgroup's CPU limit, which a test could change only as root.
func TestProcessorCountFollowsTheCPULimit(t *testing.T) {
	if runtime.NumCPU() < 2 || os.Getenv("GOMAXPROCS") != "" {
		t.Skip("the test needs two CPUs and the default GOMAXPROCS")
	}
	var original, lowered unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &original))
	for index := 0; lowered.Count() == 0; index++ {
		if original.IsSet(index) {
			lowered.Set(index)
		}
	}
	runtime.SetDefaultGOMAXPROCS() // Package testing has set it, which also ends the updates.
	Start(t.Context(), 1)
	defer setProcessAffinity(&original)
	for _, set := range []*unix.CPUSet{&lowered, &original} {
		setProcessAffinity(set)
		// The change has 300 samples, which take 3 s. A single one can have one processor for another reason.
		for matchCount, sampleCount := 0, 1; matchCount < 20; sampleCount++ {
			time.Sleep(10 * time.Millisecond)
			PrepareBurst()
			count := runtime.GOMAXPROCS(0)
			if matchCount++; (count == 1) != (set == &lowered) {
				matchCount = 0
			}
			if sampleCount-matchCount >= 300 {
				t.Fatalf("the process keeps its earlier CPU limit: GOMAXPROCS=%d on %d CPUs", count, set.Count())
			}
		}
	}
}
