//go:build !linux

package fleet

func adviseHugePages([]byte) {}
