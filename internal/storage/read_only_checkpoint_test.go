package storage

import (
	"bytes"
	"testing"
)

func TestSalvageResumesAtBlockWithTwoLongestKeys(t *testing.T) {
	const keyBytes = 3 << 19
	var writer blockWriter
	payload := bytes.Repeat([]byte{'k'}, 2*keyBytes+32<<10)
	for range 3 {
		writer.addBlock(func(destination []byte) []byte { return append(destination, payload...) })
	}
	writer.unwritten[blockHeaderBytes] ^= 1
	if rest, _ := findIntactBlock(writer.unwritten); len(rest) != 2*(blockHeaderBytes+len(payload)) {
		t.Errorf("%d bytes remain, expected two blocks of %d", len(rest), blockHeaderBytes+len(payload))
	}
}
