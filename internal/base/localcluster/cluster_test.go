package localcluster

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
)

const mockServerVariable = "LOCALCLUSTER_MOCK_SERVER"

// TestMain lets the test binary act as a server that accepts etcd's flags.
func TestMain(m *testing.M) {
	switch os.Getenv(mockServerVariable) {
	case "":
		os.Exit(m.Run())
	case "serve":
		fmt.Println(runMockServer())
	default:
		fmt.Println("mock start-up failure")
	}
	os.Exit(1)
}

func runMockServer() error {
	flags := map[string]string{}
	for _, argument := range os.Args[1:] {
		name, value, _ := strings.Cut(argument, "=")
		flags[name] = value
	}
	if err := os.MkdirAll(flags["--data-dir"], 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(flags["--data-dir"], "data"), make([]byte, 1<<16), 0o600); err != nil {
		return err
	}
	return http.ListenAndServe(strings.TrimPrefix(flags["--listen-client-urls"], "http://"),
		http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, flags["--"+r.URL.Path[1:]]) }))
}

func startMockCluster(t *testing.T, mode string) *Cluster {
	t.Helper()
	cluster, err := Start(Config{
		Binary: os.Args[0], MemberCount: 3, Directory: t.TempDir(),
		Environment: []string{mockServerVariable + "=" + mode},
	})
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster
}

func TestMemberLifecycle(t *testing.T) {
	cluster := startMockCluster(t, "serve")
	require.NoError(t, cluster.WaitReady(t.Context()))
	member := cluster.Members[1]
	if usage := member.GetUsage(); runtime.GOOS == "linux" && usage.PeakResidentBytes == 0 {
		t.Errorf("usage=%+v, expected a resident set", usage)
	}
	if err := member.Start(); err == nil {
		t.Error("Start succeeded for a running member")
	}

	firstPID := member.PID()
	require.NoError(t, member.Restart())
	require.NoError(t, member.WaitReady(t.Context()))
	if member.PID() == firstPID {
		t.Errorf("pid=%d did not change after Restart", firstPID)
	}
	require.NoError(t, member.Pause())
	require.NoError(t, member.Terminate(time.Minute))
	if err := member.Pause(); !errors.Is(err, ErrNotRunning) {
		t.Errorf("Pause of a stopped member returned %v, expected ErrNotRunning", err)
	}

	if size, err := member.GetDirectorySize(); err != nil || size == 0 {
		t.Errorf("size=%d, err=%v before Wipe, expected a positive size", size, err)
	}
	require.NoError(t, member.Erase())
	if size, err := member.GetDirectorySize(); err != nil || size != 0 {
		t.Errorf("size=%d, err=%v after Wipe, expected 0", size, err)
	}
}

func TestNewMemberJoinsExistingCluster(t *testing.T) {
	cluster := startMockCluster(t, "serve")
	member, err := cluster.NewMember()
	require.NoError(t, err)
	require.NoError(t, member.Start())
	require.NoError(t, cluster.WaitReady(t.Context()))
	for path, expected := range map[string]string{
		"/initial-cluster-state": "existing",
		"/initial-cluster":       cluster.Members[0].InitialCluster + ",member3=" + member.PeerURL,
	} {
		actual, err := member.Request(t.Context(), http.MethodGet, path, nil)
		if err != nil || string(actual) != expected {
			t.Errorf("%s=%q, err=%v, expected %q", path, actual, err, expected)
		}
	}
}

func TestWaitReadyReportsLogOfExitedMember(t *testing.T) {
	err := startMockCluster(t, "fail").WaitReady(t.Context())
	if !errors.Is(err, ErrNotRunning) || !strings.Contains(err.Error(), "mock start-up failure") {
		t.Errorf("err=%v, expected ErrNotRunning with the member's log", err)
	}
}

func TestReservedPortsAreDistinct(t *testing.T) {
	reserved := map[int]bool{}
	for range 400 {
		port, reservation, err := ReservePort()
		require.NoError(t, err)
		defer reservation.Close()
		if reserved[port] {
			t.Fatalf("port=%d was reserved twice", port)
		}
		reserved[port] = true
	}
}
