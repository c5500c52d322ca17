package processors

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// After each pause, a RunningClock takes resumeSampleCount samples at resumeSampleInterval.
	resumeSampleCount    = 500
	resumeSampleInterval = 100 * time.Microsecond
	// maxSampleGap is the longest interval between two of those samples that counts as running time.
	maxSampleGap = 500 * time.Microsecond
	// throttleCheckInterval is the period of the search for a throttled cgroup, to which the process may also be moved.
	throttleCheckInterval = 250 * time.Millisecond
	// minThrottleReadInterval bounds the rate of reads of that cgroup's counter.
	minThrottleReadInterval = 5 * time.Millisecond
	// That counter is a sum over CPUs, and can grow faster than real time. So between two reads, the lesser
	// of minRunningPercent and minCPUQuota always counts. Linux permits no quota below the latter.
	minRunningPercent = 10
	minCPUQuota       = time.Millisecond
)

// RunningClock measures time without the pauses by SIGSTOP or the cgroup freezer. A process cannot observe the start
// of a pause, so the clock samples frequently after one, in case more follow.
// It also omits the time in which a CPU quota throttles the process, but not other waits for a processor. It is safe for concurrent use.
type RunningClock struct {
	// FirstPauseDuration is deducted for a pause that began while the clock did not sample.
	FirstPauseDuration time.Duration

	mutex      sync.Mutex
	isSampling bool
	sampleTime time.Time
	// runningTime is negative while a deduction is outstanding.
	runningTime time.Duration
	// throttleCounter is nil until the cgroup has been throttled. It had throttledTime at throttleReadTime.
	throttleCounter  *throttleCounter
	throttledTime    time.Duration
	throttleReadTime time.Time
}

// TakeRunningTime returns the running time since its previous call.
func (c *RunningClock) TakeRunningTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.addSample(now)
	c.deductThrottledTime(now)
	taken := max(c.runningTime, 0)
	c.runningTime -= taken
	return taken
}

// deductThrottledTime requires mutex. While the clock samples, it has already omitted the gaps that throttling causes.
func (c *RunningClock) deductThrottledTime(now time.Time) {
	interval := now.Sub(c.throttleReadTime)
	if c.throttleCounter == nil || interval < minThrottleReadInterval {
		return
	}
	throttledTime := max(c.throttleCounter.readThrottledTime(), c.throttledTime)
	if !c.isSampling {
		deduction := throttledTime - c.throttledTime
		if deduction > interval {
			// Several CPUs were throttled. Together they also ran for the quota, so deduct the throttled fraction of both.
			quota := c.throttleCounter.quotaCPUs * float64(interval)
			deduction = time.Duration(float64(interval) * float64(deduction) / (float64(deduction) + quota))
		}
		c.runningTime -= min(deduction, interval-min(interval/100*minRunningPercent, minCPUQuota))
	}
	c.throttledTime, c.throttleReadTime = throttledTime, now
}

// setThrottleCounter takes nil for none, and closes the counter that it does not keep.
func (c *RunningClock) setThrottleCounter(counter *throttleCounter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.throttleCounter != nil {
		if counter != nil && counter.file.Name() == c.throttleCounter.file.Name() {
			c.throttleCounter.quotaCPUs = counter.quotaCPUs
			_ = counter.file.Close()
			return
		}
		_ = c.throttleCounter.file.Close()
	}
	if c.throttleCounter = counter; counter != nil {
		c.throttledTime, c.throttleReadTime = counter.readThrottledTime(), time.Now()
		// The throttling may have begun just after the previous search.
		c.runningTime -= min(c.throttledTime, throttleCheckInterval)
	}
}

// addSample requires mutex.
func (c *RunningClock) addSample(now time.Time) {
	if gap := now.Sub(c.sampleTime); !c.sampleTime.IsZero() && (!c.isSampling || gap <= maxSampleGap) {
		c.runningTime += gap
	}
	c.sampleTime = now
}

// setSampling also takes a sample.
func (c *RunningClock) setSampling(isSampling bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isSampling && !c.isSampling {
		c.isSampling, c.runningTime = true, min(c.runningTime, 0)-c.FirstPauseDuration
	}
	c.addSample(time.Now())
	c.isSampling = isSampling
}

// Run detects pauses until ctx ends. It returns an error only if it cannot start.
func (c *RunningClock) Run(ctx context.Context) error {
	resumed := make(chan os.Signal, 1)
	signal.Notify(resumed, unix.SIGCONT)
	defer signal.Stop(resumed)
	stopNotifications, err := notifyThaws(resumed)
	if err != nil {
		return fmt.Errorf("detect the cgroup freezer: %w", err)
	}
	defer stopNotifications()
	throttleChecks := time.NewTicker(throttleCheckInterval)
	defer throttleChecks.Stop()
	defer c.setThrottleCounter(nil)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-throttleChecks.C:
			c.setThrottleCounter(openThrottleCounter(listCPUCgroupDirectories()))
			continue
		case <-resumed:
		}
		for count := 0; count < resumeSampleCount && len(resumed) == 0 && ctx.Err() == nil; count++ {
			c.setSampling(true)
			// The runtime rounds a shorter time.Sleep up to 1 ms. An interrupted call only samples earlier.
			timeout := unix.NsecToTimeval(int64(resumeSampleInterval))
			_, _ = unix.Select(0, nil, nil, nil, &timeout)
		}
		c.setSampling(len(resumed) > 0)
	}
}
