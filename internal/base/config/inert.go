package config

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// inertGroup lists flags of etcd 3.4 to 3.7 that configure nothing here.
type inertGroup struct {
	reason string
	// valueFlags and booleanFlags are separated by white space.
	valueFlags, booleanFlags string
	// isRejected is set where ignoring an enabled flag would mislead the operator.
	isRejected bool
}

const persistedCheckpointReason = "lease checkpoints are always persisted once LeaseCheckpoint is enabled"

var inertGroups = []inertGroup{
	{
		reason: "the log is the store; there is no separate WAL, bbolt file or Raft snapshot",
		valueFlags: `wal-dir snapshot-count snapshot-catchup-entries max-snapshots max-wals backend-bbolt-freelist-type
			backend-batch-interval backend-batch-limit bootstrap-defrag-threshold-megabytes snapshot-catch-up-entries`,
		booleanFlags: `txn-mode-write-with-shared-buffer stop-grpc-service-on-defrag`,
	},
	{reason: "compaction is incremental and paces itself", valueFlags: `compaction-batch-limit compaction-sleep-interval`},
	{
		reason:       "checksums and state hashes are always verified",
		valueFlags:   `corrupt-check-time compact-hash-check-time`,
		booleanFlags: `initial-corrupt-check compact-hash-check-enabled`,
	},
	{reason: "it is always enabled", booleanFlags: `pre-vote strict-reconfig-check socket-reuse-address`},
	{reason: "writes are always synced", booleanFlags: `unsafe-no-fsync`},
	{reason: persistedCheckpointReason, booleanFlags: `enable-lease-checkpoint-persist`},
	{
		reason: "steadykv has no such setting",
		valueFlags: `raft-read-timeout raft-write-timeout downgrade-check-time wait-cluster-ready-timeout
			self-signed-cert-validity`,
		booleanFlags: `initial-election-tick-advance`,
	},
	{reason: "the JSON gateway calls the member in process, without a certificate", valueFlags: `client-cert-file client-key-file`},
	{
		reason:     "logging is configured by --log-level, --log-format and --log-outputs",
		valueFlags: `logger log-package-levels`,
	},
	{
		reason: "the v2 API is not supported",
		valueFlags: `v2-deprecation enable-v2v3 proxy-failure-wait proxy-refresh-interval proxy-dial-timeout
			proxy-write-timeout proxy-read-timeout`,
		booleanFlags: `enable-v2`,
	},
	{
		reason: "discovery is not supported",
		valueFlags: `discovery-dial-timeout discovery-request-timeout discovery-keepalive-time discovery-keepalive-timeout
			discovery-cert discovery-key discovery-cacert discovery-user discovery-password discovery-fallback
			discovery-proxy discovery-srv-name`,
		booleanFlags: `discovery-insecure-transport discovery-insecure-skip-tls-verify`,
	},
	{
		reason:     "list the members in --initial-cluster",
		valueFlags: `discovery discovery-srv discovery-token discovery-endpoints`,
		isRejected: true,
	},
	{reason: "the proxy is a command of its own, `steadykv proxy`", valueFlags: `proxy`, isRejected: true},
	{reason: "use --trusted-ca-file or --peer-trusted-ca-file", valueFlags: `ca-file peer-ca-file`, isRejected: true},
}

// inertValue is the flag.Value of a flag in an inertGroup.
type inertValue struct {
	group     *inertGroup
	isBoolean bool
	isEnabled bool
}

func (v *inertValue) String() string   { return "" }
func (v *inertValue) IsBoolFlag() bool { return v.isBoolean }

func (v *inertValue) Set(text string) (err error) {
	if v.isBoolean {
		v.isEnabled, err = strconv.ParseBool(text)
		return err
	}
	v.isEnabled = !slices.Contains([]string{"", "off"}, text)
	return nil
}

// defineInertFlags defines each flag with and without etcd's experimental- prefix.
func (p *parser) defineInertFlags() {
	p.defineGateFlags()
	for i := range inertGroups {
		group := &inertGroups[i]
		for _, prefix := range []string{"", "experimental-"} {
			for _, name := range strings.Fields(group.valueFlags) {
				p.flags.Var(&inertValue{group: group}, prefix+name, "")
			}
			for _, name := range strings.Fields(group.booleanFlags) {
				p.flags.Var(&inertValue{group: group, isBoolean: true}, prefix+name, "")
			}
		}
	}
}

func (p *parser) validateInertFlags() error {
	var problems []error
	p.flags.Visit(func(f *flag.Flag) {
		switch value, isInert := f.Value.(*inertValue); {
		case !isInert:
		case !value.group.isRejected:
			p.addNotice("--"+f.Name, value.group.reason)
		case value.isEnabled:
			problems = append(problems, fmt.Errorf("--%s is not supported: %s", f.Name, value.group.reason))
		}
	})
	return errors.Join(problems...)
}
