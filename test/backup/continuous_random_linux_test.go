package backup_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/storage/archive"
	"steadykv.example/steadykv/internal/storage/backup"
	"steadykv.example/steadykv/test/harness"
)

// faultRun is two writers and their location under random faults.
type faultRun struct {
	t       *testing.T
	random  *rand.Rand
	source  *harness.Cluster
	client  *clientv3.Client
	backups *location
	writers [2]*process
	// writeTimes has the time after the acknowledgement of each revision. metadata has the users and limits that each has had.
	writeTimes map[int64]time.Time
	metadata   map[int64][]string
	revision   int64
	// damagedNames has base names, and delayedPaths the objects that have been renamed to hide them.
	damagedNames, delayedPaths []string
	// hitsAnyObject lets faults hit the objects of earlier states too.
	hitsAnyObject bool
}

func TestListedStatesRestoreAndAgeIsTrueUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			r := &faultRun{
				t: t, random: rand.New(rand.NewPCG(seed, 1)), source: harness.StartCluster(t, harness.Options{}), backups: newDirectoryLocation(t),
				writeTimes: map[int64]time.Time{}, metadata: map[int64][]string{}, hitsAnyObject: seed == 2,
			}
			r.client = r.source.NewClient()
			r.writeKey()
			r.restartWriters(0, 1)
			for step := range 16 {
				for change := range 2 {
					r.changeMetadata(2*step + change)
					r.writeKey()
				}
				r.waitForSavedWrites()
				if intact := r.checkListedStates(); step%2 == 1 {
					r.compareRestoredState(intact[r.random.IntN(len(intact))])
				}
				r.injectFault()
			}
			r.waitForSavedWrites()
			r.checkListedStates()
		})
	}
}

func (r *faultRun) describeMetadata(cluster *harness.Cluster, client *clientv3.Client) string {
	users, err := client.UserList(harness.NewContext(r.t))
	harness.RequireNoError(r.t, err)
	return fmt.Sprint(users.Users, r.backups.runLimitCommand(cluster, "list"))
}

func (r *faultRun) writeKey() {
	r.revision = putKey(r.t, r.client, fmt.Sprint("key", r.random.IntN(5)))
	r.writeTimes[r.revision], r.metadata[r.revision] = time.Now(), []string{r.describeMetadata(r.source, r.client)}
}

func (r *faultRun) changeMetadata(number int) {
	ctx := harness.NewContext(r.t)
	users, err := r.client.UserList(ctx)
	harness.RequireNoError(r.t, err)
	switch choice := r.random.IntN(3); {
	case choice == 0:
		r.backups.runLimitCommand(r.source, "set", fmt.Sprint("--prefix=/limited", number%3), fmt.Sprint("--max-keys=", number))
	case choice == 1 && len(users.Users) > 0:
		_, err = r.client.UserDelete(ctx, users.Users[0])
	default:
		_, err = r.client.UserAddWithOptions(ctx, fmt.Sprint("user", number), "", &clientv3.UserAddOptions{NoPassword: true})
	}
	harness.RequireNoError(r.t, err)
	r.metadata[r.revision] = append(r.metadata[r.revision], r.describeMetadata(r.source, r.client))
}

// injectFault hits one of the last three increments or the last full backup, on which the latest state is likely to depend.
func (r *faultRun) injectFault() {
	paths := r.backups.listFiles([]string{"changes/*/*[0-9]", "changes/*/*[0-9]", "full/*[0-9]"}[r.random.IntN(3)])
	distance := r.random.IntN(3)
	if strings.Contains(paths[0], "/full/") {
		distance = 0
	}
	if r.hitsAnyObject {
		distance = r.random.IntN(len(paths))
	}
	path := paths[max(len(paths)-1-distance, 0)]
	var err error
	switch r.random.IntN(4) {
	case 0:
		err = os.Remove(path)
	case 1:
		r.damagedNames, err = append(r.damagedNames, filepath.Base(path)), flipBit(path)
	case 2:
		r.delayedPaths, err = append(r.delayedPaths, path), os.Rename(path, path+".delayed")
	case 3:
		for _, delayed := range r.delayedPaths {
			err = errors.Join(err, os.Rename(delayed+".delayed", delayed))
		}
		r.delayedPaths = nil
	}
	harness.RequireNoError(r.t, err)
	r.restartWriters([][]int{nil, nil, {0}, {1}, {0, 1}}[r.random.IntN(5)]...)
}

