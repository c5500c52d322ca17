package member

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestApplierWaitsOnlyForAnOldDispatchBacklog(t *testing.T) {
	for name, test := range map[string]struct{ idleTime, dispatchTime, expectedWait time.Duration }{
		"recent backlog":   {maxDispatchBacklog, time.Hour, 0},
		"idle member":      {time.Minute, time.Millisecond, 0},
		"slow dispatcher":  {300 * time.Millisecond, 330 * time.Millisecond, 30 * time.Millisecond},
		"stuck dispatcher": {300 * time.Millisecond, time.Hour, maxDispatchWait},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				appliedAt := time.Now()
				getTime := func() time.Duration { return time.Since(appliedAt) }
				backlog := dispatchBacklog{getTime: getTime, getDispatchedRevision: func() int64 {
					if getTime() < test.dispatchTime {
						return 4
					}
					return 5
				}}
				backlog.addSample(5)
				time.Sleep(test.idleTime)
				backlog.addSample(6)
				if actual := backlog.waitForDispatcher(t.Context()); actual != test.expectedWait {
					t.Errorf("the applier waited %v, expected %v", actual, test.expectedWait)
				}
			})
		})
	}
}
