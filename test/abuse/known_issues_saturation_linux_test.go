package abuse

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// Concurrent tests can starve one member more than its peers, and a starved leader is replaced.
// The Makefile selects this test by its prefix, so that its busy loops delay no other test.
func TestRandomMixesOfAbusiveClientsCauseNoOutageOnSaturatedProcessor(t *testing.T) {
	knownbug.AllowFailure(t, 508, "caused an outage")
	checkRandomMixes(t, func(cluster *harness.Cluster) { cluster.SaturateProcessor(32, cluster.WaitForLeader()) })
}
