//go:build unix

package grpcclient

import "syscall"

// writeWithoutBlocking returns the number of bytes of data that the kernel has accepted.
func writeWithoutBlocking(descriptor uintptr, data []byte) int {
	length, _ := syscall.Write(int(descriptor), data)
	return max(length, 0)
}