// restartWriters also checks each age that a new writer reports, because no fault has followed its start.
func (r *faultRun) restartWriters(indexes ...int) {
	for _, index := range indexes {
		if r.writers[index] != nil {
			r.writers[index].kill()
		}
	}
	for _, index := range indexes {
		r.writers[index] = r.backups.startWriter(r.source)
		harness.WaitUntil(r.t, "the age covers the last write", func() bool {
			claimed := r.readClaimedRevision(r.writers[index])
			if claimed > 0 && !r.canRestoreFrom(claimed) {
				r.t.Fatalf("the age says that revision %d is restorable, but no state from it on is", claimed)
			}
			return claimed == r.revision
		})
	}
}

// readClaimedRevision returns the last revision that the age of writer says is restorable, or 0.
func (r *faultRun) readClaimedRevision(writer *process) (claimed int64) {
	readTime := time.Now()
	age := writer.readBackupAge()
	for revision, writeTime := range r.writeTimes {
		if readTime.Sub(writeTime).Seconds() > age {
			claimed = max(claimed, revision)
		}
	}
	return claimed
}

func (r *faultRun) verifyRevision(timeline string, revision int64) error {
	plan, err := archive.MakePlan(r.t.Context(), archive.Directory(r.backups.path), archive.Target{Timeline: timeline, Revision: revision})
	if err != nil {
		return err
	}
	return archive.Extract(r.t.Context(), plan, "", func(string, float64) {})
}

func (r *faultRun) canRestoreFrom(revision int64) bool {
	return slices.ContainsFunc(r.backups.listTimelines(), func(listed archive.TimelineSummary) bool {
		for candidate := listed.Last.Revision; candidate >= max(revision, listed.First.Revision); candidate-- {
			if r.verifyRevision(listed.Name, candidate) == nil {
				return true
			}
		}
		return false
	})
}

// waitForSavedWrites also waits until no writer that has outlived a fault claims more than is true.
func (r *faultRun) waitForSavedWrites() {
	harness.WaitUntil(r.t, "the last write is restorable, and both ages say so", func() bool {
		return r.canRestoreFrom(r.revision) && r.readClaimedRevision(r.writers[0]) == r.revision && r.readClaimedRevision(r.writers[1]) == r.revision
	})
}

// checkListedStates verifies each listed revision against the cluster's hashes, and returns the intact ones.
func (r *faultRun) checkListedStates() (intact []archive.Target) {
	for _, listed := range r.backups.listTimelines() {
		for revision := listed.First.Revision; listed.FullCount > 0 && revision <= listed.Last.Revision; revision++ {
			err := r.verifyRevision(listed.Name, revision)
			if err == nil {
				intact = append(intact, archive.Target{Timeline: listed.Name, Revision: revision})
			} else if !errors.Is(err, backup.ErrCorrupt) || !slices.ContainsFunc(r.damagedNames, func(name string) bool { return strings.Contains(err.Error(), name) }) {
				r.t.Errorf("the listed revision %d fails with %v, expected success or one of the damaged objects %q", revision, err, r.damagedNames)
			}
		}
	}
	if !slices.ContainsFunc(intact, func(target archive.Target) bool { return target.Revision == r.revision }) {
		r.t.Fatalf("the intact states are %v, expected revision %d among them", intact, r.revision)
	}
	return intact
}

func (r *faultRun) compareRestoredState(target archive.Target) {
	restored := r.backups.startRestored("--timeline", target.Timeline, fmt.Sprint("--at-revision=", target.Revision))
	defer restored.Members[0].Kill()
	client := restored.NewClient()
	compareRevisions(r.t, r.client, client, target.Revision, target.Revision)
	if actual := r.describeMetadata(restored, client); !slices.Contains(r.metadata[target.Revision], actual) {
		r.t.Errorf("revision %d has the users and limits %q, expected one of %q", target.Revision, actual, r.metadata[target.Revision])
	}
}
