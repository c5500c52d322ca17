package config

import (
	"errors"
	"flag"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func load(t *testing.T, arguments string, environment ...string) *Config {
	t.Helper()
	settings, err := Load(strings.Fields(arguments), environment)
	if err != nil {
		t.Fatalf("Load(%q, %q): %v", arguments, environment, err)
	}
	return settings
}

func assertEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

func listNotices(settings *Config) []string {
	var names []string
	for _, notice := range settings.Notices {
		names = append(names, notice.Setting)
	}
	slices.Sort(names)
	return names
}

func TestDefaultIsOneMemberOnLoopback(t *testing.T) {
	settings := load(t, "")
	assertEqual(t, "client URLs", FormatURLs(settings.AdvertiseClientURLs), []string{"http://127.0.0.1:2379"})
	assertEqual(t, "cluster", settings.InitialCluster, []Peer{{"default", []string{"http://127.0.0.1:2380"}}})
	assertEqual(t, "quota", settings.QuotaBytes, 0)
	assertEqual(t, "debug endpoints", settings.EnablePprof || settings.EnableFaultInjection, false)
	assertEqual(t, "notices", listNotices(settings), nil)
}

func TestKubeadmFlags(t *testing.T) {
	settings := load(t, `--advertise-client-urls=https://10.0.0.1:2379 --cert-file=/pki/server.crt --client-cert-auth=true
		--data-dir=/var/lib/etcd --experimental-initial-corrupt-check=true --experimental-watch-progress-notify-interval=5s
		--feature-gates=InitialCorruptCheck=true --initial-advertise-peer-urls=https://10.0.0.1:2380
		--initial-cluster=a=https://10.0.0.1:2380,b=https://10.0.0.2:2380 --initial-cluster-state=existing
		--key-file=/pki/server.key --listen-client-urls=https://127.0.0.1:2379,https://10.0.0.1:2379
		--listen-metrics-urls=http://127.0.0.1:2381 --listen-peer-urls=https://10.0.0.1:2380 -name a
		--peer-cert-file=/pki/peer.crt --peer-client-cert-auth --peer-key-file=/pki/peer.key
		--peer-trusted-ca-file=/pki/ca.crt --snapshot-count=10000 --trusted-ca-file=/pki/ca.crt`)
	assertEqual(t, "progress interval", settings.WatchProgressInterval, 5*time.Second)
	assertEqual(t, "joins", settings.JoinsExistingCluster, true)
	assertEqual(t, "mutual TLS", settings.ClientTLS.RequireClientCert && settings.PeerTLS.RequireClientCert && settings.PeerTLS.IsEnabled, true)
	assertEqual(t, "notices", listNotices(settings), []string{"--experimental-initial-corrupt-check", "--feature-gates", "--snapshot-count"})
}

func TestEnvironment(t *testing.T) {
	settings := load(t, "--name a", "ETCD_DATA_DIR=/data", "ETCD_AUTO_COMPACTION_MODE=revision", "ETCD_AUTO_COMPACTION_RETENTION=1000",
		"ETCD_NAME=", "ETCD_TYPO=1", "ETCD_VERSION=3.5.0", "ETCD_SERVICE_HOST=10.0.0.9", "ETCDCTL_API=3")
	assertEqual(t, "data directory", settings.DataDirectory, "/data")
	assertEqual(t, "retained revisions", settings.AutoCompactionRevisions, 1000)
	assertEqual(t, "notices", listNotices(settings), []string{"ETCD_TYPO", "ETCD_VERSION"})

	if _, err := Load([]string{"--name=a"}, []string{"ETCD_NAME=b"}); err == nil || !strings.Contains(err.Error(), "ETCD_NAME") {
		t.Errorf("error for a flag and its variable is %v, expected one that names ETCD_NAME", err)
	}
}

func TestConfigFile(t *testing.T) {
	settings := load(t, "--name ignored", "ETCD_CONFIG_FILE=testdata/member.yaml")
	assertEqual(t, "name", settings.Name, "01")
	assertEqual(t, "member count", len(settings.InitialCluster), 3)
	assertEqual(t, "quota", settings.QuotaBytes, 8<<30)
	assertEqual(t, "pprof", settings.EnablePprof, true)
	assertEqual(t, "election timeout", settings.ElectionTimeout, time.Second)
	assertEqual(t, "progress interval", settings.WatchProgressInterval, 5*time.Second)
	assertEqual(t, "keepalive interval", settings.KeepaliveInterval, 30*time.Second)
	assertEqual(t, "compaction period", settings.AutoCompactionPeriod, time.Hour)
	assertEqual(t, "cipher suite count", len(settings.ClientTLS.CipherSuites), 2)
	assertEqual(t, "peer names", settings.PeerTLS.AllowedCommonNames, []string{"peer-a", "peer-b"})
	assertEqual(t, "notices", listNotices(settings), []string{"--discovery-fallback", "--name", "--snapshot-count"})
}

func TestRejectedFilesNameTheKey(t *testing.T) {
	for content, expected := range map[string]string{
		"peerClientCertAuth: true":                             "security setting",
		"peer-transport-security:\nallowed-cn: a":              "security setting",
		"etcd:\n  config:\n    data-dir: a":                    `"data-dir"`,
		"data_dir: a":                                          `"data-dir"`,
		"peer-transport-securty:\n  client-cert-auth: true":    `"peer-transport-securty"`,
		"etcd:\n  data-dir: a":                                 `"etcd"`,
		"name: a\nname: b":                                     `"name"`,
		"client-transport-security:\n  client-cert-auht: true": "client-transport-security.client-cert-auht",
		"client-transport-security: true":                      "expected a mapping",
		"name:\n  first: a":                                    "expected a value",
		"max-txn-ops: many":                                    "max-txn-ops",
		"# only a comment":                                     "no settings",
	} {
		if err := newParser().parseFileContent([]byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q is %v, expected it to contain %q", content, err, expected)
		}
	}
}

func TestFileKeysIgnoreCaseAndUnknownOnesAreNoticed(t *testing.T) {
	p := newParser()
	if err := p.parseFileContent([]byte("Name: a\nunknown-key: b")); err != nil {
		t.Fatal(err)
	}
	assertEqual(t, "name", p.Name, "a")
	assertEqual(t, "notices", listNotices(&p.Config), []string{"unknown-key"})
}

func TestRejectedFlagsAreNamed(t *testing.T) {
	const clientTLS = "--listen-client-urls=https://127.0.0.1:1 --cert-file=c --key-file=k "
	for arguments, expected := range map[string]string{
		"--enable-log-rotation": "--log-outputs",
		"--enable-log-rotation --log-outputs=a --log-rotation-config-json={": "--log-rotation-config-json",
		"--socket-reuse-port --listen-metrics-urls=http://127.0.0.1:2379":    "127.0.0.1:2379",
		"--no-such-flag=1":                                  "--no-such-flag",
		"--enable-pprof false":                              "--flag=false",
		"--discovery-srv=example.invalid":                   "--discovery-srv",
		"--ca-file=ca.crt":                                  "--ca-file",
		"--client-cert-auth --trusted-ca-file=ca":           "--client-cert-auth",
		"--peer-cert-file=c --peer-key-file=k":              "--peer-cert-file",
		"--listen-client-urls=https://127.0.0.1:1":          "--cert-file",
		clientTLS + "--client-cert-auth":                    "--trusted-ca-file",
		clientTLS + "--client-crl-file=crl":                 "--client-crl-file",
		"--cipher-suites=ROT13":                             "ROT13",
		"--tls-min-version=TLS1.0":                          "--tls-min-version",
		"--tls-min-version=TLS1.3 --tls-max-version=TLS1.2": "--tls-max-version",
		"--listen-client-urls=127.0.0.1:2379":               "listen-client-urls",
		"--listen-client-urls=http://127.0.0.1":             "HOST:PORT",
		"--listen-client-urls=http://0.0.0.0:2379":          "--advertise-client-urls",
		"--name=c --initial-cluster=a=http://a:1":           `"c"`,
		"--initial-cluster=default=http://a:1,b=http://a:1": "http://a:1",
		"--initial-cluster=default=https://a:1":             "one scheme",
		"--initial-cluster-state=old":                       "--initial-cluster-state",
		"--max-cluster-version=2":                           "stop all members",
		"--max-cluster-version=6":                           "--max-cluster-version",
		"--heartbeat-interval=100 --election-timeout=200":   "--election-timeout",
		"--max-request-bytes=-1":                            "--max-request-bytes",
		"--auto-compaction-retention=-5m":                   "--auto-compaction-retention",
		"--log-level=verbose":                               "--log-level",
	} {
		if _, err := Load(strings.Fields(arguments), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q is %v, expected it to contain %q", arguments, err, expected)
		}
	}
	if _, err := Load([]string{"--help"}, nil); !errors.Is(err, flag.ErrHelp) {
		t.Errorf("error for --help is %v, expected flag.ErrHelp", err)
	}
}

func TestEveryFlagIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	newParser().flags.VisitAll(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "experimental-") && !strings.Contains(string(page), "`--"+f.Name+"`") {
			t.Errorf("docs/configuration.md does not mention --%s", f.Name)
		}
	})
}

