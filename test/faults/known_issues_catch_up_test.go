package faults

import (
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
