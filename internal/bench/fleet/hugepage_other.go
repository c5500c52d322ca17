//go:build !linux

package fleet

func useHugePages() {}
