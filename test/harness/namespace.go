package harness

import (
	"bytes"
	"flag"
	"regexp"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

// The parts of a Fault that are injected from outside the process.
type (
	NetworkFault = testbed.NetworkFault
	ProcessFault = testbed.ProcessFault
)

// RunInPrivateNetwork calls run in a second process of this test, which has its own network
// namespace, for one cluster with Options.UseNamespaces at a time. Code around the call runs in
// both processes. Without root, nftables or iproute2, the test is skipped.
func RunInPrivateNetwork(t *testing.T, run func()) {
	t.Helper()
	if testbed.IsInPrivateNetwork() {
		run()
		return
	}
	if err := testbed.CheckNamespaceSupport(); err != nil {
		t.Skip(err)
	}
	arguments := []string{"-test.v", "-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			arguments = append(arguments, "-"+f.Name+"="+f.Value.String())
		}
	})
	var output bytes.Buffer
	err := testbed.RunInPrivateNetwork(t.Context(), arguments, &output, &output)
	t.Log(&output)
	RequireNoError(t, err)
	if !strings.Contains(output.String(), "--- PASS: "+t.Name()+" ") {
		t.SkipNow()
	}
}

// GetMonitoringURL returns a URL with /metrics and the probes. With Options.UseNamespaces,
// no network fault and no drain affects it.
func (c *Cluster) GetMonitoringURL(member *Member) string { return c.machines.GetMonitoringURL(member) }