func FuzzParseFile(f *testing.F) {
	sample, err := os.ReadFile("testdata/member.yaml")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(sample)
	f.Add([]byte(`{"name": "a", "socket-options": {"reuse-port": true}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		p := newParser()
		if p.parseFileContent(content) != nil || p.validate() != nil {
			return
		}
		if !slices.ContainsFunc(p.InitialCluster, func(peer Peer) bool { return peer.Name == p.Name }) {
			t.Errorf("accepted cluster %v lacks the member %q", p.InitialCluster, p.Name)
		}
	})
}

func TestMalformedNumberNamesItsTypeAndUnit(t *testing.T) {
	_, err := Load([]string{"--election-timeout=1s"}, nil)
	if err == nil || !strings.Contains(err.Error(), "type uint") || !strings.Contains(strings.ToLower(err.Error()), "milliseconds") {
		t.Errorf("Load returned %v, expected the type and the unit", err)
	}
}

func FuzzParseArguments(f *testing.F) {
	f.Add("--name=a\n--initial-cluster=a=http://127.0.0.1:2380,b=https://[::1]:2381", "ETCD_AUTO_COMPACTION_RETENTION=1h")
	f.Add("--election-timeout=1s", "ETCD_LISTEN_CLIENT_URLS=unix://client.sock\nETCD_UNKNOWN=1")
	f.Fuzz(func(t *testing.T, arguments, environment string) {
		// Load is not called, because --config-file would read a file that the input names.
		p := newParser()
		if p.parseArguments(strings.Split(arguments, "\n")) != nil || p.parseEnvironment(strings.Split(environment, "\n")) != nil || p.validate() != nil {
			return
		}
		if !slices.ContainsFunc(p.InitialCluster, func(peer Peer) bool { return peer.Name == p.Name }) {
			t.Errorf("accepted cluster %v lacks the member %q", p.InitialCluster, p.Name)
		}
	})
}

// Members compare peer URLs as text, so parsing a parsed URL must not change it.
func FuzzParseURL(f *testing.F) {
	for _, text := range []string{"http://127.0.0.1:2380/", "HTTPS://[fe80::1%25eth0]:1", "unix:///run/client.sock", "unixs://name:0", "https://[fe80::1%25et\xe80]:1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := ParseURL(text)
		if err != nil {
			return
		}
		if again, err := ParseURL(parsed.String()); err != nil || again.String() != parsed.String() {
			t.Errorf("%q became %q, and then %q with error %v", text, parsed.String(), again.String(), err)
		}
	})
}
