// Package config reads a member's or a proxy's settings from etcd's flags, ETCD_* variables
// or configuration file, and builds its TLS configurations and logger.
package config

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"
)

// Config has the validated settings of one member.
type Config struct {
	Name            string
	Zone            string
	DataDirectory   string
	MarkerDirectory string
	// HostRecordDirectory is empty if only MarkerDirectory has the host records.
	HostRecordDirectory string
	// PreviousDataDirectory, unless empty, must have no data.
	PreviousDataDirectory string
	ForcesNewCluster      bool

	ListenClientURLs     []url.URL
	ListenClientHTTPURLs []url.URL
	ListenMetricsURLs    []url.URL
	ListenPeerURLs       []url.URL
	AdvertiseClientURLs  []url.URL
	AdvertisePeerURLs    []url.URL

	// InitialCluster is in the order of first appearance and includes Name.
	InitialCluster      []Peer
	InitialClusterToken string
	// InitialDiskCopies is the text of a raft.CopyLimit.
	InitialDiskCopies    string
	JoinsExistingCluster bool
	// HasOutdatedInitialCluster is set if --initial-cluster lacks this member's name or advertised peer URLs.
	HasOutdatedInitialCluster bool
	// FormationError, unless nil, is why these settings suit only a data directory that already belongs to a cluster.
	FormationError error
	// PeerLocalAddress, if valid, is the source address of connections to peers.
	PeerLocalAddress netip.Addr

	// HeartbeatInterval and ElectionTimeout are zero unless they were set.
	HeartbeatInterval     time.Duration
	ElectionTimeout       time.Duration
	WatchProgressInterval time.Duration
	Tracing               Tracing
	// WarningApplyDuration and WarningUnaryDuration are the durations above which a request is logged.
	WarningApplyDuration, WarningUnaryDuration time.Duration
	QuotaBytes                                 int64
	MaxUnsyncedBytes                           int
	MaxLogBytes                                int
	SegmentBytes                               int
	MaxLearners                                int
	MaxClusterVersion                          int
	// EnableLeaseCheckpoints lets a lease expire although the leader changes more often than its TTL. It is off, as in etcd, because time under
	// several leaders then adds up, and some renewals wait for a commit. Turn it on for Kubernetes' Events. See journal/lease-checkpoints.md.
	EnableLeaseCheckpoints bool
	// At most one of AutoCompactionPeriod and AutoCompactionRevisions is not zero.
	AutoCompactionPeriod    time.Duration
	AutoCompactionRevisions int64

	MaxRequestBytes          int
	MaxTxnOperations         int
	MaxConcurrentStreams     uint
	MaxInflightRequests      int
	MaxInflightBytes         int64
	MaxInflightResponseBytes int64
	KeepaliveMinTime         time.Duration
	KeepaliveInterval        time.Duration
	KeepaliveTimeout         time.Duration

	ClientTLS, PeerTLS TLS
	AuthToken          string
	AuthTokenTTL       time.Duration
	BcryptCost         int
	CORSOrigins        []string
	AllowedHosts       []string

	EnableGateway           bool
	LocksMemory             bool
	ReusesPorts             bool
	EnablePprof             bool
	EnableLatencyHistograms bool
	EnableFaultInjection    bool
	DropUnsyncedWrites      bool

	LogLevel   slog.Level
	LogFormat  string
	LogOutputs []string
	// logRotation is nil without --enable-log-rotation.
	logRotation *lumberjack.Logger

	// ShowVersion is set by --version. The other fields are then not validated.
	ShowVersion bool
	// Notices lists the settings that were accepted and have no effect.
	Notices []Notice
}

// Peer is one member of --initial-cluster. Its Name is empty if it has none, or that of the configured member.
type Peer struct {
	Name     string
	PeerURLs []string
}

// Notice explains why a setting has no effect.
type Notice struct {
	Setting, Reason string
}

// parser holds a Config and the flag values from which validation derives its other fields.
type parser struct {
	Config
	flags *flag.FlagSet

	configFile            string
	initialCluster        string
	initialClusterState   string
	compactionMode        string
	compactionRetention   string
	metricsLevel          string
	logLevel              string
	heartbeatMillis       uint
	electionMillis        uint
	tokenTTLSeconds       uint
	cipherSuites          []string
	minTLSVersion         string
	maxTLSVersion         string
	featureGates          string
	logRotationJSON       string
	rotatesLog, logsDebug bool
	setsLocalAddress      bool
}

