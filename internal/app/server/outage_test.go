package server

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/member"
)

func (m *testMember) waitForProbe(path string, expectedCode int) {
	m.t.Helper()
	waitUntil(m.t, path+" returns "+http.StatusText(expectedCode), func() bool {
		code, _ := m.request(http.MethodGet, path, "")
		return code == expectedCode
	})
}

func TestBlockedDisksOfAMajorityAreReported(t *testing.T) {
	t.Parallel()
	for _, fault := range []vfs.DiskFault{{NoSpace: true}, {Hang: true}} {
		leader, followers := findLeader(startCluster(t, 3))
		for _, m := range followers {
			m.setFaults(api.Faults{Disk: fault})
		}
		client := newClient(leader)
		go func() { _, _ = client.Put(t.Context(), "key", "value") }()
		waitUntil(t, "status names the outage", func() bool {
			return strings.Contains(strings.Join(leader.getStatus().Errors, ";"), "no write can commit")
		})
		leader.waitForProbe("/health", http.StatusServiceUnavailable)
		waitUntil(t, "the metric is 1", func() bool { return leader.getCounter("steadykv_commits_blocked") == 1 })
		if fault.NoSpace {
			followers[0].waitForProbe("/readyz/disk", http.StatusServiceUnavailable)
		}
		for _, m := range followers {
			m.setFaults(api.Faults{})
		}
		leader.waitForProbe("/health", http.StatusOK)
		followers[0].waitForProbe("/readyz/disk", http.StatusOK)
	}
}

func TestFailingSyncsAreExportedWhileTheMemberCannotStart(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1)[0]
	m.setFaults(api.Faults{Disk: vfs.DiskFault{SyncError: true}})
	client := newClient(m)
	go func() { _, _ = client.Put(t.Context(), "key", "value") }()
	waitUntilMetricsMatch := func(expected string, isStarted bool) {
		waitUntil(t, "the metrics have "+expected, func() bool {
			response, err := http.Get(m.clientURL + "/metrics")
			if err != nil {
				return false // The restart closes the listeners.
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return bytes.Contains(body, []byte("\n"+expected+"\n")) && bytes.Contains(body, []byte("\netcd_server_has_leader ")) == isStarted
		})
	}
	waitUntilMetricsMatch("steadykv_disk_failing 1", false)
	m.setFaults(api.Faults{})
	waitUntilMetricsMatch("steadykv_disk_failing 0", true)
}

func TestShedWriteCountsAsFailed(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1, "--max-inflight-requests=2")[0]
	m.setFaults(api.Faults{Disk: vfs.DiskFault{Hang: true}})
	defer m.setFaults(api.Faults{})
	client, results := newClient(m), make(chan error, 64)
	for range cap(results) {
		go func() { results <- getError(client.Put(t.Context(), "key", "value")) }()
	}
	assertError(t, "first result", <-results, rpctypes.ErrTooManyRequests)
	if m.getCounter("etcd_server_proposals_failed_total") == 0 {
		t.Error("etcd_server_proposals_failed_total is 0 after a shed put")
	}
}

func TestFollowerNamesVersionBlocker(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 3, nil)
	held := members[2]
	held.arguments = append(slices.Clone(held.arguments), "--max-cluster-version=3")
	for _, m := range startMembers(members) {
		waitUntil(t, m.name+" names only "+held.name+" as a blocker", func() bool {
			blockers := slices.DeleteFunc(m.getStatus().Members, func(known member.MemberStatus) bool { return known.RiseBlocker == "" })
			return len(blockers) == 1 && blockers[0].Name == held.name && blockers[0].RiseBlocker == raft.BlockerHeld
		})
	}
}

func TestStatusNamesUnusableMarkerDirectory(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1, "--marker-dir="+os.DevNull+"/markers")[0]
	if problems := m.getStatus().Errors; !strings.Contains(strings.Join(problems, ";"), "marker") {
		t.Errorf("status has the errors %q, expected one about the marker", problems)
	}
}
