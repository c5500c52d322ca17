package main

import (
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/testing/testcert"
)

func newStatusServer(t *testing.T, status member.Status) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			t.Errorf("%s received a %s request, expected only GET", status.Name, request.Method)
		}
		_ = json.NewEncoder(writer).Encode(status)
	}))
	t.Cleanup(server.Close)
	return server
}

func TestStatusReachesUnixSockets(t *testing.T) {
	t.Chdir(t.TempDir())
	authority := testcert.NewAuthority(t)
	identity := authority.Issue(t, "member", "127.0.0.1")
	certificate, err := tls.LoadX509KeyPair(identity.CertFile, identity.KeyFile)
	if err != nil {
		t.Fatal(err)
	}
	for endpoint, path := range map[string]string{"unix://first.sock": "first.sock", "unix:./second.sock": "second.sock", "unixs://127.0.0.1:2379": "127.0.0.1:2379"} {
		server := newStatusServer(t, member.Status{Name: path, Phase: "forming"})
		server.Listener.Close()
		if server.Listener, err = net.Listen("unix", path); err != nil {
			t.Fatal(err)
		}
		if strings.HasPrefix(endpoint, "unixs") {
			server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
			server.StartTLS()
		} else {
			server.Start()
		}
		output, err := executeCommand(t, "status", "--command-timeout=1m", "--cacert="+authority.CertFile, "--endpoints="+endpoint)
		if err != nil || !strings.Contains(output, path+": forming") {
			t.Errorf("%s: error is %v and output is %q, expected the member's phase", endpoint, err, output)
		}
	}
}

func TestCommandsRejectEndpointsOfTwoClusters(t *testing.T) {
	var endpoints []string
	for _, clusterID := range []uint64{0, 0xa1, 0xb1} {
		server := newStatusServer(t, member.Status{Name: "member", ClusterID: clusterID, Phase: "running"})
		server.Start()
		endpoints = append(endpoints, server.URL)
	}
	if _, err := executeCommand(t, "status", "--command-timeout=1m", "--endpoints="+strings.Join(endpoints[:2], ",")); err != nil {
		t.Errorf("a member without a cluster counts as another cluster: %v", err)
	}
	for _, command := range [][]string{{"status"}, {"member", "accept-unverified-disks", "--leader-timeout=1ms"}} {
		_, err := executeCommand(t, append(command, "--command-timeout=1m", "--endpoints="+strings.Join(endpoints, ","))...)
		if err == nil || !strings.Contains(err.Error(), endpoints[2]+" is in cluster b1") {
			t.Errorf("%s: error is %v, expected one that names both clusters", command, err)
		}
	}
}

func TestUnknownSnapshotCommandFails(t *testing.T) {
	if output, err := executeCommand(t, "snapshot", "save", "backup.db"); err == nil {
		t.Errorf("`snapshot save` succeeded without a backup; output: %s", output)
	}
}

func TestRecoveryCommandOutlastsALeaderWithoutQuorum(t *testing.T) {
	// The rebooted member follows a leader that cannot promote it, then asks for the command, and then has a real leader.
	var postCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			postCount.Add(1)
		}
		status := member.Status{Phase: "running", Leader: 1, IsLearner: true, DiskStatus: raft.DiskUnverified.String()}
		if postCount.Load() >= 3 {
			status.IsLearner, status.DiskStatus = false, raft.DiskVerified.String()
			if request.Method == http.MethodPost {
				status.Leader, status.Recovery = 0, raft.RecoveryAcceptUnverified.String()
			}
		}
		_ = json.NewEncoder(writer).Encode(status)
	}))
	defer server.Close()
	output, err := executeCommand(t, "member", "accept-unverified-disks", "--command-timeout=1m", "--leader-timeout=1m", "--endpoints="+server.URL)
	if err != nil || !strings.Contains(output, ": accepted") {
		t.Errorf("error is %v and output is %q, expected an accepted disk", err, output)
	}
}
