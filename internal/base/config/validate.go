package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/zone"
)

// requestBytesLimit is half of the largest peer message, because a request can grow in the log.
const requestBytesLimit = 32 << 20

// validate applies the defaults that depend on other flags and reports every problem.
func (p *parser) validate() error {
	p.applyDefaults()
	p.DataDirectory = cmp.Or(p.DataDirectory, selectDataDirectory(p.Name, ownSuffix))
	clusterErr := p.validateCluster()
	p.applyFeatureGates()
	p.setPeerLocalAddress()
	if p.MarkerDirectory == defaultMarkerDirectory {
		p.MarkerDirectory = selectMarkerDirectory(defaultMarkerDirectory, os.Geteuid())
	}
	p.HostRecordDirectory = cmp.Or(p.HostRecordDirectory, selectHostRecordDirectory(FormatURLs(p.AdvertisePeerURLs), os.Geteuid(), os.Getenv))
	return errors.Join(
		p.validateInertFlags(), p.Tracing.validate(),
		zone.Validate(p.Zone),
		p.validateClientURLs(),
		clusterErr,
		p.validateLimits(),
		p.validateCompaction(),
		p.validateDiagnostics(), p.validateLogRotation(), p.validateReusedPorts(),
		p.validateTLS(),
	)
}

func (p *parser) validateClientURLs() error {
	if len(p.ListenClientURLs) == 0 {
		_ = (*urlsValue)(&p.ListenClientURLs).Set(defaultClientURL)
	}
	if len(p.AdvertiseClientURLs) > 0 {
		return nil
	}
	p.AdvertiseClientURLs = p.ListenClientURLs
	if slices.ContainsFunc(p.ListenClientURLs, isWildcard) {
		return errors.New("--advertise-client-urls is required when --listen-client-urls has a wildcard address")
	}
	return nil
}

// validateReusedPorts rejects what the kernel otherwise does: it would divide the connections among listeners of different kinds.
func (p *parser) validateReusedPorts() error {
	urls := slices.Concat(p.ListenClientURLs, p.ListenClientHTTPURLs, p.ListenMetricsURLs, p.ListenPeerURLs)
	for i, u := range urls {
		isRepeated := slices.ContainsFunc(urls[:i], func(other url.URL) bool { return other.Host == u.Host })
		if p.ReusesPorts && isRepeated && u.Port() != "" && u.Port() != "0" {
			return fmt.Errorf("two listen URLs have the address %s; give each its own port", u.Host)
		}
	}
	return nil
}

func isWildcard(u url.URL) bool {
	network, _ := GetAddress(u)
	return network == "tcp" && (u.Hostname() == "" || net.ParseIP(u.Hostname()).IsUnspecified())
}

func (p *parser) validateCluster() error {
	switch p.initialClusterState {
	case "new":
	case "existing":
		p.JoinsExistingCluster = true
	default:
		return fmt.Errorf("--initial-cluster-state is %q, expected new or existing", p.initialClusterState)
	}
	if p.Name == "" {
		return errors.New("--name is empty")
	}
	if !utf8.ValidString(p.Name) {
		return fmt.Errorf("--name is %q, expected valid UTF-8", p.Name)
	}
	if len(p.ListenPeerURLs) == 0 {
		_ = (*urlsValue)(&p.ListenPeerURLs).Set(defaultPeerURL)
	}
	for _, u := range slices.Concat(p.ListenPeerURLs, p.AdvertisePeerURLs) {
		if network, _ := GetAddress(u); network != "tcp" {
			return fmt.Errorf("peer URL %q must have the scheme http or https", u.String())
		}
	}
	if err := p.parseInitialCluster(); err != nil {
		return fmt.Errorf("--initial-cluster: %w", err)
	}
	index := slices.IndexFunc(p.InitialCluster, func(peer Peer) bool { return peer.Name == p.Name })
	if index < 0 {
		return p.addOwnEntry()
	}
	own, advertised := &p.InitialCluster[index], FormatURLs(p.AdvertisePeerURLs)
	otherURLs := slices.DeleteFunc(slices.Clone(own.PeerURLs), func(text string) bool { return slices.Contains(advertised, text) })
	if len(otherURLs) == len(own.PeerURLs) {
		p.HasOutdatedInitialCluster = len(advertised) > 0
	} else if len(otherURLs) > 0 && p.JoinsExistingCluster {
		// `etcdctl member add` lists an existing member of the same name too.
		own.PeerURLs = slices.DeleteFunc(own.PeerURLs, func(text string) bool { return slices.Contains(otherURLs, text) })
		p.InitialCluster = append(p.InitialCluster, Peer{PeerURLs: otherURLs})
	}
	listed := strings.Join(p.InitialCluster[index].PeerURLs, ",")
	if len(advertised) == 0 {
		return (*urlsValue)(&p.AdvertisePeerURLs).Set(listed)
	}
	if strings.Join(advertised, ",") != listed {
		p.addNotice("--initial-advertise-peer-urls", "peers use this member's entry in --initial-cluster, "+listed)
	}
	return nil
}

