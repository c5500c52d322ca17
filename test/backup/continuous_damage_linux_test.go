package backup_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/test/harness"
)

// flipBit damages the file at path. It keeps the size and the modification time.
func flipBit(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var flipped [1]byte
	if _, err := file.ReadAt(flipped[:], info.Size()/2); err != nil {
		return err
	}
	flipped[0]++
	if _, err := file.WriteAt(flipped[:], info.Size()/2); err != nil {
		return err
	}
	return os.Chtimes(path, info.ModTime(), info.ModTime())
}

// stop sends SIGTERM, and reports whether the process exited with 0.
func (p *process) stop() bool {
	harness.RequireNoError(p.t, p.command.Process.Signal(unix.SIGTERM))
	<-p.exited
	return p.command.ProcessState.Success()
}

func (l *location) canRestore(flags ...string) bool {
	return l.newCommand("extract", append(flags, "unused", "--dry-run")...).Run() == nil
}

func TestWriterReplacesMissingOrDamagedLink(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	client := source.NewClient()
	writer := backups.startWriter(source)
	for _, damageFile := range []func(path string) error{os.Remove, flipBit, func(path string) error { return os.Truncate(path, 100) }} {
		for _, isFull := range []bool{false, true} {
			harness.WaitUntil(t, "the age is under 10 s", func() bool { return writer.readBackupAge() < 10 })
			revision := putKey(t, client, "key")
			backups.waitForRevision(revision)
			fulls, paths := backups.listFiles("full/*"), backups.listFiles(fmt.Sprint("changes/*/*-", revision))[:1]
			if isFull {
				paths = fulls[len(fulls)-1:]
			}
			verifiedCount := strings.Count(writer.getOutput(), "wrote and verified")
			harness.RequireNoError(t, damageFile(paths[0]))
			revision = putKey(t, client, "key")
			harness.WaitUntil(t, "a new full backup is verified", func() bool { return strings.Count(writer.getOutput(), "wrote and verified") > verifiedCount })
			harness.WaitUntil(t, "the latest write is restorable", func() bool { return backups.canRestore(fmt.Sprint("--at-revision=", revision)) })
		}
	}
	if strings.Contains(writer.readMetrics(), `steadykv_backup_failures_total{kind="check"} 0`) || !writer.stop() {
		t.Errorf("the writer counted no failure, or its stop failed")
	}
	backups.requireFailure("is missing", "verify")
}

func TestAgeAndStopShowThatNothingIsRestorable(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	client := source.NewClient()
	_, err := client.Put(harness.NewContext(t), "large", harness.NewRandomValue(1<<20))
	harness.RequireNoError(t, err)
	writer := backups.startWriter(source)
	writer.waitForOutput("wrote and verified a full backup")
	// Increments are below this limit, and a full backup is above it.
	harness.RequireNoError(t, unix.Prlimit(writer.command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 100 << 10, Max: unix.RLIM_INFINITY}, nil))
	revision := putKey(t, client, "lost")
	backups.waitForRevision(revision)
	harness.RequireNoError(t, os.Remove(backups.listFiles(fmt.Sprint("changes/*/*-", revision))[0]))
	writer.waitForOutput("a backup is missing or damaged")
	harness.WaitUntil(t, "the age exceeds 3 s", func() bool { return writer.readBackupAge() > 3 })
	if writer.stop() || !strings.Contains(writer.getOutput(), "known to be restorable") {
		t.Errorf("the writer ended with %v, expected a failure with its cause", writer.command.ProcessState)
	}
}

func TestFullBackupCountsOnlyAfterItsReadBack(t *testing.T) {
	t.Parallel()
	backups, source := startSeaweed(t).location, harness.StartCluster(t, harness.Options{})
	endpoint, err := url.Parse(strings.TrimPrefix(backups.environment[0], "AWS_ENDPOINT_URL="))
	harness.RequireNoError(t, err)
	var rejectsReads atomic.Bool
	rejectsReads.Store(true)
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if rejectsReads.Load() && request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/full/") {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	backups.environment[0] = "AWS_ENDPOINT_URL=" + server.URL
	writer := backups.startWriter(source)
	harness.WaitUntil(t, "the read-back has failed twice", func() bool { return strings.Count(writer.getOutput(), "a full backup failed") >= 2 })
	if age := writer.readBackupAge(); age < 60 {
		t.Errorf("the age is %v s, expected +Inf", age)
	}
	rejectsReads.Store(false)
	writer.waitForOutput("wrote and verified a full backup")
	harness.WaitUntil(t, "the age is under 10 s", func() bool { return writer.readBackupAge() < 10 })
}

func TestStopBesideFrozenMemberSavesEveryEarlierWrite(t *testing.T) {
	t.Parallel()
	source := harness.StartCluster(t, harness.Options{MemberCount: 3})
	leader := source.WaitForLeader()
	frozen, client := source.ListOthers(leader)[0], source.NewClient(leader)
	// The round robin starts at a random member, so several writers stop.
	var writers []*process
	var locations []*location
	for range 6 {
		backups := newDirectoryLocation(t)
		writers, locations = append(writers, backups.startWriter(source, "--interval=10s")), append(locations, backups)
		writers[len(writers)-1].waitForOutput("wrote and verified a full backup")
	}
	harness.RequireNoError(t, frozen.Pause())
	revision := putKey(t, client, "key")
	for index, writer := range writers {
		if isSuccess, last := writer.stop(), locations[index].listTimelines()[0].Last; !isSuccess || last.Revision != revision {
			t.Errorf("writer %d ended with %v at %v, expected success at revision %d", index, writer.command.ProcessState, last, revision)
		}
	}
}

