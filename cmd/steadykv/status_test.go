package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/node/member"
)

func executeCommand(t *testing.T, arguments ...string) (string, error) {
	var output strings.Builder
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs(arguments)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

// newLossyClusterStatus describes four members, of which the second has lossy
// links, the third catches up and the fourth is unresponsive.
func newLossyClusterStatus() member.Status {
	describe := func(id uint64, name, role string, revision int64, losses map[uint64]float64) member.MemberStatus {
		known := member.MemberStatus{ID: id, Name: name, Role: role, Mode: "serve"}
		known.Health = health.MemberStatus{IsReachable: true, Report: health.Report{Revision: revision}}
		known.Health.Disk = health.Disk{MeanSync: 2 * time.Millisecond, PeakSync: 8 * time.Millisecond}
		for peer, loss := range losses {
			known.Health.Links = append(known.Health.Links, health.LinkStatus{PeerID: peer, ReceiveLoss: loss})
		}
		return known
	}
	status := member.Status{
		Name: "b", ID: 2, Release: version.Release, Term: 5, Leader: 1, LastHandoff: &member.Handoff{Term: 4, Age: time.Minute, Reason: "send_loss"},
		Errors: []string{"first\nsecond"}, Alarms: []string{"NOSPACE"},
		Members: []member.MemberStatus{
			describe(1, "a\x1b[2J\t", "leader", 100, map[uint64]float64{2: 0.2, 3: 0}),
			describe(2, "b", "follower", 97, map[uint64]float64{1: 0.3, 3: 0.3}),
			describe(3, "c", "catching_up", 10, map[uint64]float64{1: 0, 2: 0.2}),
			{ID: 4, Role: "follower"},
		},
	}
	status.Members[2].Health.Report.CatchUp = health.CatchUp{Phase: 1, TransferredBytes: 1e9, RemainingBytes: 3e9, BytesPerSecond: 50e6}
	return status
}

func startStatusServer(t *testing.T) string {
	mux := http.NewServeMux()
	respond := func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(newLossyClusterStatus())
	}
	mux.HandleFunc("GET "+api.StatusPath, respond)
	mux.HandleFunc("POST "+api.AcceptUnverifiedDisksPath, func(writer http.ResponseWriter, request *http.Request) {
		if _, password, _ := request.BasicAuth(); password != "a:b" {
			http.Error(writer, "permission denied", http.StatusForbidden)
			return
		}
		respond(writer, request)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestStatusTable(t *testing.T) {
	endpoint := startStatusServer(t)
	output, err := executeCommand(t, "status", "--endpoints", strings.TrimPrefix(endpoint, "http://")+","+endpoint+"/missing")
	if err != nil || strings.ContainsAny(output, "\x1b\t") {
		t.Fatalf("status returned %q, %v", output, err)
	}
	for _, expected := range []string{
		"b handed off 1m0s ago: send_loss",
		`a\x1b[2J\t 1 leader serve 0 2.0/8.0 ms 0%/0%`,
		"b 2 follower serve 3 2.0/8.0 ms 30%/20%",
		"1000 MB at 50.0 MB/s, 1m0s left",
		"(unstarted) 4 follower - - - - - silent",
		`b: first\nsecond`,
		"404 Not Found",
		"alarm: NOSPACE",
	} {
		if !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			t.Errorf("output lacks %q:\n%s", expected, output)
		}
	}
}

func TestStatusJSON(t *testing.T) {
	endpoint := startStatusServer(t)
	output, _ := executeCommand(t, "status", "-w", "json", "--endpoints", endpoint)
	var responses []endpointStatus
	if err := json.Unmarshal([]byte(output), &responses); err != nil || len(responses[0].Status.Members) != 4 {
		t.Errorf("output is %s: %v", output, err)
	}
	if name := regexp.MustCompile(`"\w*[A-Z]\w*":`).FindString(output); name != "" {
		t.Errorf("field %s is not in snake case", name)
	}
	if _, err := executeCommand(t, "status", "--json", "--endpoints", endpoint+"/missing"); err == nil {
		t.Error("status succeeded although no endpoint answered")
	}
}

func TestAcceptUnverifiedDisks(t *testing.T) {
	arguments := []string{"member", "accept-unverified-disks", "--endpoints", startStatusServer(t)}
	if output, err := executeCommand(t, arguments...); err == nil || !strings.Contains(output, "permission denied") {
		t.Errorf("without a password the command returned %q, %v", output, err)
	}
	if output, err := executeCommand(t, append(arguments, "--user=root:a:b")...); err != nil || !strings.Contains(output, "has a leader") {
		t.Errorf("with a password the command returned %q, %v", output, err)
	}
}

func TestWrongArgumentsAreExplained(t *testing.T) {
	for arguments, expected := range map[string]string{
		"dev 3":            "--members",
		"snapshot restore": "usage: steadykv snapshot restore FILE",
		"status -w yaml":   "expected table, simple or json",
	} {
		if _, err := executeCommand(t, strings.Fields(arguments)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s returned %v, expected %q", arguments, err, expected)
		}
	}
}
