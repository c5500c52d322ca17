package member

import (
	"fmt"
	"math"
	"time"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
)

const (
	// memoryQuotaShare is the share of the memory limit that the index and the current values
	// may need. It exceeds admission.Limits.StoreBytes, beyond which values are read on demand.
	memoryQuotaShare = 0.75
	// diskQuotaShare is the share of the disk's capacity that retained data may need. Segments
	// that are 80% live then leave the reserve and as much again.
	diskQuotaShare = 0.6
	// nearQuotaShare is the share of a quota from which history is compacted unasked.
	nearQuotaShare = 0.8
	// Above reclaimingShare of the disk's capacity, the files may grow by 1/unsettledDivisor of it before puts wait for maintenance.
	reclaimingShare  = 0.8
	unsettledDivisor = 64
	// minQuotaRetention is the history that a compaction near the quota leaves.
	minQuotaRetention = 5 * time.Minute
	// minBoundaryShare is the share of a quota for which the events at the compact revision are compacted sooner.
	minBoundaryShare = 0.05
	// unlimitedBytes leaves room for the percentages that clients compute.
	unlimitedBytes = math.MaxInt64 / 128
)

var unlimitedUsage = mvcc.Usage{RetainedBytes: unlimitedBytes, IndexBytes: unlimitedBytes, MemoryBytes: unlimitedBytes, DiskBytes: unlimitedBytes}

// quotaLevel says how near a member is to its quotas. It is sent to peers.
type quotaLevel uint8

const (
	levelNormal quotaLevel = iota
	// levelNear compacts old history.
	levelNear
	// levelReclaiming delays puts until maintenance has freed what it can.
	levelReclaiming
	// levelFull raises NOSPACE.
	levelFull
)

// computeQuotas returns the limit of each resource. quotaBytes is Config.QuotaBytes.
func computeQuotas(quotaBytes int64, memory admission.Limits, capacityBytes int64) mvcc.Usage {
	limit := unlimitedUsage
	if quotaBytes > 0 {
		limit.RetainedBytes = quotaBytes
	}
	if quotaBytes >= 0 {
		limit.IndexBytes, limit.MemoryBytes = memory.StoreBytes, int64(memoryQuotaShare*float64(memory.TotalBytes))
		limit.DiskBytes = computeDiskQuota(capacityBytes)
	}
	return limit
}

func computeDiskQuota(capacityBytes int64) int64 {
	return int64(diskQuotaShare * float64(capacityBytes))
}

// quotaSample is one member's usage and quotas at one moment.
type quotaSample struct {
	limit      mvcc.Usage
	stats      mvcc.Stats
	leaseCount int64
	// space is zero if the disk has no quota.
	space                     storage.Space
	revision, compactRevision int64
	revisionGaps              mvcc.RevisionGaps
	// appliedIndex is not later than any other field.
	appliedIndex uint64
	// hasAwaitedTrim is the result of awaitedTrim.hasFinished.
	hasAwaitedTrim bool
}

// resourceCount is the number of quotas besides that of the files.
const resourceCount = 4

// resourceUsage is the state of one quota.
type resourceUsage struct {
	name                  string
	usedBytes, limitBytes int64
}

func (r resourceUsage) getShare() float64 {
	return float64(r.usedBytes) / float64(max(r.limitBytes, 1))
}

func (s *quotaSample) listResources(usage mvcc.Usage) [resourceCount]resourceUsage {
	leaseBytes := s.leaseCount * state.LeaseMemoryBytes
	return [...]resourceUsage{
		{"--quota-backend-bytes", usage.RetainedBytes, s.limit.RetainedBytes},
		{"memory for keys, versions and leases", usage.IndexBytes + leaseBytes, s.limit.IndexBytes},
		{"memory for all current data", usage.MemoryBytes + leaseBytes, s.limit.MemoryBytes},
		{"disk space for retained data", usage.DiskBytes, s.limit.DiskBytes},
	}
}

