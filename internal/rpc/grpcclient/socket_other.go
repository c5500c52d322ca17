//go:build !unix

package grpcclient

// writeWithoutBlocking leaves all data to the backlog.
func writeWithoutBlocking(uintptr, []byte) int { return 0 }
