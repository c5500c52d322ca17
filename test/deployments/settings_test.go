package deployments

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/reuseport"
	"steadykv.example/steadykv/test/harness"
)

func writeFile(t *testing.T, content string) (path string) {
	path = filepath.Join(t.TempDir(), "etcd.yaml")
	harness.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func requireText(t *testing.T, output string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}

func TestMemberStartsFromAnOperatorsFile(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{ConfigureMember: func(member *harness.Member) {
		content := fmt.Sprintf("name: %s\ndata-dir: %s\nlisten-client-urls: %s\nlisten-peer-urls: %s\nmarker-dir: %s\n",
			member.Name, member.DataDirectory, member.ClientURL, member.PeerURL, t.TempDir())
		member.Arguments = []string{"--config-file=" + writeFile(t, content+"next-cluster-version-compatible: true\nmax-request-bytes: 104857600\n")}
	}})
	_, err := cluster.NewClient().Put(harness.NewContext(t), "key", strings.Repeat("x", 1900<<10))
	harness.RequireNoError(t, err)
	requireText(t, cluster.Members[0].ReadLogTail(1<<20), "next-cluster-version-compatible", "larger requests fail")
}

func TestListenersSharePortsOnRequest(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--socket-reuse-port"}})
	for _, url := range []string{cluster.Members[0].ClientURL, cluster.Members[0].PeerURL} {
		listener, err := (&net.ListenConfig{Control: reuseport.Enable}).Listen(t.Context(), "tcp", strings.TrimPrefix(url, "http://"))
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, listener.Close())
	}
}

func TestLogFileIsRotated(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "etcd.log")
	harness.RequireNoError(t, os.WriteFile(path, make([]byte, 1<<20-100), 0o600))
	harness.StartCluster(t, harness.Options{Arguments: []string{"--log-outputs=" + path, "--enable-log-rotation", `--log-rotation-config-json={"maxsize": 1, "compress": true}`}})
	harness.WaitUntil(t, "the full file is compressed, and the new one has the next lines", func() bool {
		rotated, _ := filepath.Glob(filepath.Join(directory, "etcd-*.log.gz"))
		content, _ := os.ReadFile(path)
		return len(rotated) == 1 && len(content) < 1<<19 && strings.Contains(string(content), "ready to serve client requests")
	})
}

func TestCheckConfigReadsARunningEtcd(t *testing.T) {
	t.Parallel()
	etcd := harness.StartCluster(t, harness.Options{UseEtcd: true, Arguments: []string{"--snapshot-count=100"}, ConfigureMember: func(member *harness.Member) {
		member.Environment = []string{"ETCD_MAX_WALS=3"}
	}}).Members[0]
	output := harness.RunCommand(t, exec.Command(harness.BuildSteadykv(t), "check-config", "--pid", fmt.Sprint(etcd.PID())))
	requireText(t, output, "client URLs: "+etcd.ClientURL, "no effect: --snapshot-count", "no effect: --max-wals", "belongs to etcd", "the configuration is valid")
	if entries, _ := os.ReadDir(etcd.DataDirectory); len(entries) != 1 {
		t.Errorf("etcd's data directory has the entries %v, expected only member", entries)
	}
}

// Bug 2223.
func TestCheckConfigWarnsOfSettingsThatStopAnEmptyMember(t *testing.T) {
	t.Parallel()
	output := harness.RunCommand(t, exec.Command(harness.BuildSteadykv(t), "check-config", "--initial-cluster-state=existing", "--initial-disk-copies=0", "--max-cluster-version=3"))
	requireText(t, output, "--initial-cluster names no other member", "--initial-disk-copies=0 needs")
}

func TestCheckConfigNamesWhatStopsStartup(t *testing.T) {
	t.Parallel()
	for expected, arguments := range map[string][]string{
		"--discovery-srv": {"--discovery-srv=example.invalid"},
		`"data-dir"`:      {"--config-file", writeFile(t, "data_dir: /data\n")},
		"missing.crt":     {"--listen-client-urls=https://127.0.0.1:2379", "--cert-file=missing.crt", "--key-file=missing.key"},
		"missing.pub":     {"--auth-token=jwt,pub-key=missing.pub,sign-method=RS256"},
		"one process ID":  {"--pid", "1", "2"},
	} {
		output, err := exec.Command(harness.BuildSteadykv(t), append([]string{"check-config"}, arguments...)...).CombinedOutput()
		if err == nil {
			t.Errorf("check-config %q succeeded", arguments)
		}
		requireText(t, string(output), expected)
	}
}
