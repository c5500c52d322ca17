// Package hugeheap moves a large Go heap into huge pages.
//
// The kernel frees the memory of a killed process before it closes the sockets, and clients wait for that.
// One GB takes 170 ms in small pages and 7 ms in huge ones. With MADV_HUGEPAGE any page fault could wait
// for the kernel to compact memory, so one goroutine collapses the regions that are in use instead.
// See journal/watch-resumption.md.
package hugeheap

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	regionBytes = 2 << 20
	// minRegionCount leaves a heap alone that the kernel frees within about 20 ms.
	minRegionCount = 64
	// minResidentShare bounds the memory that a collapse adds.
	minResidentShare = 15.0 / 16
	passInterval     = time.Second
	// failureDelay follows a collapse that failed, which may have compacted memory in vain.
	failureDelay = 10 * time.Second
	// A collapse blocks the accesses to its region, so a pause of pauseFactor times its duration follows.
	pauseFactor = 4
)

// isPostponed is set by Postpone, and cleared by the pass that it ends.
var isPostponed atomic.Bool

// Postpone ends the current or the next pass, which can take a fifth of a processor. An overloaded member calls it repeatedly.
func Postpone() {
	if !isPostponed.Load() {
		isPostponed.Store(true)
	}
}

// region is an aligned part of the heap of regionBytes.
type region struct {
	address       uintptr
	residentShare float64
}

// collapser has the state between passes over the heap.
type collapser struct {
	collapseRegion func(address uintptr) error
	// isHuge has the addresses of the collapsed regions.
	isHuge map[uintptr]bool
}

// Run collapses the heap until ctx ends. It returns at once unless the kernel gives huge pages only on request.
func Run(ctx context.Context) {
	if !needsRequests() {
		return
	}
	c := collapser{collapseRegion: collapseRegion, isHuge: map[uintptr]bool{}}
	for delay := passInterval; wait.Sleep(ctx, delay) == nil; {
		regions, err := listDenseRegions()
		if err == nil {
			err = c.collapseRegions(ctx, regions)
		}
		switch {
		case errors.Is(err, errors.ErrUnsupported):
			return
		case err != nil:
			delay = failureDelay
		default:
			delay = passInterval
		}
	}
}

// collapseRegions takes all regions with minResidentShare, and collapses those that are not huge. It stops at the first error.
func (c *collapser) collapseRegions(ctx context.Context, regions []region) error {
	// The runtime splits a huge page when it releases a part of it.
	wasHuge := c.isHuge
	c.isHuge = make(map[uintptr]bool, len(wasHuge))
	for _, r := range regions {
		c.isHuge[r.address] = wasHuge[r.address] && r.residentShare == 1
	}
	if len(regions) < minRegionCount {
		return nil
	}
	for _, r := range regions {
		if c.isHuge[r.address] {
			continue
		}
		if isPostponed.Swap(false) {
			return nil
		}
		startTime := time.Now()
		if err := c.collapseRegion(r.address); err != nil {
			return err
		}
		c.isHuge[r.address] = true
		if err := wait.Sleep(ctx, pauseFactor*time.Since(startTime)); err != nil {
			return err
		}
	}
	return nil
}