func TestStopWithoutClusterFails(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	writer := backups.startWriter(source)
	writer.waitForOutput("wrote and verified a full backup")
	source.Members[0].Kill()
	if writer.stop() || !strings.Contains(writer.getOutput(), "stopped without the latest writes") {
		t.Errorf("the writer ended with %v, expected a failure with its cause", writer.command.ProcessState)
	}
}

// findExactFlags returns the flags in the last line of a dry run.
func findExactFlags(output string) []string {
	lines := strings.Split(strings.TrimSpace(output), "\n")
	return strings.Fields(lines[len(lines)-1])
}

func TestPrintedFlagsRestoreTheRolesOfTheDryRun(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	client, ctx := source.NewClient(), harness.NewContext(t)
	revision := putKey(t, client, "key")
	var selections [][]string
	for index := range 3 {
		writer := backups.startWriter(source)
		_, err := client.RoleAdd(ctx, fmt.Sprint("role", index))
		harness.RequireNoError(t, err)
		if !writer.stop() {
			t.Fatal("the stop of the writer failed")
		}
		selections = append(selections, findExactFlags(backups.run("extract", filepath.Join(t.TempDir(), "unused"), "--at-time=0s", "--dry-run")))
	}
	// All states have the same revision, which selects the last one.
	for index, flags := range append(selections, []string{fmt.Sprint("--at-revision=", revision)}) {
		roles, err := backups.startRestored(flags...).NewClient().RoleList(ctx)
		harness.RequireNoError(t, err)
		if expected := min(index+1, len(selections)); len(roles.Roles) != expected {
			t.Errorf("%q restores the roles %q, expected %d", flags, roles.Roles, expected)
		}
	}
}

func TestRevisionIncludesItsMetadataChangesInNextIncrement(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	client, writer := source.NewClient(), backups.startWriter(source)
	revision := putKey(t, client, "key")
	backups.waitForRevision(revision)
	writer.kill()
	for _, role := range []string{"before", "after"} {
		_, err := client.RoleAdd(harness.NewContext(t), role)
		harness.RequireNoError(t, err)
		putKey(t, client, "mistake")
	}
	backups.startWriter(source)
	backups.waitForRevision(revision + 2)
	flags := findExactFlags(backups.run("extract", "unused", "--dry-run", fmt.Sprint("--at-revision=", revision)))
	restored := backups.startRestored(flags...).NewClient()
	roles, err := restored.RoleList(harness.NewContext(t))
	harness.RequireNoError(t, err)
	if keys := readKeys(t, restored, 0).Kvs; fmt.Sprint(roles.Roles) != "[before]" || len(keys) != 1 {
		t.Errorf("%q restores the roles %q and the keys %v, expected the first role and the first key", flags, roles.Roles, keys)
	}
}

func TestWriterReplacesObjectThatServiceNeverDelivers(t *testing.T) {
	t.Parallel()
	backups, source := startSeaweed(t).location, harness.StartCluster(t, harness.Options{})
	endpoint, err := url.Parse(strings.TrimPrefix(backups.environment[0], "AWS_ENDPOINT_URL="))
	harness.RequireNoError(t, err)
	// The first object that is uploaded to a path with the text of target is never delivered.
	var target, unreadablePath atomic.Value
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if text, _ := target.Load().(string); text != "" && request.Method == http.MethodPut && strings.Contains(request.URL.Path, text) && target.CompareAndSwap(text, "") {
			unreadablePath.Store(request.URL.Path)
		}
		if request.Method == http.MethodGet && request.URL.Path == unreadablePath.Load() {
			response.WriteHeader(http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	backups.environment[0] = "AWS_ENDPOINT_URL=" + server.URL
	target.Store("/full/")
	client, writer := source.NewClient(), backups.startWriter(source)
	writer.waitForOutput("wrote and verified a full backup")
	backups.waitForRevision(putKey(t, client, "key"))
	target.Store("/changes/")
	putKey(t, client, "key")
	harness.WaitUntil(t, "a second full backup is verified", func() bool { return strings.Count(writer.getOutput(), "wrote and verified") > 1 })
	revision := putKey(t, client, "key")
	harness.WaitUntil(t, "the latest write is restorable", func() bool { return backups.canRestore(fmt.Sprint("--at-revision=", revision)) })
	backups.requireFailure("Unreadable: read", "verify")
}

func TestStopEndsWriterWhoseLocationHangs(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{}), newDirectoryLocation(t)
	writer := backups.startWriter(source)
	writer.waitForOutput("wrote and verified a full backup")
	// A read of a named pipe blocks in a system call, as one of a hung mount does.
	pipePath := filepath.Join(t.TempDir(), "pipe")
	harness.RequireNoError(t, unix.Mkfifo(pipePath, 0o600))
	harness.RequireNoError(t, os.Rename(pipePath, backups.listFiles("full/*")[0]))
	writer.waitForOutput("a backup is missing or damaged")
	timer := time.AfterFunc(harness.Timeout, writer.kill)
	if writer.stop() || !timer.Stop() || !strings.Contains(writer.getOutput(), "known to be restorable") {
		t.Errorf("the writer ended with %v, expected a failure with its cause", writer.command.ProcessState)
	}
}
