//go:build !linux

package frontend

import (
	"errors"
	"syscall"
)

func readDescriptor(descriptor uintptr, destination []byte) (int, error) {
	return transferBytes(syscall.Read, descriptor, destination)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.Write, descriptor, data)
}

func transferBytes(call func(int, []byte) (int, error), descriptor uintptr, data []byte) (int, error) {
	for {
		if length, err := call(int(descriptor), data); !errors.Is(err, syscall.EINTR) {
			return length, err
		}
	}
}

func configureListener(_, _ string, _ syscall.RawConn) error { return nil }

// readLinkSample needs Linux's TCP_INFO, so loss on client links is not detected here.
func readLinkSample(syscall.RawConn) (linkSample, bool) { return linkSample{}, false }

func countWrittenBytes(syscall.RawConn) uint64 { return 0 }

func shortenRetransmissionTimeout(syscall.RawConn) {}

func limitRetransmissionBackoff(syscall.RawConn) {}
