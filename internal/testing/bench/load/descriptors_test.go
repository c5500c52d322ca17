package load

import (
	"math"
	"strings"
	"testing"
)

func TestConnectionsBeyondTheDescriptorLimitAreRejected(t *testing.T) {
	if err := CheckDescriptorLimit(10); err != nil {
		t.Errorf("10 connections were refused: %v", err)
	}
	if err := CheckDescriptorLimit(math.MaxInt32); err == nil || !strings.Contains(err.Error(), "RLIMIT_NOFILE") {
		t.Errorf("error %v, expected one that names RLIMIT_NOFILE", err)
	}
}
