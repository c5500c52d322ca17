package health

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/testgolden"
)

func TestReleasedFormats(t *testing.T) {
	const unit = time.Millisecond
	testgolden.Compare(t, "0.2.0/probe", encodeProbe(&probe{
		incarnation: 1, sequence: 2, sentAt: 3 * unit, echoIncarnation: 4, echoTime: 5 * unit, handoff: HandoffRecord{6, 7, 8, 9 * unit},
		row: row{
			report: Report{
				Term: 10, LeaderID: 11, AppliedIndex: 12, DurableIndex: 13, Revision: 14, BufferFill: 0.5, Mode: 2,
				IsServing: true, HasCompleteHistory: true, IsDiskFull: true, CatchUp: CatchUp{1, 15, 16, 17},
			},
			disk: Disk{18 * unit, 19 * unit, 20 * unit}, slowShare: 0.25, healthStatus: HealthStatus{CodeSendBacklog, 21 * unit, 1.5, 0.5, 1 << CodeSendBacklog},
			links: []link{{22, true, [windowCount]lossCount{{1, 2}, {3, 4}}, 23 * unit, 24 * unit}},
		},
	}))
}
