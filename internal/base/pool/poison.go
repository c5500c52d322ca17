package pool

import "testing"

// PoisonByte fills released memory. A run of it is no valid varint, format version or UTF-8.
const PoisonByte = 0xdb

var isPoisoning = testing.Testing()

// IsPoisoning is true in a test binary, and in a program that is built with the tag steadykv_poison.
func IsPoisoning() bool { return isPoisoning }

// Poison overwrites data if IsPoisoning, so that a test notices any later use of it.
func Poison(data []byte) {
	if !isPoisoning || len(data) == 0 {
		return
	}
	data[0] = PoisonByte
	for filledBytes := 1; filledBytes < len(data); filledBytes *= 2 {
		copy(data[filledBytes:], data[:filledBytes])
	}
}
