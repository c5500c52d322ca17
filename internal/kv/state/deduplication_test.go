package state

import (
	"testing"

	"pgregory.net/rapid"

	"steadykv.example/steadykv/internal/base/wire"
)

// Batches arrive late, repeatedly and in any order, also after their
// incarnation was forgotten.
func TestBatchIsAppliedAtMostOnce(t *testing.T) {
	const incarnationCount = 4
	rapid.Check(t, func(t *rapid.T) {
		maxSessions := rapid.IntRange(1, incarnationCount).Draw(t, "maxSessions")
		var table sessionTable
		var proposed []BatchHeader
		var latest [incarnationCount + 1]BatchHeader
		var index uint64
		isApplied := map[BatchHeader]bool{}
		deliver := func(t *rapid.T, header BatchHeader, mustApply bool) {
			index++
			isAdmitted := table.admit(header, index, maxSessions)
			if isAdmitted && isApplied[header] || !isAdmitted && mustApply {
				t.Fatalf("batch %+v: admitted=%t, applied before=%t", header, isAdmitted, isApplied[header])
			}
			isApplied[header] = isApplied[header] || isAdmitted
		}
		t.Repeat(map[string]func(*rapid.T){
			"propose": func(t *rapid.T) {
				incarnation := rapid.Uint64Range(1, incarnationCount).Draw(t, "incarnation")
				header := &latest[incarnation]
				header.Incarnation, header.AppliedIndex = incarnation, index
				header.Sequence++
				header.Floor = rapid.Uint64Range(header.Floor, header.Sequence).Draw(t, "floor")
				proposed = append(proposed, *header)
				if rapid.Bool().Draw(t, "isDeliveredAtOnce") {
					deliver(t, *header, true)
				}
			},
			"deliver": func(t *rapid.T) {
				if len(proposed) > 0 {
					header := rapid.SampledFrom(proposed).Draw(t, "batch")
					deliver(t, header, maxSessions == incarnationCount && !isApplied[header] && header.Sequence >= latest[header.Incarnation].Floor)
				}
			},
			"restore from checkpoint": func(t *rapid.T) {
				clone := table.clone()
				reader := wire.NewReader(clone.appendTo(nil))
				table = readSessionTable(reader)
				if reader.Finish() != nil || len(table.sessions) > maxSessions {
					t.Fatalf("decoded %d sessions with error %v, expected at most %d", len(table.sessions), reader.Err(), maxSessions)
				}
			},
		})
	})
}

func TestMissingBatchDoesNotGrowASessionWithoutBound(t *testing.T) {
	var table sessionTable
	for sequence := uint64(2); sequence < 2*maxSessionSequences; sequence++ {
		if !table.admit(BatchHeader{Incarnation: 1, Sequence: sequence, Floor: 1}, sequence, 1) {
			t.Fatalf("batch %d was dropped", sequence)
		}
	}
	if count := len(table.sessions[0].applied); count > maxSessionSequences {
		t.Fatalf("the session holds %d sequences, expected at most %d", count, maxSessionSequences)
	}
}
