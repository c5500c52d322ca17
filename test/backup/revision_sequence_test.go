package backup_test

import (
	"encoding/json"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// revisionSequence applies random operator procedures to a revisionHistory, which checks the revision after each restart.
type revisionSequence struct {
	*revisionHistory
	random      *rand.Rand
	backupPaths []string
	// arguments and binary are those of the member's first start.
	arguments []string
	binary    string
	// isVersion3 says that the member holds the cluster version at 3.
	isVersion3 bool
	// hasTermAhead says that the cluster began in version 3 with a revision ahead of the clock, which its term then follows.
	hasTermAhead bool
	// hasCopy says that Cluster.CopyData has a copy of the present cluster.
	hasCopy     bool
	highestTerm uint64
}

func (s *revisionSequence) isRevisionAhead() bool { return s.revision > readClockRevision() }

func (s *revisionSequence) drawBackupPath() string {
	return s.backupPaths[s.random.IntN(len(s.backupPaths))]
}

// requireHigherTerm follows a restore or a recovery by this release.
func (s *revisionSequence) requireHigherTerm() {
	s.t.Helper()
	response, err := s.NewClient().Get(harness.NewContext(s.t), "key")
	harness.RequireNoError(s.t, err)
	if s.hasTermAhead {
		return
	}
	if response.Header.RaftTerm <= s.highestTerm {
		s.t.Fatalf("the term is %d after the steps %q, expected above %d", response.Header.RaftTerm, s.steps, s.highestTerm)
	}
	s.highestTerm = response.Header.RaftTerm
}

func (s *revisionSequence) setVersion3(isVersion3 bool) {
	s.isVersion3, s.Members[0].Arguments = isVersion3, slices.Clone(s.arguments)
	if isVersion3 {
		s.Members[0].Arguments = append(s.Members[0].Arguments, "--max-cluster-version=3")
	}
}

func (s *revisionSequence) finishNewCluster() {
	s.hasCopy, s.hasTermAhead = false, s.isVersion3 && s.isRevisionAhead()
	s.requireHigherTerm()
}

// restoreBackup uses a new machine unless only a host record can show how far the revision is ahead (bug 1203).
func (s *revisionSequence) restoreBackup(path string, flags ...string) {
	s.setVersion3(s.random.IntN(3) == 0)
	s.steps = append(s.steps, fmt.Sprint("version 3: ", s.isVersion3))
	s.restore(path, !s.isRevisionAhead(), flags...)
	s.finishNewCluster()
}

// restoreWithBump omits the bump only if it takes the lead over the clock across a power of two from 2^31 on, and then requires its refusal (bug 2312).
func (s *revisionSequence) restoreWithBump() {
	const bump = 1_000_000_000
	path := s.drawBackupPath()
	var saved struct{ Revision int64 }
	harness.RequireNoError(s.t, json.Unmarshal([]byte(runSnapshotCommand(s.t, "status", path, "-w", "json")), &saved))
	needsRefusal := func() bool {
		lead := saved.Revision - readClockRevision()
		return lead+bump >= 1<<31 && bits.Len64(uint64(lead+bump)) > bits.Len64(uint64(lead))
	}
	arguments := append([]string{"snapshot", "restore", path, "--data-dir", filepath.Join(s.t.TempDir(), "data")}, usualBumpFlags...)
	// The lead falls while the command runs, so it may follow the rule at either time.
	neededRefusal := needsRefusal()
	output, err := exec.Command(s.binary, arguments...).CombinedOutput()
	isRefused := err != nil
	if isRefused && !strings.Contains(string(output), "omit the flag") || isRefused != neededRefusal && isRefused != needsRefusal() {
		s.t.Fatalf("the bump of revision %d printed %q with error %v after the steps %q; expected a refusal: %t", saved.Revision, output, err, s.steps, neededRefusal)
	}
	if isRefused {
		s.restoreBackup(path)
	} else {
		s.restoreBackup(path, usualBumpFlags...)
	}
}

// forceNewCluster starts from an older copy if there is one.
func (s *revisionSequence) forceNewCluster() {
	s.restart("forced recovery", func(member *harness.Member) {
		if s.hasCopy {
			s.RollBackData(member)
		}
		addForceFlag(member)
	})
	s.finishNewCluster()
	s.restart("removal of the flag", func(*harness.Member) { s.setVersion3(s.isVersion3) })
}

func (s *revisionSequence) ensureCopy() {
	if !s.hasCopy {
		s.restart("copy of the volume", s.CopyData)
		s.hasCopy = true
	}
}

// acceptOldDisk starts from a copy that is behind its marker.
func (s *revisionSequence) acceptOldDisk() {
	s.ensureCopy()
	s.restart("recovery command", func(member *harness.Member) {
		s.RollBackData(member)
		harness.RequireNoError(s.t, member.Start())
		s.WaitForStatus(member, "needs an operator", harness.NeedsOperator)
		harness.RunCommand(s.t, exec.Command(s.binary, "member", "accept-unverified-disks", "--endpoints="+member.ClientURL))
		s.WaitForMembers(member)
		harness.RequireNoError(s.t, member.Terminate(harness.Timeout))
	})
	s.requireHigherTerm()
}

// rollBackVolume needs a copy from cluster version 4 or later, because a reboot in version 3 skips no revision.
func (s *revisionSequence) rollBackVolume() {
	if s.isVersion3 {
		s.restart("rise of the cluster version", func(*harness.Member) { s.setVersion3(false) })
		s.WaitForStatus(s.Members[0], "has left cluster version 3", func(status harness.Status) bool { return status.ClusterVersion > 3 })
		s.hasCopy = false
	}
	s.ensureCopy()
	for range s.random.IntN(3) {
		s.reboot()
		s.requireHigherTerm()
	}
	s.restart("rollback of the volume", func(member *harness.Member) {
		s.RollBackData(member)
		s.DeleteMarkers(member)
	})
	s.requireHigherTerm()
}

// returnToEtcd migrates again afterwards. etcd keeps no host record, so only its own backup has its bump.
func (s *revisionSequence) returnToEtcd() {
	etcd := harness.RestoreEtcd(s.t, harness.Etcd37, saveSnapshot(s.t, s.Cluster), usualBumpFlags...)
	s.revision, s.steps = putKey(s.t, etcd.NewClient(), "key"), append(s.steps, "return to etcd")
	path := saveSnapshot(s.t, etcd)
	etcd.Kill()
	s.restoreBackup(path)
}

// returnToPreviousRelease uses that release's default bump, and upgrades in place afterwards.
func (s *revisionSequence) returnToPreviousRelease() {
	path := saveSnapshot(s.t, s.Cluster)
	s.restart("return to 0.4.0", func(member *harness.Member) {
		s.setVersion3(true)
		member.Binary = harness.PreviousRelease.Build(s.t)
		restoreWithProgram(s.t, member.Binary, path, member)
	})
	s.restart("upgrade", func(member *harness.Member) { member.Binary = s.binary })
	s.hasCopy, s.hasTermAhead = false, false
}

// Each seed begins without a bump, so that it can use new machines. The lead of a bump lasts longer than the test.
func TestRandomRestoresAndRecoveriesExceedAllLostRevisionsAndTerms(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := &revisionSequence{revisionHistory: startRevisionHistory(t), random: rand.New(rand.NewPCG(seed, 0))}
			s.arguments, s.binary = s.Members[0].Arguments, s.Members[0].Binary
			procedures := []func(){
				func() { s.restoreBackup(s.drawBackupPath()) }, s.forceNewCluster, s.rollBackVolume, s.acceptOldDisk,
				s.restoreWithBump, s.returnToEtcd, s.returnToPreviousRelease,
			}
			const defaultCount = 4
			for _, index := range slices.Concat(s.random.Perm(defaultCount), s.random.Perm(len(procedures)), s.random.Perm(defaultCount)) {
				s.backupPaths = append(s.backupPaths, saveSnapshot(t, s.Cluster))
				procedures[index]()
			}
		})
	}
}
