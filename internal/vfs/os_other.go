//go:build !linux

package vfs

import "os"

func enableDirectIO(*os.File) int { return 0 }

func dropCachedPages(*os.File) {}

func syncData(file *os.File) error { return file.Sync() }
