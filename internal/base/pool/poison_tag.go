//go:build steadykv_poison

package pool

func init() { isPoisoning = true }