func (s *quotaSample) getFileUsage() resourceUsage {
	return resourceUsage{"disk space for all files", s.space.UsedBytes, s.space.GetUsableBytes()}
}

// getShare returns the highest share of a quota that usage takes.
func (s *quotaSample) getShare(usage mvcc.Usage) (share float64) {
	for _, resource := range s.listResources(usage) {
		share = max(share, resource.getShare())
	}
	return share
}

func (s *quotaSample) getUsedShare() float64 {
	return max(s.getShare(s.stats.GetQuotaUsage()), s.getFileUsage().getShare())
}

func (s *quotaSample) isTrimmed() bool { return s.stats.TrimmedRevision >= s.compactRevision }

// getLevel counts the files as full only above toleratedFileBytes.
func (s *quotaSample) getLevel(toleratedFileBytes int64) quotaLevel {
	usage, fileShare := s.stats.GetQuotaUsage(), s.getFileUsage().getShare()
	isTrimmed := s.isTrimmed() || s.hasAwaitedTrim
	if !isTrimmed {
		// The trim may free all of the history.
		usage = s.stats.GetCurrentUsage()
	}
	switch {
	case s.getShare(usage) > 1, isTrimmed && s.space.SettledBytes > max(s.space.GetUsableBytes(), toleratedFileBytes):
		return levelFull
	case float64(s.space.UsedBytes) > reclaimingShare*float64(s.space.CapacityBytes) &&
		s.space.UsedBytes-s.space.SettledBytes > s.space.CapacityBytes/unsettledDivisor:
		return levelReclaiming
	case max(s.getShare(s.stats.GetTotalUsage()), fileShare) > nearQuotaShare:
		return levelNear
	}
	return levelNormal
}

// chooseCompaction returns the revision at which a cluster near its quota compacts, which
// may be compacted already. expiredRevision is that of minQuotaRetention ago.
func (s *quotaSample) chooseCompaction(expiredRevision int64) (revision int64) {
	if !s.isTrimmed() {
		return 0
	}
	share := s.getShare(s.stats.GetQuotaUsage())
	if share > nearQuotaShare {
		oldestQuarterEnd := s.revisionGaps.AddRevisions(s.compactRevision, s.revisionGaps.CountRevisions(s.compactRevision, s.revision)/4)
		revision = min(oldestQuarterEnd, expiredRevision)
	}
	// A compaction at the revision of a large delete frees the quota, but only the next one frees the memory and the disk.
	if s.getShare(s.stats.GetTotalUsage())-share > minBoundaryShare {
		revision = max(revision, min(s.compactRevision+1, s.revision))
	}
	return revision
}

// getReportedBytes returns etcd's single quota: the configured one, or else the
// retained bytes at which new values would reach the first of the others.
func (s *quotaSample) getReportedBytes() int64 {
	if s.limit.RetainedBytes != unlimitedBytes || s.limit == unlimitedUsage {
		return s.limit.RetainedBytes
	}
	usage, remainingBytes := s.stats.GetQuotaUsage(), int64(unlimitedBytes)
	for _, resource := range s.listResources(usage) {
		remainingBytes = min(remainingBytes, resource.limitBytes-resource.usedBytes)
	}
	return max(usage.RetainedBytes+remainingBytes, 1)
}

// describeExcess returns an element of Status.Errors for each exceeded quota.
func (s *quotaSample) describeExcess() (descriptions []string) {
	resources := s.listResources(s.stats.GetQuotaUsage())
	for _, resource := range append(resources[:], s.getFileUsage()) {
		if resource.getShare() > 1 {
			descriptions = append(descriptions, fmt.Sprintf("this member uses %d bytes of its quota of %d (%s); delete keys and compact, or provide more",
				resource.usedBytes, resource.limitBytes, resource.name))
		}
	}
	return descriptions
}
