package main

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/testing/require"
)

// reserveLoopbackPort returns the URL of a port that refuses connections, or with isSilent drops them, because its accept queue is full.
func reserveLoopbackPort(t *testing.T, isSilent bool) string {
	socket := require.Value(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0))
	t.Cleanup(func() { _ = syscall.Close(socket) })
	require.NoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address := fmt.Sprint("127.0.0.1:", require.Value(syscall.Getsockname(socket)).(*syscall.SockaddrInet4).Port)
	if isSilent {
		require.NoError(t, syscall.Listen(socket, 0))
		connection := require.Value(net.Dial("tcp", address))
		t.Cleanup(func() { _ = connection.Close() })
	}
	return "http://" + address
}

// This is a test of bugs 102 and 2391.
func TestRecoveryNeedsConsentForASilentVoter(t *testing.T) {
	silentURL, refusingURL, sharedURL := reserveLoopbackPort(t, true), reserveLoopbackPort(t, false), reserveLoopbackPort(t, false)
	// The resolver rejects a label of over 63 bytes without a query.
	unresolvableURL := "http://" + strings.Repeat("a", 64) + ".invalid:2379"
	for name, test := range map[string]struct {
		url, role, flag string
		// expectedNames is the suggested value of --ignore-members, or empty if the command must be sent.
		expectedNames string
	}{
		"silent voter":              {silentURL, "follower", "--ignore-members=other", "absent,other"},
		"listed silent voter":       {silentURL, "follower", "--endpoints=" + silentURL, "absent"},
		"unresolvable voter":        {unresolvableURL, "follower", "--ignore-members=", "absent"},
		"unadvertised silent URL":   {refusingURL, "follower", "--endpoints=" + silentURL, "absent"},
		"voter with a shared URL":   {sharedURL, "follower", "--ignore-members=", "absent"},
		"ignored silent voter":      {silentURL, "follower", "--ignore-members=absent", ""},
		"ignored with a shared URL": {sharedURL, "follower", "--ignore-members=absent", ""},
		"silent replica":            {silentURL, "learner", "--ignore-members=other", "absent,other"},
		"stopped voter":             {refusingURL, "follower", "--ignore-members=other", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hasCommand atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				absent := member.MemberStatus{ID: 2, Name: "absent", Role: test.role, ClientURLs: []string{test.url}}
				self := member.MemberStatus{ID: 1, Name: "running", ClientURLs: []string{sharedURL}}
				status := member.Status{ID: 1, Recovery: "accept_unverified", Members: []member.MemberStatus{self, absent}}
				if hasCommand.Load() {
					status = member.Status{ID: 1, Leader: 1}
				}
				hasCommand.CompareAndSwap(false, request.Method == http.MethodPost)
				_ = json.NewEncoder(writer).Encode(status)
			}))
			defer server.Close()
			output, err := executeCommand(t, "member", "accept-unverified-disks", "--endpoints="+server.URL, test.flag, "--leader-timeout=1s", "--command-timeout=3s")
			_, names, _ := strings.Cut(fmt.Sprint(err), "--ignore-members=")
			if hasCommand.Load() != (test.expectedNames == "") || strings.Trim(names, "'") != test.expectedNames {
				t.Errorf("hasCommand=%t with %q and %v, expected the names %q", hasCommand.Load(), output, err, test.expectedNames)
			}
		})
	}
}
