package config

import (
	"net/netip"
	"strconv"
	"strings"
)

// localAddressGate is the only one of etcd's feature gates that has an effect.
const localAddressGate = "SetMemberLocalAddr"

// setPeerLocalAddress selects the first advertised IP address, and a loopback one only if there is no other.
func (p *parser) setPeerLocalAddress() {
	for _, gate := range splitList(p.featureGates) {
		name, value, _ := strings.Cut(gate, "=")
		if isEnabled, err := strconv.ParseBool(strings.TrimSpace(value)); strings.TrimSpace(name) == localAddressGate && err == nil {
			p.setsLocalAddress = isEnabled
		} else {
			p.addNotice("--feature-gates", "steadykv has no setting "+gate)
		}
	}
	for _, u := range p.AdvertisePeerURLs {
		address, err := netip.ParseAddr(u.Hostname())
		isPreferred := !p.PeerLocalAddress.IsValid() || p.PeerLocalAddress.IsLoopback() && !address.IsLoopback()
		if p.setsLocalAddress && err == nil && !address.IsUnspecified() && isPreferred {
			p.PeerLocalAddress = address.Unmap()
		}
	}
}

func (p *parser) defineLocalAddressFlags() {
	for _, prefix := range []string{"", "experimental-"} {
		p.flags.BoolVar(&p.setsLocalAddress, prefix+"set-member-localaddr", false, "")
		p.flags.Func(prefix+"feature-gates", "", func(text string) error {
			p.featureGates += "," + text
			return nil
		})
	}
}
