package config

import (
	"crypto/x509"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowAddressCheckAppliesToTheNextHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache addressMatches
		for i, step := range []struct{ isMatch, expected bool }{{false, false}, {true, true}, {false, true}, {false, false}} {
			actual := cache.checkAddress(&x509.Certificate{}, net.IPv6loopback, func(*x509.Certificate, net.IP) bool {
				time.Sleep(5 * time.Second)
				return step.isMatch
			})
			if actual != step.expected {
				t.Errorf("handshake %d: checkAddress returned %t, expected %t", i, actual, step.expected)
			}
			time.Sleep(time.Minute)
		}
	})
}