// Load parses arguments and environment, a list of NAME=VALUE. As in etcd,
// --config-file replaces both. The error is flag.ErrHelp after --help.
func Load(arguments, environment []string) (*Config, error) {
	p := newParser()
	if err := p.parseArguments(arguments); err != nil {
		return nil, err
	}
	if p.ShowVersion {
		return &p.Config, nil
	}
	if err := p.parseEnvironment(environment); err != nil && p.configFile == "" {
		return nil, err
	}
	if p.configFile != "" {
		fileParser := newParser()
		p.flags.Visit(func(f *flag.Flag) {
			if f.Name != "config-file" {
				fileParser.addNotice("--"+f.Name, "--config-file replaces all flags and ETCD_* variables")
			}
		})
		if err := fileParser.parseFile(p.configFile); err != nil {
			return nil, fmt.Errorf("--config-file %q: %w", p.configFile, err)
		}
		p = fileParser
	}
	if err := p.validate(); err != nil {
		return nil, err
	}
	return &p.Config, nil
}

// WriteUsage describes the flags that have an effect.
func WriteUsage(output io.Writer) { newParser().writeUsage(output) }

func (p *parser) writeUsage(output io.Writer) {
	p.flags.VisitAll(func(f *flag.Flag) {
		if _, isInert := f.Value.(*inertValue); isInert || f.Usage == "" {
			return
		}
		fmt.Fprintf(output, "  --%s", f.Name)
		if f.DefValue != "" && f.DefValue != "0" && f.DefValue != "false" {
			fmt.Fprintf(output, " (default %s)", f.DefValue)
		}
		fmt.Fprintf(output, "\n        %s\n", f.Usage)
	})
}

func (p *parser) addNotice(setting, reason string) {
	p.Notices = append(p.Notices, Notice{Setting: setting, Reason: reason})
}

func (p *parser) parseArguments(arguments []string) error {
	if err := p.flags.Parse(arguments); err != nil {
		if name, isUnknown := strings.CutPrefix(err.Error(), "flag provided but not defined: -"); isUnknown {
			return fmt.Errorf("unknown flag %q; see %s --help", "--"+name, p.flags.Name())
		}
		// Package flag does not say what a number or a duration should look like.
		_, suffix, _ := strings.Cut(err.Error(), " for flag -")
		if malformed := p.flags.Lookup(strings.TrimSuffix(suffix, ": parse error")); malformed != nil {
			typeName, usage := flag.UnquoteUsage(malformed)
			return fmt.Errorf("%w; expected a value of type %s: %s", err, typeName, usage)
		}
		return err
	}
	if p.flags.NArg() > 0 {
		return fmt.Errorf("unexpected argument %q; a subcommand comes first, and a boolean flag takes its value as --flag=false", p.flags.Arg(0))
	}
	return nil
}

// serviceLinkSuffixes end the variables that Kubernetes injects for a Service named etcd.
var serviceLinkSuffixes = []string{"_SERVICE_HOST", "_PORT", "_TCP", "_TCP_ADDR", "_TCP_PROTO"}

func (p *parser) parseEnvironment(environment []string) error {
	var explicitFlags []string
	p.flags.Visit(func(f *flag.Flag) { explicitFlags = append(explicitFlags, f.Name) })
	var problems []error
	for _, assignment := range environment {
		variable, value, _ := strings.Cut(assignment, "=")
		suffix, hasPrefix := strings.CutPrefix(variable, "ETCD_")
		if !hasPrefix || value == "" {
			continue
		}
		name := strings.ToLower(strings.ReplaceAll(suffix, "_", "-"))
		switch {
		case p.flags.Lookup(name) == nil || name == "version":
			if !slices.ContainsFunc(serviceLinkSuffixes, func(s string) bool { return strings.HasSuffix(variable, s) }) {
				p.addNotice(variable, "unknown environment variable")
			}
		case slices.Contains(explicitFlags, name):
			problems = append(problems, fmt.Errorf("both --%s and %s are set; remove one", name, variable))
		default:
			if err := p.flags.Set(name, value); err != nil {
				problems = append(problems, fmt.Errorf("invalid value %q for %s: %w", value, variable, err))
			}
		}
	}
	return errors.Join(problems...)
}
