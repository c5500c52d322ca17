package config

import (
	"flag"
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/version"
)

const (
	minUnsyncedBytes = 16 << 20
	defaultClientURL = "http://127.0.0.1:2379"
	defaultPeerURL   = "http://127.0.0.1:2380"
)

func newParser() *parser {
	p := &parser{flags: flag.NewFlagSet("steadykv", flag.ContinueOnError)}
	p.flags.SetOutput(io.Discard)
	p.defineMemberFlags()
	p.defineClientFlags()
	p.defineSecurityFlags()
	p.defineDiagnosticFlags()
	p.Tracing.defineFlags(p.flags)
	p.defineInertFlags()
	// etcd 3.4 and 3.5 spell these flags with a prefix.
	for _, name := range []string{"watch-progress-notify-interval", "max-learners", "peer-skip-client-san-verification", "memory-mlock",
		"warning-apply-duration", "warning-unary-request-duration"} {
		p.flags.Var(p.flags.Lookup(name).Value, "experimental-"+name, "")
	}
	p.flags.Var(p.flags.Lookup("log-outputs").Value, "log-output", "")
	return p
}

func (p *parser) defineMemberFlags() {
	f := p.flags
	f.BoolVar(&p.ShowVersion, "version", false, "Print the version and exit.")
	f.StringVar(&p.configFile, "config-file", "", "YAML or JSON file that replaces all flags and ETCD_* variables.")
	f.StringVar(&p.Name, "name", "default", "Name of this member.")
	f.StringVar(&p.Zone, "zone", "", "Failure domain of this member, such as an availability zone. Members of one zone may be slow together.")
	f.StringVar(&p.DataDirectory, "data-dir", "", "Data directory (default NAME.steadykv, or NAME.etcd if that exists).")
	f.BoolVar(&p.ForcesNewCluster, "force-new-cluster", false, "After a lost quorum, make this member's data a new cluster of one. It acts once, until a start without it.")
	f.StringVar(&p.PreviousDataDirectory, "previous-data-dir", "", "Data directory of an earlier deployment. The member refuses to start while data is left there.")
	f.StringVar(&p.MarkerDirectory, "marker-dir", defaultMarkerDirectory, "Directory for restart markers. It must survive a process restart and be empty after a reboot.")
	f.StringVar(&p.HostRecordDirectory, "host-record-dir", "", "Durable directory outside the data volume, by which a member detects that it was wiped or rolled back "+
		"(default "+systemHostRecordDirectory+" for root, otherwise ~/.local/state/steadykv; none for loopback peer URLs).")
	f.Var((*urlsValue)(&p.ListenPeerURLs), "listen-peer-urls", "URLs to listen on for peers, over TCP and UDP (default "+defaultPeerURL+").")
	f.Var((*urlsValue)(&p.AdvertisePeerURLs), "initial-advertise-peer-urls", "URLs at which peers reach this member (default: its entry in --initial-cluster, or --listen-peer-urls).")
	f.StringVar(&p.initialCluster, "initial-cluster", "", "NAME=PEER_URL of every member, comma-separated (default: this member alone).")
	f.StringVar(&p.initialClusterState, "initial-cluster-state", "new", "new, or existing to join a running cluster after `member add`.")
	f.StringVar(&p.InitialClusterToken, "initial-cluster-token", "etcd-cluster", "Distinguishes clusters that have the same peer URLs.")
	f.StringVar(&p.InitialDiskCopies, "initial-disk-copies", "any", "How many members' disks may come from copies in a new or restored cluster: any, or a count. 'steadykv member disk-copies' explains and changes it.")
	f.UintVar(&p.heartbeatMillis, "heartbeat-interval", 0, "Milliseconds between the leader's heartbeats; above 100 it only raises the timeouts (default: automatic).")
	f.UintVar(&p.electionMillis, "election-timeout", 0, "Milliseconds without a heartbeat before an election (default: automatic).")
	f.Int64Var(&p.QuotaBytes, "quota-backend-bytes", 0, "Stored bytes at which writes fail with NOSPACE besides the limits that follow from memory and disk size. A negative value removes those too.")
	logBytes := int(admission.ReadLimits().LogBytes)
	f.IntVar(&p.MaxUnsyncedBytes, "max-unsynced-bytes", max(logBytes/2, minUnsyncedBytes), "Memory for writes that wait for a stalled local disk. When it is nearly full, calls are forwarded to a peer. The default depends on the memory limit.")
	f.IntVar(&p.MaxLogBytes, "max-log-bytes", logBytes/2, "Memory for recent log entries. A member that has missed more is served from the disk or by a state transfer. The default depends on the memory limit.")
	f.IntVar(&p.SegmentBytes, "segment-bytes", 0, "Size of a log segment (default 32 MiB, or 1/64 of a smaller file system). Smaller ones make checkpoints and cleaning more frequent.")
	f.IntVar(&p.MaxClusterVersion, "max-cluster-version", int(version.MaxCluster), "Keep the cluster version from rising above this one, so that members can return to the previous release.")
	f.IntVar(&p.MaxLearners, "max-learners", 1, "Maximum number of learners added by `member add --learner`.")
	f.StringVar(&p.compactionMode, "auto-compaction-mode", "periodic", "Unit of --auto-compaction-retention: periodic or revision.")
	f.StringVar(&p.compactionRetention, "auto-compaction-retention", "0", "History to retain: a duration, hours, or revisions. With 0, only the approach of a quota compacts automatically.")
	f.DurationVar(&p.WatchProgressInterval, "watch-progress-notify-interval", 10*time.Minute, "Period of progress notifications on idle watches.")
}

