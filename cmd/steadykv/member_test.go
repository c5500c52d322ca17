package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"steadykv.example/steadykv/internal/node/member"
)

func TestAcceptUnverifiedDisksReportsItsEffect(t *testing.T) {
	for _, test := range []struct {
		// statuses are the member's successive answers. The last one repeats.
		statuses          []member.Status
		timeout, expected string
		isSuccess         bool
	}{
		{[]member.Status{{}, {Recovery: "accept_old"}, {}, {Leader: 1}}, "1m", ": accepted\nthe cluster has a leader", true},
		{[]member.Status{{Phase: "loading"}}, "1ms", "is unknown, because it is still loading", false},
		{[]member.Status{{Leader: 1}}, "1m", "did not ask for this command", true},
		{[]member.Status{{Recovery: "accept_unverified"}}, "1ms", "no leader within", false},
		{[]member.Status{{Recovery: "restore", Errors: []string{"snapshot export"}}}, "1ms", "snapshot export", false},
	} {
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(writer).Encode(test.statuses[min(int(requestCount.Add(1)), len(test.statuses))-1])
		}))
		output, err := executeCommand(t, "member", "accept-unverified-disks", "--endpoints", server.URL, "--leader-timeout", test.timeout)
		server.Close()
		if (err == nil) != test.isSuccess || !strings.Contains(fmt.Sprint(output, err), test.expected) {
			t.Errorf("the command returned %q, %v; expected %q and success=%t", output, err, test.expected, test.isSuccess)
		}
	}
}

func TestRepeatedAcceptanceKeepsLongestLog(t *testing.T) {
	var commandCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			commandCount.Add(1)
			if request.URL.RawQuery != "min_log_term=2&min_log_index=9" {
				t.Errorf("the command has query %q, expected term 2 and index 9", request.URL.RawQuery)
			}
		}
		status := member.Status{Recovery: "accept_unverified"}
		if count := commandCount.Load(); count == 0 {
			status.LogEnd.Term, status.LogEnd.Index = 2, 9
		} else if count > 1 {
			status = member.Status{Leader: 1}
		}
		_ = json.NewEncoder(writer).Encode(status)
	}))
	defer server.Close()
	if output, err := executeCommand(t, "member", "accept-unverified-disks", "--endpoints", server.URL, "--leader-timeout=1m", "--command-timeout=1m"); err != nil {
		t.Errorf("the command returned %q, %v", output, err)
	}
}
