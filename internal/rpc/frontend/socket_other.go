//go:build !linux

package frontend

import (
	"os"
	"syscall"
)

func configureListener(_, _ string, _ syscall.RawConn) error { return nil }

// readLinkSample needs Linux's TCP_INFO, so loss on client links is not detected here.
func readLinkSample(descriptorOwner) (linkSample, bool) { return linkSample{}, false }

func readActivity(descriptorOwner) (socketActivity, bool) { return socketActivity{}, false }

func countUnacknowledgedBytes(descriptorOwner) int { return 0 }

func countUnreadBytes(int) int { return 0 }

func isClosedByPeer(descriptorOwner) bool { return false }

func readNetworkIdentity() string {
	hostname, _ := os.Hostname()
	return hostname
}

func enableBBR(descriptorOwner) {}

func limitRetransmissionBackoff(descriptorOwner) {}
