package member

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/node/replica"
)

func FuzzParsePeerDeadline(f *testing.F) {
	f.Add(formatPeerDeadline(replica.PeerDeadline{Incarnation: 1<<63 + 1, Time: time.Hour}))
	f.Fuzz(func(t *testing.T, text string) {
		deadline, err := parsePeerDeadline(text)
		if err != nil {
			return
		}
		again, err := parsePeerDeadline(formatPeerDeadline(deadline))
		if err != nil || again != deadline {
			t.Errorf("text=%q: deadline=%+v is parsed again as %+v with error %v", text, deadline, again, err)
		}
	})
}