func (p *parser) defineClientFlags() {
	f := p.flags
	f.Var((*urlsValue)(&p.ListenClientURLs), "listen-client-urls", "URLs to listen on for gRPC and HTTP clients (default "+defaultClientURL+").")
	f.Var((*urlsValue)(&p.ListenClientHTTPURLs), "listen-client-http-urls", "URLs to listen on for HTTP only. --listen-client-urls then serves gRPC only.")
	f.Var((*urlsValue)(&p.AdvertiseClientURLs), "advertise-client-urls", "Client URLs reported by MemberList (default: --listen-client-urls).")
	f.IntVar(&p.MaxRequestBytes, "max-request-bytes", 1536<<10, "Maximum size of a request. More than 32 MiB means 32 MiB.")
	f.IntVar(&p.MaxTxnOperations, "max-txn-ops", 128, "Maximum number of operations in a transaction.")
	f.UintVar(&p.MaxConcurrentStreams, "max-concurrent-streams", 0, "Maximum number of concurrent calls on one connection (default: no limit).")
	f.IntVar(&p.MaxInflightRequests, "max-inflight-requests", 20000, "Concurrent requests above which calls fail with `too many requests`.")
	f.Int64Var(&p.MaxInflightBytes, "max-inflight-bytes", 0, "Memory for concurrent requests. Beyond it, large ones wait and others fail with `too many requests` (default: 1/32 of the memory limit, at most 256 MiB).")
	f.Int64Var(&p.MaxInflightResponseBytes, "max-inflight-response-bytes", 0, "Memory for sorts, backups and responses that are being built or unread. Beyond it, they wait (default: 1/8 of the memory limit, at most 1 GiB).")
	f.DurationVar(&p.KeepaliveMinTime, "grpc-keepalive-min-time", 5*time.Second, "Minimum interval between a client's pings.")
	f.DurationVar(&p.KeepaliveInterval, "grpc-keepalive-interval", 2*time.Hour, "Idle time after which the server pings a client. 0 disables pings.")
	f.DurationVar(&p.KeepaliveTimeout, "grpc-keepalive-timeout", 20*time.Second, "Time after an unanswered ping at which the connection is closed. 0 disables pings.")
	// Port reuse lets a wildcard listener overlap with a specific one. It is off by default, as in etcd, because a second process
	// could then bind the same port unnoticed. Turn it on only where the listen URLs overlap. See journal/etcd-habits.md.
	f.BoolVar(&p.ReusesPorts, "socket-reuse-port", false, "Set SO_REUSEPORT on the TCP listeners, so that their addresses may overlap with others.")
	f.BoolVar(&p.EnableGateway, "enable-grpc-gateway", true, "Serve the JSON gateway under /v3/.")
}

