package chaos

import (
	"context"
	"net/http"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
)

// injectProxyFault ends before the next step, unlike a member's fault.
func (r *run) injectProxyFault() {
	switch proxy, choice := choose(r, r.proxies...), r.random.IntN(100); {
	case choice < 12:
		r.recordStep("kill proxy", proxy.Name)
		r.restartProxy(proxy, proxy.Kill)
	case choice < 16:
		r.recordStep("terminate proxy", proxy.Name)
		r.restartProxy(proxy, func() { _ = proxy.Terminate(controlTimeout); proxy.Kill() })
	case choice < 22:
		// Afterwards all its calls are late, and every member has been unresponsive.
		r.recordStep("pause proxy", proxy.Name)
		harness.RequireNoError(r.t, proxy.Pause())
		r.injectFault(r.chooseTarget())
		r.pauseBriefly()
		harness.RequireNoError(r.t, proxy.Resume())
	case choice < 32:
		r.evictSessions(proxy)
	}
}

func (r *run) restartProxy(proxy *harness.Member, stop func()) {
	r.countCopies(proxy)
	stop()
	proxy.Arguments = slices.DeleteFunc(proxy.Arguments, func(argument string) bool { return strings.HasPrefix(argument, "--endpoints") })
	proxy.Arguments = append(proxy.Arguments, "--endpoints="+strings.Join(harness.ListEndpoints(r.listMembers()), ","))
	harness.RequireNoError(r.t, proxy.Start())
}

// countCopies adds the counters of a proxy's process, which must be running, to the totals.
func (r *run) countCopies(proxy *harness.Member) {
	harness.WaitUntil(r.t, proxy.Name+" is live", func() bool { return r.sendRequest(&target{Member: proxy}, http.MethodGet, "/livez", nil) })
	counters := load.ParseProxyCounters(string(r.cluster.GetHTTP(proxy, "/metrics")))
	r.totals["proxy copies"] += int(counters.HedgedCopies + counters.FailoverCopies)
}

// evictSessions fills the table with sessions of its own, unless the faults prevent that.
func (r *run) evictSessions(proxy *harness.Member) {
	const sessionCount = requestid.DefaultMaxSlots / requestid.MaxSessionSlots
	// A session that is in use would never be the oldest.
	harness.RequireNoError(r.t, proxy.Pause())
	if leader := r.findLeader(); leader != nil {
		r.callMembers([]*harness.Member{leader.Member}, func(ctx context.Context, client *clientv3.Client) {
			if load.RunParallel(ctx, sessionCount, sessionCount/4, func(ctx context.Context, _ int) error {
				_, err := harness.OpenSession(ctx, client.ActiveConnection(), requestid.MaxSessionSlots)
				return err
			}) == nil {
				r.recordStep("session eviction", proxy.Name)
			}
		})
	}
	harness.RequireNoError(r.t, proxy.Resume())
}

// requireProxyActivity fails a run that has not exercised what it checks.
func (r *run) requireProxyActivity() {
	for _, proxy := range r.proxies {
		r.countCopies(proxy)
	}
	r.totals["locks"] = int(r.load.CountLockAcquisitions())
	if r.totals["locks"] == 0 || r.totals["proxy copies"] == 0 {
		r.t.Errorf("totals=%v, expected locks and proxy copies", r.totals)
	}
}
