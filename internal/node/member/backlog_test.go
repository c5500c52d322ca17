package member

import (
	"testing"
	"time"
)

func TestDescribeBacklog(t *testing.T) {
	previous := backlogSample{time: time.Second, revision: 1000, peerRevision: 5000}
	for expected, current := range map[string]backlogSample{
		"following the log at 45.0 MB/s, 5000 revisions behind; cannot catch up: the link or this member is slower than the write rate of 60.0 MB/s": {3 * time.Second, 4000, 9000, 90e6},
		"following the log at 0.0 MB/s, 8000 revisions behind; cannot catch up: no entry arrives or can be stored":                                   {3 * time.Second, 1000, 9000, 0},
		"following the log at 45.0 MB/s, 2000 revisions behind":                                                                                      {3 * time.Second, 4000, 6000, 90e6},
	} {
		if actual := describeBacklog(previous, current); actual != expected {
			t.Errorf("description=%q, expected %q", actual, expected)
		}
	}
}