// addOwnEntry completes an InitialCluster that lacks this member. As in etcd, a member with data needs no entry.
func (p *parser) addOwnEntry() error {
	if len(p.AdvertisePeerURLs) == 0 && !slices.ContainsFunc(p.ListenPeerURLs, isWildcard) {
		p.AdvertisePeerURLs = p.ListenPeerURLs
	}
	p.HasOutdatedInitialCluster = len(p.InitialCluster) > 0
	if p.HasOutdatedInitialCluster {
		p.FormationError = fmt.Errorf("--initial-cluster %q has no member with --name %q", p.initialCluster, p.Name)
	} else if len(p.AdvertisePeerURLs) == 0 {
		p.FormationError = errors.New("--initial-advertise-peer-urls is required when --listen-peer-urls has a wildcard address")
	}
	p.InitialCluster = append(p.InitialCluster, Peer{Name: p.Name, PeerURLs: FormatURLs(p.AdvertisePeerURLs)})
	if _, err := os.Stat(p.DataDirectory); err != nil {
		return p.FormationError
	}
	return nil
}

func (p *parser) parseInitialCluster() error {
	owners := make(map[string]string)
	for _, item := range splitList(p.initialCluster) {
		name, text, hasName := strings.Cut(item, "=")
		// `etcdctl member add` prints no name for a member that has not started.
		if !hasName || name == "" && !p.JoinsExistingCluster {
			return fmt.Errorf("entry %q does not have the form NAME=PEER_URL", item)
		}
		parsed, err := ParseURL(text)
		if err != nil {
			return err
		}
		text = parsed.String()
		if owner, isDuplicate := owners[text]; isDuplicate {
			return fmt.Errorf("%q and %q both have the URL %q", owner, name, text)
		}
		owners[text] = name
		index := slices.IndexFunc(p.InitialCluster, func(peer Peer) bool { return peer.Name == name })
		if index < 0 || name == "" {
			index = len(p.InitialCluster)
			p.InitialCluster = append(p.InitialCluster, Peer{Name: name})
		}
		p.InitialCluster[index].PeerURLs = append(p.InitialCluster[index].PeerURLs, text)
	}
	return nil
}

func validateRange[T int | uint | int64 | time.Duration](flagName string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("--%s is %v, expected a value from %v to %v", flagName, value, minimum, maximum)
	}
	return nil
}

