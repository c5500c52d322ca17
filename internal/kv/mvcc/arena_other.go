//go:build !linux

package mvcc

func adviseHugePages([]byte) {}

func populateMemory([]byte) {}
