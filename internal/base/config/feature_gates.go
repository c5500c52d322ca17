package config

import (
	"net/netip"
	"strconv"
	"strings"
)

// defineGateFlags defines --feature-gates, and the flags that preceded those of etcd's gates that have an effect.
func (p *parser) defineGateFlags() {
	for _, prefix := range []string{"", "experimental-"} {
		p.flags.BoolVar(&p.setsLocalAddress, prefix+"set-member-localaddr", false, "")
		p.flags.BoolVar(&p.EnableLeaseCheckpoints, prefix+"enable-lease-checkpoint", false, "")
		p.flags.Func(prefix+"feature-gates", "", func(text string) error {
			p.featureGates += "," + text
			return nil
		})
	}
	p.flags.Lookup("feature-gates").Usage = "LeaseCheckpoint=true keeps the elapsed part of each TTL when the leader changes. SetMemberLocalAddr=true connects to peers from the advertised address."
}

func (p *parser) applyFeatureGates() {
	settings := map[string]*bool{"SetMemberLocalAddr": &p.setsLocalAddress, "LeaseCheckpoint": &p.EnableLeaseCheckpoints}
	for _, gate := range splitList(p.featureGates) {
		name, value, _ := strings.Cut(gate, "=")
		name = strings.TrimSpace(name)
		isEnabled, err := strconv.ParseBool(strings.TrimSpace(value))
		switch setting := settings[name]; {
		case setting != nil && err == nil:
			*setting = isEnabled
		case name == "LeaseCheckpointPersist":
			p.addNotice("--feature-gates", persistedCheckpointReason)
		default:
			p.addNotice("--feature-gates", "steadykv has no setting "+gate)
		}
	}
}

// setPeerLocalAddress selects the first advertised IP address, and a loopback one only if there is no other.
func (p *parser) setPeerLocalAddress() {
	for _, u := range p.AdvertisePeerURLs {
		address, err := netip.ParseAddr(u.Hostname())
		isPreferred := !p.PeerLocalAddress.IsValid() || p.PeerLocalAddress.IsLoopback() && !address.IsLoopback()
		if p.setsLocalAddress && err == nil && !address.IsUnspecified() && isPreferred {
			p.PeerLocalAddress = address.Unmap()
		}
	}
}
