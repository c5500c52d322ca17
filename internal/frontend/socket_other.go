//go:build !linux

package frontend

import (
	"syscall"
)

func configureListener(_, _ string, _ syscall.RawConn) error { return nil }

// readLinkSample needs Linux's TCP_INFO, so loss on client links is not detected here.
func readLinkSample(descriptorOwner) (linkSample, bool) { return linkSample{}, false }

func countWrittenBytes(descriptorOwner) uint64 { return 0 }

func shortenRetransmissionTimeout(descriptorOwner) {}

func limitRetransmissionBackoff(descriptorOwner) {}
