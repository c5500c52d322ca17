package health

import (
	"math"
	"reflect"
	"testing"
)

func encodeProbe(p *probe) []byte {
	return appendProbeTrailer(appendProbeEcho(appendProbeBody(nil, p), p.echoIncarnation, p.echoTime), &p.row.report)
}

// buildLargestProbe returns a probe in which every field has its longest encoding.
func buildLargestProbe() *probe {
	const large, long = math.MaxUint64, maxEncodedDuration
	p := &probe{
		incarnation: large, sequence: large, sentAt: math.MaxInt64, echoIncarnation: large, echoTime: math.MinInt64,
		handoff: HandoffRecord{large, 255, 255, long},
		row: row{
			report: Report{large, large, large, large, math.MaxInt64, 1, 255, true, true, true, true, true, CatchUp{255, large, large, large}, true, ClientReport{true, math.MaxInt32, math.MaxInt32, 1, long}, HistoryGap{math.MaxInt64, math.MaxInt64}, true, true, true, large, long},
			disk:   Disk{long, long, long}, slowShare: 1, healthStatus: HealthStatus{codeCount - 1, long, 1.5, 0.5, 1<<codeCount - 1},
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
	expected.row.report.HistoryGap, expected.row.report.AcceptsDeadlines, expected.row.report.ClaimsMaintenance = HistoryGap{}, false, false
	lengthWithoutSteal := len(data) - len(appendDuration(nil, maxEncodedDuration))
	lengthWithoutGap, lengthWithoutFeatures := len(encodeProbe(expected)), lengthWithoutSteal-3-8
	expected.row.report.Clients = ClientReport{}
	for length := range data {
		if err := decodeProbe(data[:length], &actual); (err == nil) != (length == len(encodeProbe(expected)) || length == lengthWithoutGap || length >= lengthWithoutFeatures && length <= lengthWithoutSteal-8 || length == lengthWithoutSteal) {
			t.Fatalf("err=%v for a probe truncated to %d bytes", err, length)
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
		monitor.Tick(DefaultProbeInterval, Report{Term: 1, IsDiskFull: true}, Slowness{}, func(_ uint64, data []byte) {
			if err := decodeProbe(data, &second); err != nil {
				t.Errorf("the received probe made the next one invalid: %v", err)
			}
		})
		monitor.MeasureDelays(DefaultProbeInterval)
		monitor.RankSuccessors(DefaultProbeInterval, nil)
		for _, member := range monitor.ListMembers(DefaultProbeInterval) {
			if member.HealthStatus.String() == "" {
				t.Errorf("verdict %#v has no text", member.HealthStatus)
			}
		}
	})
}