func (p *parser) defineSecurityFlags() {
	f := p.flags
	for _, side := range []struct {
		settings     *TLS
		prefix, name string
	}{{&p.ClientTLS, "", "client"}, {&p.PeerTLS, "peer-", "peer"}} {
		t, prefix, name := side.settings, side.prefix, side.name
		t.flagPrefix = prefix
		f.StringVar(&t.CertFile, prefix+"cert-file", "", "Certificate for "+name+" connections. It is reloaded when it changes.")
		f.StringVar(&t.KeyFile, prefix+"key-file", "", "Private key of --"+prefix+"cert-file.")
		f.StringVar(&t.TrustedCAFile, prefix+"trusted-ca-file", "", "Authorities that sign "+name+" certificates. Setting it makes a certificate mandatory. It is reloaded when it changes.")
		f.BoolVar(&t.RequireClientCert, prefix+"client-cert-auth", false, "Require a "+name+" certificate signed by --"+prefix+"trusted-ca-file.")
		f.BoolVar(&t.IsSelfSigned, prefix+"auto-tls", false, "Encrypt "+name+" connections with a generated certificate, without authentication.")
		f.StringVar(&t.CRLFile, name+"-crl-file", "", "Revocation list for "+name+" certificates. It is reloaded when it changes.")
		f.Var((*listValue)(&t.AllowedHostnames), name+"-cert-allowed-hostname", "Host names, one of which a "+name+" certificate must be valid for.")
		f.Var((*listValue)(&t.AllowedCommonNames), name+"-cert-allowed-cn", "Common names, one of which a "+name+" certificate must have.")
	}
	f.StringVar(&p.PeerTLS.ClientCertFile, "peer-client-cert-file", "", "Certificate for outgoing peer connections (default: --peer-cert-file).")
	f.StringVar(&p.PeerTLS.ClientKeyFile, "peer-client-key-file", "", "Private key of --peer-client-cert-file.")
	f.BoolVar(&p.PeerTLS.SkipAddressCheck, "peer-skip-client-san-verification", false, "Accept a peer certificate that does not name the peer's source address.")
	f.Var((*listValue)(&p.cipherSuites), "cipher-suites", "TLS 1.2 cipher suites for clients and peers (default: Go's).")
	f.StringVar(&p.minTLSVersion, "tls-min-version", "TLS1.2", "TLS1.2 or TLS1.3.")
	f.StringVar(&p.maxTLSVersion, "tls-max-version", "", "TLS1.2 or TLS1.3 (default: the latest).")
	f.StringVar(&p.AuthToken, "auth-token", "simple", "Token type and options: simple, or jwt,pub-key=FILE,priv-key=FILE,sign-method=METHOD,ttl=DURATION.")
	f.UintVar(&p.tokenTTLSeconds, "auth-token-ttl", 300, "Lifetime of a simple token in seconds.")
	f.IntVar(&p.BcryptCost, "bcrypt-cost", 10, "Cost of password hashes, from 4 to 31.")
	f.Var((*listValue)(&p.CORSOrigins), "cors", "Origins that may call the HTTP endpoints from a browser, or * (default: none).")
	f.Var((*listValue)(&p.AllowedHosts), "host-whitelist", "Host names accepted in HTTP requests without TLS (default: all).")
}

