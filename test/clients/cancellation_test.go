package clients

import (
	"os/exec"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// The client is a separate program, so that its panic does not prevent the cleanup of the cluster.
func TestClientV3SurvivesRequestedProgressDuringCancellations(t *testing.T) {
	program := harness.BuildWithEtcd(t, harness.Etcd37, "./clients/canceler", "canceler")
	cluster := harness.StartCluster(t, harness.NewFaultOptions(1))
	harness.RunCommand(t, exec.CommandContext(harness.NewContext(t), program, harness.ListEndpoints(cluster.Members)...))
}
