// Package reuseport implements etcd's --socket-reuse-port.
package reuseport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// Enable is a net.ListenConfig.Control that sets SO_REUSEPORT on a TCP socket.
func Enable(network, _ string, raw syscall.RawConn) error {
	if network == "unix" {
		return nil
	}
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	})
	return errors.Join(err, optionErr)
}
