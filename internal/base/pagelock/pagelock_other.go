//go:build !linux

package pagelock

import "errors"

// LockExecutable does nothing on this system.
func LockExecutable() error { return nil }

// HasSwap is false on this system.
func HasSwap() bool { return false }

// LockAll is not supported on this system.
func LockAll() error { return errors.ErrUnsupported }
