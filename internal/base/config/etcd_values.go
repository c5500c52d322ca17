package config

import (
	"cmp"
	"fmt"
	"math"
	"time"
)

const defaultWarningApplyDuration, defaultWarningUnaryDuration = 100 * time.Millisecond, 300 * time.Millisecond

// applyDefaults resets the flags whose values have no use here, although etcd starts with them.
func (p *parser) applyDefaults() {
	for _, setting := range []struct {
		flagName     string
		needsDefault bool
	}{
		{"auth-token-ttl", p.tokenTTLSeconds == 0},
		{"bcrypt-cost", p.BcryptCost < 4 || p.BcryptCost > 31},
		{"log-format", p.LogFormat == ""},
		{"log-level", p.logLevel == ""},
		{"max-request-bytes", p.MaxRequestBytes == 0},
		{"max-txn-ops", p.MaxTxnOperations == 0},
		{"metrics", p.metricsLevel != "basic" && p.metricsLevel != "extensive"},
		{"watch-progress-notify-interval", p.WatchProgressInterval <= 0},
	} {
		if target := p.flags.Lookup(setting.flagName); setting.needsDefault {
			p.addNotice("--"+target.Name, fmt.Sprintf("the default, %s, replaces the value %q", target.DefValue, target.Value))
			_ = target.Value.Set(target.DefValue) // A default is valid.
		}
	}
	if p.MaxRequestBytes > requestBytesLimit {
		p.addNotice("--max-request-bytes", fmt.Sprintf("the limit, %d, replaces the value %d; larger requests fail", requestBytesLimit, p.MaxRequestBytes))
		p.MaxRequestBytes = requestBytesLimit
	}
	// As in etcd, 0 selects the default.
	p.WarningApplyDuration = cmp.Or(p.WarningApplyDuration, defaultWarningApplyDuration)
	p.WarningUnaryDuration = cmp.Or(p.WarningUnaryDuration, defaultWarningUnaryDuration)
	p.WatchProgressInterval = min(max(p.WatchProgressInterval, time.Millisecond), 1000*time.Hour)
	p.MaxTxnOperations = min(p.MaxTxnOperations, math.MaxInt32) // No request has room for more operations.
}
