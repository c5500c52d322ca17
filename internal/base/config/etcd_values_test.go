package config

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestValuesThatEtcdAcceptsSelectTheDefault(t *testing.T) {
	expected := load(t, "")
	for _, argument := range []string{
		"--auth-token-ttl=0", "--bcrypt-cost=0", "--bcrypt-cost=99", "--log-format=", "--log-level=", "--metrics=", "--metrics=other",
		"--max-txn-ops=0", "--max-request-bytes=0", "--watch-progress-notify-interval=0", "--watch-progress-notify-interval=-1s",
	} {
		actual := load(t, argument)
		assertEqual(t, "notice count of "+argument, len(actual.Notices), 1)
		actual.Notices = nil
		assertEqual(t, "settings with "+argument, actual, expected)
	}
}

func TestFurtherSettingsOfEtcdAreAccepted(t *testing.T) {
	assertEqual(t, "LocksMemory", load(t, "--experimental-memory-mlock").LocksMemory, true)
	assertEqual(t, "has a progress interval", load(t, "--watch-progress-notify-interval=1ns").WatchProgressInterval > 0, true)
	settings := load(t, "--listen-client-urls="+defaultClientURL+","+defaultClientURL+"/ --listen-peer-urls="+defaultPeerURL+","+defaultPeerURL)
	assertEqual(t, "client URLs", FormatURLs(settings.ListenClientURLs), []string{defaultClientURL})
	assertEqual(t, "peer URLs", FormatURLs(settings.ListenPeerURLs), []string{defaultPeerURL})
}

func TestConfigFileReplacesInvalidAndConflictingVariables(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	if err := os.WriteFile(path, []byte("name: from-file"), 0o600); err != nil {
		t.Fatal(err)
	}
	environment := []string{"ETCD_NAME=variable", "ETCD_MAX_TXN_OPS=many", "ETCD_LISTEN_CLIENT_URLS=none"}
	assertEqual(t, "name with the flag", load(t, "--name=flag --config-file="+path, append(environment, "ETCD_CONFIG_FILE=other")...).Name, "from-file")
	environment = append(environment, "ETCD_CONFIG_FILE="+path)
	assertEqual(t, "name with the variable", load(t, "", environment...).Name, "from-file")
	settings, err := LoadMembership(nil, environment)
	if err != nil || settings.Name != "from-file" {
		t.Errorf("LoadMembership returned %+v and %v, expected the file's name", settings, err)
	}
}

func TestLogLevelsAndLargeLimitsOfEtcdAreAccepted(t *testing.T) {
	assertEqual(t, "level of warning", load(t, "--log-level=warning").LogLevel, slog.LevelWarn)
	assertEqual(t, "level of dpanic", load(t, "--log-level=dpanic").LogLevel, slog.LevelError)
	settings := load(t, "--auto-compaction-mode=revision --auto-compaction-retention=3000000000 --max-txn-ops=4294967295 --watch-progress-notify-interval=8760h")
	assertEqual(t, "AutoCompactionRevisions", settings.AutoCompactionRevisions, 3000000000)
	assertEqual(t, "MaxTxnOperations", settings.MaxTxnOperations, math.MaxInt32)
	assertEqual(t, "WatchProgressInterval", settings.WatchProgressInterval, 1000*time.Hour)
	if _, err := Load([]string{"--auto-compaction-retention=3000000000"}, nil); err == nil {
		t.Error("Load accepted a retention in hours that overflows time.Duration")
	}
}

func TestFileKeyForCatchUpEntriesIsAccepted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "etcd.yaml")
	assertEqual(t, "write error", os.WriteFile(path, []byte("name: a\nexperimental-snapshot-catch-up-entries: 5000\n"), 0o600), nil)
	assertEqual(t, "name", load(t, "--config-file="+path).Name, "a")
}
