package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/member"
)

func newStatusHandler(status member.Status) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(status) }
}

func TestOnlyAnUnlistedVoterOfTheClusterCounts(t *testing.T) {
	end := raft.LogEnd{Index: 9, Term: 2}
	voter := newStatusHandler(member.Status{ID: 2, ClusterID: 7, LogEnd: end})
	for name, test := range map[string]struct {
		handler  http.Handler
		role     string
		expected raft.LogEnd
	}{
		"cut-off voter":   {voter, "follower", end},
		"former learner":  {voter, "learner", end},
		"learner":         {newStatusHandler(member.Status{ID: 2, ClusterID: 7, DiskLogEnd: &end}), "learner", raft.LogEnd{}},
		"another cluster": {newStatusHandler(member.Status{ID: 2, ClusterID: 8, LogEnd: end}), "follower", raft.LogEnd{}},
		"another program": {http.NotFoundHandler(), "follower", raft.LogEnd{}},
	} {
		server := httptest.NewServer(test.handler)
		responses := []endpointStatus{{Status: &member.Status{ID: 1, ClusterID: 7, Members: []member.MemberStatus{{ID: 2, Role: test.role, ClientURLs: []string{server.URL}}}}}}
		unlisted, _ := new(acceptOptions).findUnlistedMembers(t.Context(), server.Client(), responses)
		server.Close()
		// A learner's log never becomes the longest. If no voter has its end, it forbids the recovery.
		longest, err := findLongestLog(unlisted, voterLog{})
		hasExpectedError := err == nil
		if name == "learner" {
			hasExpectedError = err != nil && strings.Contains(err.Error(), "the log of the learner")
		}
		if !hasExpectedError || longest.LogEnd != test.expected {
			t.Errorf("%s: the longest log is %+v with error %v, expected %+v", name, longest, err, test.expected)
		}
		listedVoter := voterLog{end, "listed"}
		if longest, err := findLongestLog(unlisted, listedVoter); err != nil || longest != listedVoter {
			t.Errorf("%s: beside a voter with the same log end, the longest log is %+v with error %v, expected %+v", name, longest, err, listedVoter)
		}
	}
}

func TestLogOfUnlistedVoterWithRejectedCertificateIsUnknown(t *testing.T) {
	server := httptest.NewTLSServer(newStatusHandler(member.Status{ID: 2, ClusterID: 7}))
	defer server.Close()
	responses := []endpointStatus{{Status: &member.Status{ID: 1, ClusterID: 7, Members: []member.MemberStatus{{ID: 2, Name: "m2", ClientURLs: []string{server.URL}}}}}}
	unlisted, _ := new(acceptOptions).findUnlistedMembers(t.Context(), new(http.Client), responses)
	_, err := findLongestLog(unlisted, voterLog{})
	if err == nil || !strings.Contains(err.Error(), "--ignore-members=m2") {
		t.Errorf("the error is %v, expected one that names m2", err)
	}
}

func TestTimeoutOnReusedConnectionIsNoStoppedMember(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) > 1 {
			<-request.Context().Done()
		}
		newStatusHandler(member.Status{Phase: "loading"})(writer, request)
	}))
	defer server.Close()
	flags, client := clientFlags{endpoints: []string{server.URL}}, server.Client()
	flags.requestAll(t.Context(), client, http.MethodGet, "/")
	client.Timeout = 2 * time.Second
	response := flags.requestAll(t.Context(), client, http.MethodGet, "/")[0]
	hasTimedOut := strings.Contains(response.Error, "Client.Timeout exceeded") || strings.Contains(response.Error, context.DeadlineExceeded.Error())
	if !hasTimedOut || response.isUnreachable || response.isOtherProgram || response.Status != nil {
		t.Errorf("the answer is %+v, expected a timeout of a reachable member", response)
	}
	if _, err := findLongestLog([]endpointStatus{response}, voterLog{}); err == nil || !strings.Contains(err.Error(), "is unknown") {
		t.Errorf("the error is %v, expected an unknown log", err)
	}
}
