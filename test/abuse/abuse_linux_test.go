// Package abuse runs abusive clients against members with a real memory limit.
package abuse

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/bench/abuse"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
	"steadykv.example/steadykv/test/harness"
)

const (
	memoryBytes     = 2 << 30
	descriptorCount = 1024
	casesPerMix     = 4
)

var (
	seed  = flag.Uint64("seed", 1, "seed of the mixes")
	scale = flag.Float64("scale", 0.1, "factor for the numbers of keys and calls; 1 needs about 24 cores")
)

func TestRandomMixesOfAbusiveClientsCauseNoOutage(t *testing.T) {
	checkRandomMixes(t, func(*harness.Cluster) {})
}

// checkRandomMixes calls beforeMixes once the cluster has its keys.
func checkRandomMixes(t *testing.T, beforeMixes func(*harness.Cluster)) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, ConfigureMember: func(member *harness.Member) {
		removeCgroup, err := testbed.LimitMember(member, memoryBytes, descriptorCount)
		if err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { harness.RequireNoError(t, removeCgroup()) })
	}})
	suite := abuse.Suite{Cluster: cluster.Cluster, Scale: *scale, Duration: 4 * time.Second}
	harness.RequireNoError(t, suite.Preload(t.Context()))
	beforeMixes(cluster)
	cases := abuse.List()
	rand.New(rand.NewPCG(*seed, 0)).Shuffle(len(cases), func(i, j int) { cases[i], cases[j] = cases[j], cases[i] })
	var results []abuse.Result
	for mix := range slices.Chunk(cases, casesPerMix) {
		result, err := suite.Run(t.Context(), abuse.Combine(mix))
		harness.RequireNoError(t, err)
		results = append(results, result)
		if result.DeadMemberCount > 0 || result.TermChanges > 0 || result.HasLostLease {
			t.Fatalf("seed %d caused an outage:\n%s", *seed, abuse.FormatTable(results))
		}
	}
	t.Log("\n" + abuse.FormatTable(results))
}
