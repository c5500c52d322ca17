package harness

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// NewRandomValue returns an incompressible value, which segments hold verbatim.
func NewRandomValue(byteCount int) string {
	value := make([]byte, byteCount)
	rand.Read(value)
	return string(value)
}

// ReadMetric returns the value of a running member's metric that has no labels.
func (c *Cluster) ReadMetric(member *Member, name string) float64 {
	c.t.Helper()
	_, rest, _ := strings.Cut(string(c.GetHTTP(member, "/metrics")), "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		c.t.Fatalf("metric %s of %s: %v", name, member.Name, err)
	}
	return value
}

// FindValue returns, by path, the offsets of the copies of an incompressible value in member's segments.
func FindValue(member *Member, value string) map[string][]int64 {
	offsets := map[string][]int64{}
	paths, _ := filepath.Glob(filepath.Join(FindStateDirectory(member), "segments", "*.segment")) // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A running member may have removed it.
		for start := 0; ; start += len(value) {
			skipped := bytes.Index(content[start:], []byte(value))
			if skipped < 0 {
				break
			}
			start += skipped
			offsets[path] = append(offsets[path], int64(start))
		}
	}
	return offsets
}

// CorruptValue inverts one byte of each copy that FindValue finds, and reports whether there was one.
func (c *Cluster) CorruptValue(member *Member, value string) bool {
	c.t.Helper()
	found := FindValue(member, value)
	for path, offsets := range found {
		for _, offset := range offsets {
			c.CorruptByte(path, offset)
		}
	}
	return len(found) > 0
}
