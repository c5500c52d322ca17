package clients

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// watchProcess is a Go client of one release, with a watch for each key on one stream.
type watchProcess struct {
	release harness.EtcdRelease

	mutex sync.Mutex
	// values holds the values of the received events by key.
	values    map[string][]string
	hasExited bool
}

func startWatchProcess(t *testing.T, release harness.EtcdRelease, endpoints []string, startRevision int64, keys []string, extraArguments ...string) *watchProcess {
	arguments := append([]string{"--endpoints=" + strings.Join(endpoints, ",")}, extraArguments...)
	var binary string
	if release == harness.Etcd34 {
		binary, arguments = harness.FindEtcd34Program(t, "etcdctl"), append(arguments, "watch", "--interactive")
	} else {
		binary = harness.BuildWithEtcd(t, release, "./clients/watcher", "watcher")
	}
	command := exec.CommandContext(t.Context(), binary, arguments...)
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	harness.RequireNoError(t, err)
	output, err := command.StdoutPipe()
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	for _, key := range keys {
		_, err := fmt.Fprintf(input, "watch --rev=%d %s\n", startRevision, key)
		harness.RequireNoError(t, err)
	}
	p := &watchProcess{release: release, values: map[string][]string{}}
	go func() {
		for reader := bufio.NewReader(output); p.readEvent(reader); {
		}
	}()
	return p
}

func (p *watchProcess) readEvent(output *bufio.Reader) (isRunning bool) {
	var eventType, key, value string
	_, err := fmt.Fscan(output, &eventType, &key, &value)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasExited = err != nil
	if !p.hasExited {
		p.values[key] = append(p.values[key], value)
	}
	return !p.hasExited
}

// waitForValue returns all values of key once value has arrived or the process has exited.
func (p *watchProcess) waitForValue(t *testing.T, key, value string) (values []string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("client %s receives %s=%s", p.release, key, value), func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		values = slices.Clone(p.values[key])
		return p.hasExited || slices.Contains(values, value)
	})
	return values
}

func (p *watchProcess) listProgress() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.values["progress"])
}

// resumeFixture has one watchProcess of each release, which watch the keys "busy" and "idle".
type resumeFixture struct {
	t         *testing.T
	writer    *clientv3.Client
	processes []*watchProcess
	// values holds the written values by key.
	values map[string][]string
}

func startResumeFixture(t *testing.T, writer *clientv3.Client, endpoints ...string) *resumeFixture {
	f := &resumeFixture{t: t, writer: writer, values: map[string][]string{}}
	startRevision := f.putKey("unwatched") + 1
	for _, release := range []harness.EtcdRelease{harness.Etcd34, harness.Etcd357, harness.Etcd35, harness.Etcd36, harness.Etcd37} {
		f.processes = append(f.processes, startWatchProcess(t, release, endpoints, startRevision, []string{"busy", "idle"}))
	}
	f.deliverEvent("idle")
	return f
}

func (f *resumeFixture) putKey(key string) (revision int64) {
	f.t.Helper()
	value := fmt.Sprint(len(f.values[key]))
	response, err := f.writer.Put(harness.NewContext(f.t), key, value)
	harness.RequireNoError(f.t, err)
	f.values[key] = append(f.values[key], value)
	return response.Header.Revision
}

// deliverEvent writes key, and requires that every client gets each of its values once, and no progress.
func (f *resumeFixture) deliverEvent(key string) (revision int64) {
	f.t.Helper()
	revision = f.putKey(key)
	expected := f.values[key]
	for _, process := range f.processes {
		if actual := process.waitForValue(f.t, key, expected[len(expected)-1]); !slices.Equal(actual, expected) {
			f.t.Errorf("client %s received the values %v for key %q, expected %v", process.release, actual, key, expected)
		}
		if revisions := process.listProgress(); len(revisions) > 0 {
			f.t.Errorf("client %s received progress at the revisions %v, which it did not request", process.release, revisions)
		}
	}
	return revision
}

