package backup_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// Bug 2222. Each command selects the member that is cut off with a probability of about a third.
func TestSnapshotSaveSucceedsBesideAMemberThatIsCutOff(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	cluster.SetFault(cluster.ListOthers(cluster.WaitForLeader())[0], harness.Fault{Link: transport.LinkFault{LossIn: 1, LossOut: 1}})
	var endpoints []string
	for _, member := range cluster.Members {
		endpoints = append(endpoints, member.ClientURL)
	}
	var commands sync.WaitGroup
	for range 16 {
		command := exec.Command(harness.BuildSteadykv(t), "snapshot", "save", filepath.Join(t.TempDir(), "backup"), "--endpoints", strings.Join(endpoints, ","))
		commands.Go(func() {
			if output, err := command.CombinedOutput(); err != nil {
				t.Errorf("snapshot save returned %v: %s", err, output)
			}
		})
	}
	commands.Wait()
}
