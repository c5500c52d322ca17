package health

import (
	"math"
	"reflect"
	"testing"
	"time"
)

func encodeProbe(p *probe) []byte {
	return appendProbeEcho(appendProbeBody(nil, p), p.echoIncarnation, p.echoTime)
}

// buildLargestProbe returns a probe in which every field has its longest encoding.
func buildLargestProbe() *probe {
	const large, long = math.MaxUint64, maxEncodedDuration
	p := &probe{
		incarnation: large, sequence: large, sentAt: math.MaxInt64, echoIncarnation: large, echoTime: math.MinInt64,
		handoff: handoffRecord{large, 255, 255, long},
		row: row{
			report: Report{large, large, large, large, math.MaxInt64, 1, 255, true, true, true, true, true, CatchUp{255, large, large, large}, true},
			disk:   Disk{long, long, long}, cpuWait: 1, verdict: Verdict{codeCount - 1, long, 1.5, 0.5, 1<<codeCount - 1},
		},
	}
	loss := [windowCount]lossCount{{shortWindowProbes, shortWindowProbes}, {longWindowProbes, longWindowProbes}}
	for range maxProbeLinks {
		p.row.links = append(p.row.links, link{large, true, loss, long, long})
	}
	return p
}

func TestLargestProbeFitsAndDecodes(t *testing.T) {
	expected := buildLargestProbe()
	data := encodeProbe(expected)
	var actual probe
	if err := decodeProbe(data, &actual); err != nil || !reflect.DeepEqual(&actual, expected) || len(data) > MaxProbeBytes {
		t.Errorf("length=%d err=%v decoded=%+v", len(data), err, actual)
	}
	for length := range data {
		if decodeProbe(data[:length], &actual) == nil {
			t.Fatalf("accepted a probe truncated to %d bytes", length)
		}
	}
}

func TestLateProbeIsNotLoss(t *testing.T) {
	var w sequenceWindow
	for _, sequence := range []uint64{100, 101, 104, 102, 102, 99, 200} {
		w.add(sequence)
	}
	if actual, expected := w.countLoss(), [windowCount]lossCount{{39, 40}, {96, 101}}; actual != expected {
		t.Errorf("loss=%v, expected %v", actual, expected)
	}
}

func TestListMembersShowsWholeMatrix(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.setFault(2, fault{sendDelay: 30 * time.Millisecond})
	c.run(time.Second)
	members := c.members[2].monitor.ListMembers(c.now)
	if len(members) != 4 || members[0].ID != 3 || !members[3].IsLearner || members[1].Report.LeaderID != 1 {
		t.Fatalf("members=%+v", members)
	}
	if l := members[1].Links[0]; l.PeerID != 2 || l.RoundTrip != 32*time.Millisecond {
		t.Errorf("link from member 1=%+v, expected a round trip of 32 ms to member 2", l)
	}
	var code Code
	if text, _ := CodeDiskHung.MarshalText(); code.UnmarshalText(text) != nil || code != CodeDiskHung || code.UnmarshalText([]byte("x")) == nil {
		t.Errorf("code=%v after decoding %q", code, text)
	}
}

// newProbeRound returns a function that runs one probe interval of five members.
func newProbeRound(t testing.TB) func() {
	c := newCluster(t, 1, 5, 0)
	return func() {
		c.now += DefaultProbeInterval
		for _, m := range c.members {
			m.monitor.ObserveSynced(c.now, m.writeID)
			m.monitor.Tick(c.now, Report{Term: 1}, func(to uint64, probe []byte) {
				if err := c.members[to-1].monitor.HandleProbe(c.now, m.id, probe); err != nil {
					t.Fatal(err)
				}
			})
		}
		c.members[0].monitor.DecideHandoff(c.now, true)
	}
}

func TestProbeRoundDoesNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(100, newProbeRound(t)); count != 0 {
		t.Errorf("%v allocations per round, expected 0", count)
	}
}

func BenchmarkProbeRoundOfFiveMembers(b *testing.B) {
	runRound := newProbeRound(b)
	for b.Loop() {
		runRound()
	}
}

func FuzzHandleProbe(f *testing.F) {
	f.Add(encodeProbe(buildLargestProbe()))
	f.Add(encodeProbe(&probe{sequence: 1, row: row{links: []link{{peerID: 1}, {peerID: 3}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		monitor := New(Config{ID: 1}, 0)
		monitor.SetMembers(0, []Member{{ID: 1}, {ID: 2}, {ID: 3}})
		if monitor.HandleProbe(0, 2, data) != nil || monitor.HandleProbe(0, 3, data) != nil {
			return
		}
		var first, second probe
		if decodeProbe(data, &first) != nil || decodeProbe(encodeProbe(&first), &second) != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("probe %+v encodes as %+v", first, second)
		}
		monitor.Tick(DefaultProbeInterval, Report{Term: 1, IsDiskFull: true}, func(_ uint64, data []byte) {
			if err := decodeProbe(data, &second); err != nil {
				t.Errorf("the received probe made the next one invalid: %v", err)
			}
		})
		monitor.DecideHandoff(DefaultProbeInterval, true)
		for _, member := range monitor.ListMembers(DefaultProbeInterval) {
			if member.Verdict.String() == "" {
				t.Errorf("verdict %#v has no text", member.Verdict)
			}
		}
	})
}