// compactAtEvent leaves "busy" with an event at the current revision, and "idle"
// with its last event before the compact revision.
func (f *resumeFixture) compactAtEvent() {
	f.t.Helper()
	f.putKey("unwatched")
	_, err := f.writer.Compact(harness.NewContext(f.t), f.deliverEvent("busy"))
	harness.RequireNoError(f.t, err)
}

func TestGoClientsGetEachEventOnceAcrossRollingRestarts(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	f := startResumeFixture(t, cluster.NewClient(), cluster.Endpoints()...)
	for _, changeRevision := range []func(){f.compactAtEvent, func() { f.deliverEvent("busy"); f.putKey("unwatched") }} {
		changeRevision()
		for _, member := range cluster.Members {
			stopAndRestart(t, cluster, member)
		}
	}
	f.deliverEvent("busy")
	f.deliverEvent("idle")
}

func TestGoClientsGetEachEventOnceWhenForwardingEnds(t *testing.T) {
	const lateUpstream = "restart before the upstream has applied the compaction"
	t.Parallel()
	for name, endForwarding := range map[string]func(*testing.T, *harness.Cluster, *harness.Member){
		"recovery": func(_ *testing.T, cluster *harness.Cluster, member *harness.Member) {
			cluster.SetFault(member, harness.Fault{})
		},
		"restart": stopAndRestart, lateUpstream: stopAndRestart,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-unsynced-bytes=16777216"}})
			leader := cluster.WaitForLeader()
			forwarder, writer := cluster.ListOthers(leader)[0], cluster.NewClient(leader)
			var fault harness.Fault
			fault.Disk.Hang = true
			cluster.SetFault(forwarder, fault)
			value := make([]byte, 1<<20)
			rand.Read(value)
			for cluster.ReadStatus(forwarder).Mode != "forward" {
				_, err := writer.Put(harness.NewContext(t), "large", string(value))
				harness.RequireNoError(t, err)
			}
			f := startResumeFixture(t, writer, forwarder.ClientURL)
			if name == lateUpstream {
				upstreamID := cluster.GetMemberID(cluster.ListOthers(leader, forwarder)[0])
				cluster.SetFault(leader, harness.Fault{Link: transport.LinkFault{Delay: 40 * time.Millisecond, Peers: []uint64{upstreamID}}})
			}
			f.compactAtEvent()
			endForwarding(t, cluster, forwarder)
			harness.WaitUntil(t, "the member serves every watch itself", func() bool {
				return strings.Contains(string(cluster.GetHTTP(forwarder, "/metrics")), fmt.Sprintf("\netcd_debugging_mvcc_watcher_total %d\n", 2*len(f.processes)))
			})
			f.deliverEvent("busy")
			f.deliverEvent("idle")
		})
	}
}

func TestClient357RepeatsNoEventAfterRequestedProgress(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 130, "repeated an event")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	checkResumptionAfterRequestedProgress(t, cluster, cluster.Members[0], harness.Etcd357)
}

func TestLaterClientRepeatsNoEventAfterRequestedProgress(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1})
	checkResumptionAfterRequestedProgress(t, cluster, cluster.Members[0], harness.Etcd35)
}

func checkResumptionAfterRequestedProgress(t *testing.T, cluster *harness.Cluster, endpoint *harness.Member, release harness.EtcdRelease) {
	f := &resumeFixture{t: t, writer: cluster.NewClient(), values: map[string][]string{}}
	revision := f.putKey("key")
	process := startWatchProcess(t, release, []string{endpoint.ClientURL}, revision, []string{"key"}, "--request-progress")
	process.waitForValue(t, "progress", fmt.Sprint(revision))
	killAndRestart(cluster, cluster.Members[0])
	f.writer = cluster.NewClient()
	f.putKey("key")
	if actual := process.waitForValue(t, "key", "1"); !slices.Equal(actual, f.values["key"]) {
		t.Errorf("client %s lost or repeated an event: %v", release, actual)
	}
}
