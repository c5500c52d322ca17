package upstream

import (
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestStreamOutlastsTheFirstNoLeaderOfASuspectMember(t *testing.T) {
	t.Parallel()
	cluster, _ := startFakeCluster(t)
	route := openRoute(t, cluster, "")
	cluster.update(func(time.Time) { route.acceptsRedirect = false })
	if !route.ShouldMove(rpctypes.ErrGRPCNoLeader) {
		t.Error("the stream ends before another member was dialed")
	}
}

func TestLeaderSearchTimesOutOnceInEachOutage(t *testing.T) {
	search, now := leaderSearch{}, time.Now()
	for outage := range 2 {
		for elapsed := time.Duration(0); elapsed < 3*leaderSearchTimeout; elapsed += leaderSearchRetryDelay {
			now = now.Add(leaderSearchRetryDelay)
			search.recordError(now, time.Second)
			if search.isActive(now) != (elapsed < leaderSearchTimeout) {
				t.Fatalf("outage=%d elapsed=%v: isActive=%v", outage, elapsed, search.isActive(now))
			}
		}
		now = now.Add(time.Second)
	}
}