func (p *parser) validateLimits() error {
	p.HeartbeatInterval = time.Duration(p.heartbeatMillis) * time.Millisecond
	p.ElectionTimeout = time.Duration(p.electionMillis) * time.Millisecond
	p.AuthTokenTTL = time.Duration(p.tokenTTLSeconds) * time.Second
	var ratioErr error
	if p.electionMillis != 0 && p.electionMillis < 5*p.heartbeatMillis {
		ratioErr = fmt.Errorf("--election-timeout is %d, expected at least 5 times --heartbeat-interval, %d", p.electionMillis, p.heartbeatMillis)
	}
	p.MaxInflightBytes = cmp.Or(p.MaxInflightBytes, max(admission.ReadLimits().RequestBytes, int64(p.MaxRequestBytes)))
	p.MaxInflightResponseBytes = cmp.Or(p.MaxInflightResponseBytes, max(admission.ReadLimits().ResponseBytes, 16<<20))
	return errors.Join(
		ratioErr,
		validateRange("heartbeat-interval", p.heartbeatMillis, 0, 10000),
		validateRange("election-timeout", p.electionMillis, 0, 50000),
		validateRange("max-request-bytes", p.MaxRequestBytes, 1, requestBytesLimit),
		validateRange("max-txn-ops", p.MaxTxnOperations, 1, math.MaxInt32),
		validateRange("max-concurrent-streams", p.MaxConcurrentStreams, 0, math.MaxUint32),
		validateRange("max-inflight-requests", p.MaxInflightRequests, 1, math.MaxInt32),
		validateRange("max-inflight-response-bytes", p.MaxInflightResponseBytes, 16<<20, math.MaxInt64),
		validateRange("max-inflight-bytes", p.MaxInflightBytes, int64(p.MaxRequestBytes), math.MaxInt64),
		validateRange("max-unsynced-bytes", p.MaxUnsyncedBytes, minUnsyncedBytes, math.MaxInt),
		validateRange("max-log-bytes", p.MaxLogBytes, 64<<10, math.MaxInt),
		validateRange("segment-bytes", cmp.Or(p.SegmentBytes, 256<<10), 256<<10, 1<<30),
		validateMaxClusterVersion(p.MaxClusterVersion),
		validateRange("max-learners", p.MaxLearners, 0, math.MaxInt32),
		validateRange("auth-token-ttl", p.tokenTTLSeconds, 1, math.MaxInt32),
	)
}

func validateMaxClusterVersion(maxVersion int) error {
	err := validateRange("max-cluster-version", maxVersion, int(version.MinCluster), int(version.MaxCluster))
	if maxVersion >= int(version.Cluster1) && maxVersion < int(version.MinCluster) {
		return fmt.Errorf("%w; this release does not run at cluster version %d: stop all members, and start them without the flag to migrate their data", err, maxVersion)
	}
	return err
}

func (p *parser) validateCompaction() error {
	count, err := strconv.ParseInt(p.compactionRetention, 10, 64)
	switch p.compactionMode {
	case "revision":
		p.AutoCompactionRevisions = count
	case "periodic", "":
		text := p.compactionRetention
		if err == nil {
			text += "h"
		}
		p.AutoCompactionPeriod, err = time.ParseDuration(text)
	default:
		return fmt.Errorf("--auto-compaction-mode is %q, expected periodic or revision", p.compactionMode)
	}
	if p.compactionRetention != "" && err != nil || p.AutoCompactionRevisions < 0 || p.AutoCompactionPeriod < 0 {
		return fmt.Errorf("--auto-compaction-retention is %q, expected a duration or hours in periodic mode, or a revision count in revision mode", p.compactionRetention)
	}
	return nil
}

func (p *parser) validateDiagnostics() error {
	var problems []error
	level, isKnown := map[string]slog.Level{
		"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "warning": slog.LevelWarn,
		"error": slog.LevelError, "dpanic": slog.LevelError, "panic": slog.LevelError, "fatal": slog.LevelError,
	}[strings.ToLower(p.logLevel)]
	p.LogLevel = level
	if p.logsDebug {
		p.LogLevel = slog.LevelDebug
	}
	if !isKnown {
		problems = append(problems, fmt.Errorf("--log-level is %q, expected debug, info, warn, error, panic or fatal", p.logLevel))
	}
	if p.LogFormat != "json" && p.LogFormat != "console" {
		problems = append(problems, fmt.Errorf("--log-format is %q, expected json or console", p.LogFormat))
	}
	p.EnableLatencyHistograms = p.metricsLevel == "extensive"
	return errors.Join(problems...)
}
