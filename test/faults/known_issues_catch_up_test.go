package faults

import (
	"context"
	"os/exec"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// runInMemberNetwork runs a shell script in the network namespace of member, which requires harness.Options.UseNamespaces.
func runInMemberNetwork(t *testing.T, member *harness.Member, script string) {
	arguments := slices.Concat(member.CommandPrefix, []string{"sh", "-ec", script})
	harness.RunCommand(t, exec.Command(arguments[0], arguments[1:]...))
}

// With UDP, the import takes about 5 s.
func TestImportFinishesUnderHeavyLossWithoutUDP(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 306, "the member has imported 16 MiB")
	harness.RunInPrivateNetwork(t, func() {
		options := harness.NewFaultOptions(3)
		options.UseNamespaces = true
		cluster := harness.StartCluster(t, options)
		putRandomValues(t, cluster.NewClient(), 64, 64, 256<<10)
		member := cluster.ListOthers(cluster.WaitForLeader())[0]
		cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{LossIn: 0.3, LossOut: 0.3, Delay: 10 * time.Millisecond}})
		harness.RequireNoError(t, member.Erase())
		runInMemberNetwork(t, member, "nft 'table ip udp_filter { chain input { type filter hook input priority 0; meta l4proto udp drop; }; }'")
		startWithoutWaiting(t, member)
		if err := wait.Until(t.Context(), 20*time.Second, "the member has imported 16 MiB", func() bool { return cluster.CountInLog(member, importLogText) > 0 }); err != nil {
			t.Error(err)
		}
	})
}

// The brief's catch-up at a small scale. The pauses stand in for an overloaded machine. At the link's rate, the lag ends after about 9 s.
func TestStarvedMemberThatIsKilledCatchesUpOverACappedLink(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1050, "has not caught up")
	const valueBytes, killCount, killInterval, timeout, maxLag = 20_000, 2, 3 * time.Second, 14 * time.Second, 25
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, UseNamespaces: true})
		putRandomValues(t, cluster.NewClient(), 12, 12, 256<<10)
		member := cluster.ListOthers(cluster.WaitForLeader())[0]
		client, results := cluster.NewClient(cluster.ListOthers(member)...), make(chan []putResult, 1)
		cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{BytesPerSecond: int64(1.3 * valueBytes / openLoopInterval.Seconds())}})
		harness.RequireNoError(t, member.Erase())
		go func() { results <- runOpenLoopPuts(t, client, valueBytes, killCount*killInterval+timeout, 0) }()
		defer func() { <-results }()
		ctx, cancel := context.WithTimeout(t.Context(), killCount*killInterval+timeout)
		defer cancel()
		for range killCount {
			startWithoutWaiting(t, member)
			time.Sleep(killInterval)
			member.Kill()
		}
		startWithoutWaiting(t, member)
		for ctx.Err() == nil {
			harness.RequireNoError(t, member.Pause())
			time.Sleep(50 * time.Millisecond)
			harness.RequireNoError(t, member.Resume())
			time.Sleep(200 * time.Millisecond)
			// /readyz would also wait for the history, which the rest of the link cannot carry in this time.
			if expected := cluster.ReadStatus(cluster.ListOthers(member)[0]).Revision; expected > 0 && cluster.ReadStatus(member).Revision >= expected-maxLag {
				return
			}
		}
		t.Errorf("the member has not caught up %v after its last start", timeout)
	})
}
