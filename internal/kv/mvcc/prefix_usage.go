package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/keyrange"
)

// cancelCheckVersions is the number of versions between two checks of a scan's context.
const cancelCheckVersions = 4096

// UsageQuery groups the keys with Prefix by their next Depth components, as in fairness.GetPrefix.
type UsageQuery struct {
	Prefix keyrange.Prefix
	Depth  int
	// MaxPrefixCount is the positive number of the largest groups to return.
	MaxPrefixCount int
	// SinceRevision starts the period of the growth. It must not be compacted.
	SinceRevision int64
}

// PrefixUsage is the size of a group of keys, in the units of Stats.RetainedBytes.
type PrefixUsage struct {
	Prefix       keyrange.Prefix `json:"prefix"`
	KeyCount     int64           `json:"keys"`
	CurrentBytes int64           `json:"current_bytes"`
	// HistoryBytes is the earlier versions and the tombstones that a compaction frees.
	HistoryBytes int64 `json:"history_bytes"`
	// GrowthBytes is the change of CurrentBytes after UsageQuery.SinceRevision, and WrittenBytes the size of all versions after it.
	GrowthBytes  int64 `json:"growth_bytes"`
	WrittenBytes int64 `json:"written_bytes"`
}

// GetRetainedBytes returns what counts against the quota.
func (u *PrefixUsage) GetRetainedBytes() int64 { return u.CurrentBytes + u.HistoryBytes }

func (u *PrefixUsage) add(other *PrefixUsage) {
	u.KeyCount += other.KeyCount
	u.CurrentBytes += other.CurrentBytes
	u.HistoryBytes += other.HistoryBytes
	u.GrowthBytes += other.GrowthBytes
	u.WrittenBytes += other.WrittenBytes
}

// UsageReport is the response to a UsageQuery at Revision.
type UsageReport struct {
	Revision int64 `json:"revision"`
	// Prefixes has the largest groups first. Total and PrefixCount cover all groups.
	Prefixes    []PrefixUsage `json:"prefixes"`
	Total       PrefixUsage   `json:"total"`
	PrefixCount int64         `json:"prefix_count"`
}

// usageGroups sums keys in order. A group can only be interrupted by groups of longer prefixes, so the open ones are a stack.
type usageGroups struct {
	report   UsageReport
	maxCount int
	// minBytes is the size that a group must exceed to enter the report.
	minBytes int64
	open     []openGroup
	// prefix is that of the last open group. The others have shorter parts of it.
	prefix []byte
}

type openGroup struct {
	prefixLength int
	usage        PrefixUsage
}

// findGroup returns the usage of the group of key, which is valid until the next call.
func (g *usageGroups) findGroup(key []byte, query *UsageQuery) *PrefixUsage {
	for len(g.open) > 0 && !bytes.HasPrefix(key, g.prefix) {
		g.closeLast()
	}
	prefixLength := len(query.Prefix) + len(fairness.GetPrefix(key[len(query.Prefix):], query.Depth))
	if len(g.open) == 0 || prefixLength > len(g.prefix) {
		g.open, g.prefix = append(g.open, openGroup{prefixLength: prefixLength}), append(g.prefix[:0], key[:prefixLength]...)
	}
	return &g.open[len(g.open)-1].usage
}

func (g *usageGroups) closeLast() {
	closed := pop(&g.open).usage
	if closed.GetRetainedBytes() > 0 {
		g.report.Total.add(&closed)
		g.report.PrefixCount++
	}
	if closed.GetRetainedBytes() > g.minBytes {
		closed.Prefix = keyrange.Prefix(g.prefix)
		g.report.Prefixes = append(g.report.Prefixes, closed)
	}
	if len(g.report.Prefixes) >= 2*g.maxCount {
		g.report.Prefixes = KeepLargestPrefixes(g.report.Prefixes, g.maxCount)
		g.minBytes = g.report.Prefixes[g.maxCount-1].GetRetainedBytes()
	}
	if len(g.open) > 0 {
		g.prefix = g.prefix[:g.open[len(g.open)-1].prefixLength]
	}
}

// KeepLargestPrefixes sorts prefixes by descending size, and returns at most the first maxCount.
func KeepLargestPrefixes(prefixes []PrefixUsage, maxCount int) []PrefixUsage {
	slices.SortFunc(prefixes, func(left, right PrefixUsage) int {
		return cmp.Or(cmp.Compare(right.GetRetainedBytes(), left.GetRetainedBytes()), cmp.Compare(left.Prefix, right.Prefix))
	})
	return prefixes[:min(len(prefixes), maxCount)]
}

// MeasurePrefixes scans the index, without reading a value. It yields to writes, and its memory does not depend on the number of keys.
func (s *Store) MeasurePrefixes(ctx context.Context, query UsageQuery) (UsageReport, error) {
	x, err := s.beginSession(modeRead)
	defer x.end()
	if err != nil {
		return UsageReport{}, err
	}
	groups := usageGroups{report: UsageReport{Revision: x.baseRevision, Prefixes: []PrefixUsage{}, Total: PrefixUsage{Prefix: query.Prefix}}, maxCount: query.MaxPrefixCount}
	var usage *PrefixUsage
	// newerRevision is that of the version of keyID that the scan visited last.
	var keyID uint32
	var newerRevision, versionCount int64
	_, err = x.scanVersions(&scanCursor{key: []byte(query.Prefix)}, x.baseRevision, x.baseCompactRevision, func(key []byte, version *versionRecord) bool {
		isLatest := version.keyID != keyID
		if isLatest && !query.Prefix.Matches(key) {
			return false
		} else if isLatest {
			usage = groups.findGroup(key, &query)
			keyID, newerRevision = version.keyID, latestRevision
		}
		byteCount := int64(len(key)) + int64(version.length) + versionOverheadBytes
		if isLatest && !version.isTombstone() {
			usage.KeyCount++
			usage.CurrentBytes += byteCount
			usage.GrowthBytes += byteCount
		} else {
			usage.HistoryBytes += byteCount
		}
		if version.modRevision > query.SinceRevision {
			usage.WrittenBytes += byteCount
		} else if newerRevision > query.SinceRevision && !version.isTombstone() {
			usage.GrowthBytes -= byteCount
		}
		newerRevision, versionCount = version.modRevision, versionCount+1
		return versionCount%cancelCheckVersions != 0 || ctx.Err() == nil
	})
	for len(groups.open) > 0 {
		groups.closeLast()
	}
	groups.report.Prefixes = KeepLargestPrefixes(groups.report.Prefixes, query.MaxPrefixCount)
	return groups.report, cmp.Or(err, ctx.Err())
}