func (p *parser) defineDiagnosticFlags() {
	f := p.flags
	f.Var((*urlsValue)(&p.ListenMetricsURLs), "listen-metrics-urls", "Additional URLs that serve only /metrics and the health probes.")
	f.StringVar(&p.metricsLevel, "metrics", "basic", "basic, or extensive to add gRPC latency histograms.")
	f.BoolVar(&p.LocksMemory, "memory-mlock", false, "Lock all memory, or fail to start. By default the executable is locked, and the rest where there is swap and the limit allows it.")
	f.BoolVar(&p.EnablePprof, "enable-pprof", false, "Serve profiles under /debug/pprof/ on the client URLs.")
	f.DurationVar(&p.WarningApplyDuration, "warning-apply-duration", defaultWarningApplyDuration, "Log a request for keys or leases that takes longer, without its wait in the queue of an overload.")
	f.DurationVar(&p.WarningUnaryDuration, "warning-unary-request-duration", defaultWarningUnaryDuration, "Log any unary request that takes longer.")
	f.StringVar(&p.logLevel, "log-level", "info", "debug, info, warn, error, panic or fatal.")
	f.StringVar(&p.LogFormat, "log-format", "json", "json or console.")
	f.Var((*listValue)(&p.LogOutputs), "log-outputs", "stderr, stdout or file paths (default stderr).")
	// Rotation bounds the size of a log file. It is off by default, as in etcd, because logs go to stderr and it would conflict
	// with logrotate. Turn it on if --log-outputs names a file that nothing else rotates. See journal/etcd-habits.md.
	f.BoolVar(&p.rotatesLog, "enable-log-rotation", false, "Rotate the one file in --log-outputs.")
	f.StringVar(&p.logRotationJSON, "log-rotation-config-json", `{"maxsize": 100, "maxage": 0, "maxbackups": 0, "localtime": false, "compress": false}`, "Megabytes of a file, days and count of old files, and their form. 0 keeps all.")
	f.BoolVar(&p.logsDebug, "debug", false, "")
	f.BoolVar(&p.EnableFaultInjection, "unsafe-fault-injection", false, "For tests: let any client inject disk and link faults with PUT /debug/faults.")
	f.BoolVar(&p.DropUnsyncedWrites, "unsafe-drop-unsynced-writes", false, "For tests: hold unsynced writes in memory, so that SIGKILL acts as a power loss.")
}

// listValue is a comma-separated flag.
type listValue []string

func (v *listValue) String() string { return strings.Join(*v, ",") }

func (v *listValue) Set(text string) error {
	*v = splitList(text)
	return nil
}

func splitList(text string) []string {
	var items []string
	for item := range strings.SplitSeq(text, ",") {
		item = strings.TrimSpace(item)
		if item != "" {
			items = append(items, item)
		}
	}
	return items
}

// urlsValue is a comma-separated flag of URLs.
type urlsValue []url.URL

func (v *urlsValue) String() string { return strings.Join(FormatURLs(*v), ",") }

func (v *urlsValue) Set(text string) error {
	*v = nil
	for _, item := range splitList(text) {
		parsed, err := ParseURL(item)
		if err != nil {
			return err
		}
		if !slices.Contains(*v, parsed) {
			*v = append(*v, parsed)
		}
	}
	return nil
}

// ParseURL accepts http and https URLs with a port and no path, and unix and unixs URLs.
func ParseURL(text string) (url.URL, error) {
	parsed, err := url.Parse(text)
	if err == nil {
		// Members store and exchange the formatted URL, and net/url formats some hosts in a way that it cannot parse.
		_, err = url.Parse(parsed.String())
	}
	if err != nil {
		return url.URL{}, fmt.Errorf("%w; expected a URL such as %s", err, defaultClientURL)
	}
	switch parsed.Scheme {
	case "unix", "unixs":
		if parsed.Host+parsed.Path == "" {
			return url.URL{}, fmt.Errorf("URL %q has no socket path", text)
		}
		return *parsed, nil
	case "http", "https":
		_, port, err := net.SplitHostPort(parsed.Host)
		if _, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil {
			return url.URL{}, fmt.Errorf("URL %q does not have the form %s://HOST:PORT", text, parsed.Scheme)
		}
		if strings.Trim(parsed.Path, "/") != "" || parsed.RawQuery != "" || parsed.User != nil {
			return url.URL{}, fmt.Errorf("URL %q must not have a path, a query or a user", text)
		}
		return url.URL{Scheme: parsed.Scheme, Host: parsed.Host}, nil
	}
	return url.URL{}, fmt.Errorf("URL %q must have the scheme http, https, unix or unixs", text)
}

// FormatURLs returns the text of each URL.
func FormatURLs(urls []url.URL) []string {
	texts := make([]string, len(urls))
	for i := range urls {
		texts[i] = urls[i].String()
	}
	return texts
}

// UsesTLS reports whether the scheme of u is https or unixs.
func UsesTLS(u url.URL) bool { return u.Scheme == "https" || u.Scheme == "unixs" }

// GetAddress returns the arguments of net.Listen for u.
func GetAddress(u url.URL) (network, address string) {
	if strings.HasPrefix(u.Scheme, "unix") {
		return "unix", u.Host + u.Path
	}
	return "tcp", u.Host
}
