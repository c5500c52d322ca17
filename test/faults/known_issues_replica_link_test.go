package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The link needs 1.7 s for each value.
func TestLearnerKeepsUpWithLargeValuesBehindALongQueue(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 2180, "the learner has the last value")
	const valueCount, valueBytes, putInterval = 6, 1 << 20, 5 * time.Second
	harness.RunInPrivateNetwork(t, func() {
		cluster, learner, client := startClusterWithNamespacedLearner(t)
		runInMemberNetwork(t, learner, `ip link add downlink up type ifb
			tc qdisc add dev downlink root tbf rate 5mbit burst 64kb latency 500ms
			tc qdisc add dev peer ingress
			tc filter add dev peer ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev downlink`)
		var revision int64
		for range valueCount {
			time.Sleep(putInterval)
			response, err := client.Put(harness.NewContext(t), "key", harness.NewRandomValue(valueBytes))
			harness.RequireNoError(t, err)
			revision = response.Header.Revision
		}
		harness.RequireNoError(t, wait.Until(t.Context(), putInterval, "the learner has the last value", func() bool { return cluster.ReadStatus(learner).Revision >= revision }))
	})
}
