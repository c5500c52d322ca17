package kubernetes

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

var (
	chartSeed       = flag.Uint64("chart-seed", 1, "the first seed of the random changes of the chart")
	chartSeedCount  = flag.Uint64("chart-seeds", 1, "the number of those seeds")
	chartRoundCount = flag.Int("chart-rounds", 2, "the rounds of changes for each seed")
)

const (
	// With fewer pods, each replacement pauses the cluster.
	minRandomReplicaCount, maxRandomReplicaCount = 3, 5
	maxChangesPerRound                           = 3
	maxRollbackDistance                          = 5
	maxChangeGap                                 = 4 * time.Second
)

// chartHistory makes random changes to a release.
type chartHistory struct {
	*release
	random *rand.Rand
	// replicaCounts has the count of each of Helm's revisions, from the first.
	replicaCounts []int
}

func (h *chartHistory) getReplicaCount() int { return h.replicaCounts[len(h.replicaCounts)-1] }

// drawChange returns a function that makes the change. It has updated getReplicaCount already.
func (h *chartHistory) drawChange() (description string, change func()) {
	replicaCount := minRandomReplicaCount + h.random.IntN(maxRandomReplicaCount-minRandomReplicaCount+1)
	update := fmt.Sprint("--set-string=podAnnotations.revision=", len(h.replicaCounts)+1)
	var arguments []string
	switch kind := h.random.IntN(4); {
	case kind == 0 && len(h.replicaCounts) > 1:
		// Helm keeps ten revisions.
		revision := len(h.replicaCounts) - 1 - h.random.IntN(min(len(h.replicaCounts)-1, maxRollbackDistance))
		h.replicaCounts = append(h.replicaCounts, h.replicaCounts[revision-1])
		return fmt.Sprint("rollback to ", revision), func() { h.rollBackChart(revision) }
	case kind == 1:
		replicaCount, arguments = h.getReplicaCount(), []string{update}
	case kind == 2:
		arguments = []string{fmt.Sprint("--set=replicas=", replicaCount)}
	default:
		arguments = []string{fmt.Sprint("--set=replicas=", replicaCount), update}
	}
	h.replicaCounts = append(h.replicaCounts, replicaCount)
	return fmt.Sprint("upgrade ", arguments), func() { h.upgradeChart(arguments...) }
}

// Each change of a round starts without waiting for the previous one.
func TestChartFailsNoWriteDuringRandomUpdatesRollbacksAndScaling(t *testing.T) {
	t.Parallel()
	for seed := *chartSeed; seed < *chartSeed+*chartSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithControlPlane(t, func(r *release) {
				r.rolloutTimeout = 5 * time.Minute // One rollout of five pods takes a minute.
				history := chartHistory{release: r, random: rand.New(rand.NewPCG(seed, 0)), replicaCounts: []int{minRandomReplicaCount}}
				r.upgradeChart(fmt.Sprint("--set=replicas=", minRandomReplicaCount))
				r.requireCluster(minRandomReplicaCount)
				for range *chartRoundCount {
					history.runRound()
				}
			})
		})
	}
}

func (h *chartHistory) runRound() {
	var descriptions []string
	var changes []func()
	for range 1 + h.random.IntN(maxChangesPerRound) {
		description, change := h.drawChange()
		gap := time.Duration(h.random.Int64N(int64(maxChangeGap)))
		descriptions = append(descriptions, fmt.Sprint(description, " and ", gap.Round(time.Millisecond)))
		changes = append(changes, change, func() { time.Sleep(gap) })
	}
	h.t.Logf("changes: %q", descriptions)
	h.changeUnderLoad("the round", h.getReplicaCount(), func() {
		for _, change := range changes {
			change()
		}
	})
}
