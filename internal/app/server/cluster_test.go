package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/testing/require"
)

const testTimeout = 30 * time.Second

// testMember is a member that runs in the test's process.
type testMember struct {
	t                  *testing.T
	name               string
	clientURL, peerURL string
	arguments          []string
	clientTLS          *tls.Config
	// stop returns the result of Run.
	stop  func() error
	ready chan struct{}
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// assertError compares the messages, as clientv3 does.
func assertError(t *testing.T, description string, actual, expected error) {
	t.Helper()
	if status.Convert(actual).Message() != status.Convert(expected).Message() {
		t.Errorf("%s: error is %v, expected %v", description, actual, expected)
	}
}

func reserveURL(t *testing.T, scheme string) string {
	port, reservation, err := localcluster.ReservePort()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reservation.Close() })
	return fmt.Sprintf("%s://127.0.0.1:%d", scheme, port)
}

// newMembers returns the stopped members of a new cluster. They use TLS if clientTLS is set.
func newMembers(t *testing.T, count int, clientTLS *tls.Config, arguments ...string) []*testMember {
	scheme := "http"
	if clientTLS != nil {
		scheme = "https"
	}
	var members []*testMember
	var initialCluster []string
	for i := range count {
		m := &testMember{t: t, name: "m" + strconv.Itoa(i), clientURL: reserveURL(t, scheme), peerURL: reserveURL(t, scheme), clientTLS: clientTLS}
		members, initialCluster = append(members, m), append(initialCluster, m.name+"="+m.peerURL)
	}
	directory := t.TempDir()
	for _, m := range members {
		m.arguments = append([]string{
			"--data-dir", filepath.Join(directory, m.name), "--marker-dir", filepath.Join(directory, "markers"),
			"--listen-client-urls", m.clientURL, "--listen-peer-urls", m.peerURL, "--initial-cluster", strings.Join(initialCluster, ","),
			"--unsafe-fault-injection", "--bcrypt-cost=4",
		}, arguments...)
	}
	return members
}

func startMembers(members []*testMember) []*testMember {
	for _, m := range members {
		m.start()
	}
	for _, m := range members {
		m.waitReady()
	}
	return members
}

func startCluster(t *testing.T, count int, arguments ...string) []*testMember {
	return startMembers(newMembers(t, count, nil, arguments...))
}

func (m *testMember) start() {
	settings := require.Value(config.Load(append([]string{"--name", m.name}, m.arguments...), nil))
	logger := slog.New(slog.NewTextHandler(m.t.Output(), nil)).With("name", m.name)
	ctx, cancel := context.WithCancel(context.Background())
	ready, result := make(chan struct{}), make(chan error, 1)
	reportReady := sync.OnceFunc(func() { close(ready) })
	go func() {
		result <- Run(ctx, settings, logger, func(state string) {
			if strings.HasPrefix(state, "READY=1") {
				reportReady()
			}
		})
	}()
	stop := sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	m.ready, m.stop = ready, stop
	m.t.Cleanup(func() { _ = stop() })
}

func (m *testMember) getDataDirectory() string {
	return m.arguments[slices.Index(m.arguments, "--data-dir")+1]
}

func (m *testMember) waitReady() {
	m.t.Helper()
	select {
	case <-m.ready:
	case <-time.After(testTimeout):
		m.t.Fatalf("%s is not ready; Run returned %v", m.name, m.stop())
	}
}

// request returns the status code and body of an HTTP request, or 0 and the error.
func (m *testMember) request(method, path, body string, headers ...string) (int, string) {
	request := require.Value(http.NewRequest(method, m.clientURL+path, strings.NewReader(body)))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	transport := &http.Transport{TLSClientConfig: m.clientTLS.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: testTimeout}).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, string(bytes.TrimSpace(require.Value(io.ReadAll(response.Body))))
}

func (m *testMember) assertResponse(method, path, body string, expectedCode int, expectedText string, headers ...string) {
	m.t.Helper()
	if code, text := m.request(method, path, body, headers...); code != expectedCode || !strings.Contains(text, expectedText) {
		m.t.Errorf("%s %s returned %d %.300q, expected %d with %q", method, path, code, text, expectedCode, expectedText)
	}
}

// getStatus returns the zero Status if the member does not answer.
func (m *testMember) getStatus() (current member.Status) {
	_, body := m.request(http.MethodGet, api.StatusPath, "")
	_ = json.Unmarshal([]byte(body), &current)
	return current
}

func (m *testMember) setFaults(faults api.Faults) {
	m.t.Helper()
	m.assertResponse(http.MethodPut, api.FaultsPath, string(require.Value(json.Marshal(faults))), http.StatusOK, "")
}

func (m *testMember) waitForMode(mode routing.Mode) {
	m.t.Helper()
	waitUntil(m.t, m.name+" has mode "+mode.String(), func() bool { return m.getStatus().Mode == mode.String() })
}

// getCounter returns the value of the metric series, which includes its labels.
func (m *testMember) getCounter(series string) float64 {
	_, body := m.request(http.MethodGet, "/metrics", "")
	_, rest, _ := strings.Cut(body, "\n"+series+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return require.Value(strconv.ParseFloat(value, 64))
}

// dial returns a gRPC connection without clientv3's retries and metadata.
func (m *testMember) dial() *grpc.ClientConn {
	conn := require.Value(grpc.NewClient(strings.TrimPrefix(m.clientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials())))
	m.t.Cleanup(func() { conn.Close() })
	return conn
}

func newClient(members ...*testMember) *clientv3.Client {
	settings := clientv3.Config{TLS: members[0].clientTLS, Logger: zap.NewNop()}
	for _, m := range members {
		settings.Endpoints = append(settings.Endpoints, m.clientURL)
	}
	client := require.Value(clientv3.New(settings))
	members[0].t.Cleanup(func() { client.Close() })
	return client
}

// findLeader returns the leader and the other members.
func findLeader(members []*testMember) (leader *testMember, followers []*testMember) {
	waitUntil(members[0].t, "there is a leader", func() bool {
		leader, followers = nil, nil
		for _, m := range members {
			if current := m.getStatus(); current.Leader == current.ID && current.ID != 0 {
				leader = m
			} else {
				followers = append(followers, m)
			}
		}
		return len(followers) == len(members)-1
	})
	return leader, followers
}
