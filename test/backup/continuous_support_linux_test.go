package backup_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/storage/archive"
	"steadykv.example/steadykv/test/harness"
)

// process is a child that is killed at the end of the test. A failed test prints its output.
type process struct {
	t       *testing.T
	command *exec.Cmd
	exited  chan struct{}

	mutex  sync.Mutex
	output strings.Builder
}

func startProcess(t *testing.T, command *exec.Cmd) *process {
	p := &process{t: t, command: command, exited: make(chan struct{})}
	command.Stdout, command.Stderr = p, p
	harness.RequireNoError(t, command.Start())
	go func() {
		defer close(p.exited)
		_ = command.Wait()
	}()
	t.Cleanup(func() {
		p.kill()
		if output := p.getOutput(); t.Failed() {
			t.Logf("output of %v:\n%s", command.Args, output[max(len(output)-4000, 0):])
		}
	})
	return p
}

func (p *process) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(data)
}

func (p *process) getOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

func (p *process) kill() {
	_ = p.command.Process.Signal(syscall.SIGKILL)
	<-p.exited
}

func (p *process) waitForOutput(text string) {
	p.t.Helper()
	harness.WaitUntil(p.t, fmt.Sprintf("the output has %q", text), func() bool { return strings.Contains(p.getOutput(), text) })
}

func (p *process) readMetrics() string {
	p.waitForOutput("address=")
	address := regexp.MustCompile(`address=(\S+)`).FindStringSubmatch(p.getOutput())[1]
	body, err := localcluster.SendRequest(harness.NewContext(p.t), http.DefaultClient, http.MethodGet, "http://"+address+"/metrics", nil)
	harness.RequireNoError(p.t, err)
	return string(body)
}

func (p *process) readBackupAge() float64 {
	age, err := strconv.ParseFloat(regexp.MustCompile(`\nsteadykv_backup_age_seconds (\S+)`).FindStringSubmatch(p.readMetrics())[1], 64)
	harness.RequireNoError(p.t, err)
	return age
}

// location is a destination of continuous backups.
type location struct {
	t           *testing.T
	path        string
	environment []string
}

func newDirectoryLocation(t *testing.T) *location {
	return &location{t: t, path: filepath.Join(t.TempDir(), "backups")}
}

// newCommand returns `steadykv backup SUBCOMMAND LOCATION ARGUMENTS`. It inherits no variable, and so no endpoint or credentials.
func (l *location) newCommand(subcommand string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(l.t.Context(), harness.BuildSteadykv(l.t), append([]string{"backup", subcommand, l.path}, arguments...)...)
	command.Env = append([]string{"TZ=UTC"}, l.environment...)
	return command
}

func (l *location) run(subcommand string, arguments ...string) string {
	l.t.Helper()
	return harness.RunCommand(l.t, l.newCommand(subcommand, arguments...))
}

func (l *location) requireFailure(expected, subcommand string, arguments ...string) {
	l.t.Helper()
	command := l.newCommand(subcommand, arguments...)
	defer time.AfterFunc(harness.Timeout, func() { _ = command.Process.Kill() }).Stop()
	output, err := command.CombinedOutput()
	if err == nil || !strings.Contains(string(output), expected) {
		l.t.Fatalf("backup %s %q printed %q with error %v, expected a failure with %q", subcommand, arguments, output, err, expected)
	}
}

// listClientFlags returns the endpoints and the TLS flags of cluster.
func listClientFlags(cluster *harness.Cluster) []string { return cluster.NewEtcdctl().Args[1:] }

func (l *location) startWriter(cluster *harness.Cluster, flags ...string) *process {
	writer := startProcess(l.t, l.newCommand("run", slices.Concat(listClientFlags(cluster), []string{"--interval=100ms", "--listen-metrics=127.0.0.1:0"}, flags)...))
	writer.waitForOutput("writing incremental backups")
	return writer
}

func (l *location) listTimelines() (timelines []archive.TimelineSummary) {
	harness.RequireNoError(l.t, json.Unmarshal([]byte(l.run("list", "-w", "json")), &timelines))
	return timelines
}

// waitForRevision waits until the last timeline can restore revision.
func (l *location) waitForRevision(revision int64) (timelines []archive.TimelineSummary) {
	l.t.Helper()
	harness.WaitUntil(l.t, fmt.Sprint("the backups reach revision ", revision), func() bool {
		timelines = l.listTimelines()
		return len(timelines) > 0 && timelines[len(timelines)-1].Last.Revision >= revision
	})
	return timelines
}

func (l *location) extract(flags ...string) (path string) {
	l.t.Helper()
	path = filepath.Join(l.t.TempDir(), "extracted.db")
	l.run("extract", append(flags, path)...)
	return path
}

// startRestored starts one member with the revisions and the history that flags select.
func (l *location) startRestored(flags ...string) *harness.Cluster {
	l.t.Helper()
	cluster := harness.NewCluster(l.t, harness.Options{})
	restoreMembers(l.t, l.extract(flags...), cluster.Members, "--bump-revision=0")
	cluster.StartMembers(cluster.Members...)
	return cluster
}

// listFiles returns the objects of a directory that match pattern, which is relative to a timeline.
func (l *location) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(l.path, "2*", pattern))
	harness.RequireNoError(l.t, err)
	return paths
}

func requireMissingFile(t *testing.T, path string) {
	t.Helper()
	if _, err := os.Stat(path); !os.IsNotExist(err) {
		t.Fatalf("%s exists, or cannot be checked: %v", path, err)
	}
}

// startLoad changes keys and leases until stop is called. Calls may fail.
func startLoad(t *testing.T, client *clientv3.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for writer := range 3 {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				callContext, cancelCall := context.WithTimeout(ctx, time.Second)
				key := fmt.Sprint("load/", writer, "/", index%20)
				_, _ = client.Put(callContext, key, strings.Repeat(fmt.Sprint(index), 20))
				granted, err := client.Grant(callContext, 600)
				if err == nil {
					_, _ = client.Put(callContext, key+"/leased", "value", clientv3.WithLease(granted.ID))
				}
				if err == nil && index%5 > 0 {
					_, _ = client.Revoke(callContext, granted.ID)
				}
				cancelCall()
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	stop = func() {
		cancel()
		writers.Wait()
	}
	t.Cleanup(stop)
	return stop
}
