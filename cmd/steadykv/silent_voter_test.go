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

// This is a test of bug 102.
func TestRecoveryNeedsConsentForASilentVoter(t *testing.T) {
	silentURL := reserveLoopbackPort(t, true)
	for name, test := range map[string]struct {
		url, role, flag string
		expectsCommand  bool
	}{
		"silent voter":         {silentURL, "follower", "--ignore-members=other", false},
		"listed silent voter":  {silentURL, "follower", "--endpoints=" + silentURL, false},
		"ignored silent voter": {silentURL, "follower", "--ignore-members=absent", true},
		"silent replica":       {silentURL, "learner", "--ignore-members=other", true},
		"stopped voter":        {reserveLoopbackPort(t, false), "follower", "--ignore-members=other", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hasCommand atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				absent := member.MemberStatus{ID: 2, Name: "absent", Role: test.role, ClientURLs: []string{test.url}}
				status := member.Status{ID: 1, Recovery: "accept_unverified", Members: []member.MemberStatus{absent}}
				if hasCommand.Load() {
					status = member.Status{ID: 1, Leader: 1}
				}
				hasCommand.CompareAndSwap(false, request.Method == http.MethodPost)
				_ = json.NewEncoder(writer).Encode(status)
			}))
			defer server.Close()
			output, err := executeCommand(t, "member", "accept-unverified-disks", "--endpoints="+server.URL, test.flag, "--leader-timeout=1s", "--command-timeout=3s")
			if hasCommand.Load() != test.expectsCommand || !test.expectsCommand && !strings.Contains(fmt.Sprint(err), "--ignore-members=absent") {
				t.Errorf("hasCommand=%t with %q and %v, expected %t", hasCommand.Load(), output, err, test.expectsCommand)
			}
		})
	}
}
