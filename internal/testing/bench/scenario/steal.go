package scenario

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
)

// The logarithm of a pause is uniform between these bounds.
const minStealPause, maxStealPause = 5 * time.Millisecond, 100 * time.Millisecond

var parseStealShare = newQuantityParser("%", 1, 90, 0.01)

// newStealScenario imitates a host that withholds share of the time from each member. A real host stops single CPUs, and the clients too.
func newStealScenario(share float64) Scenario {
	return Scenario{IsClusterWide: true, mechanism: "signal", needsTestbed: true, run: func(ctx context.Context, i *injection) error {
		var group errgroup.Group
		for index, member := range i.testbed.Cluster.Members {
			random := rand.New(rand.NewPCG(i.Generator.GetConfig().Seed, uint64(index)))
			group.Go(func() error { return pauseRandomly(ctx, member, share, random) })
		}
		return group.Wait()
	}}
}

// pauseRandomly leaves member running when ctx ends.
func pauseRandomly(ctx context.Context, member *localcluster.Member, share float64, random *rand.Rand) error {
	logRange := math.Log(float64(maxStealPause) / float64(minStealPause))
	meanGap := float64(maxStealPause-minStealPause) / logRange * (1 - share) / share
	for wait.Sleep(ctx, time.Duration(random.ExpFloat64()*meanGap)) == nil {
		if err := member.Pause(); err != nil {
			return err
		}
		time.Sleep(time.Duration(float64(minStealPause) * math.Exp(random.Float64()*logRange)))
		if err := member.Resume(); err != nil {
			return err
		}
	}
	return nil
}
