//go:build !linux

package processors

import "os"

// notifyThaws does nothing, because only Linux has the cgroup freezer.
func notifyThaws(chan<- os.Signal) (stop func(), err error) { return func() {}, nil }
