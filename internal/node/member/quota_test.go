package member

import (
	"testing"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/storage"
)

func TestReferenceLoadFitsTheDocumentedMachines(t *testing.T) {
	const keyCount, versionCount, valueBytes = 2_000_000, 11_000_000, 4000
	stats := mvcc.Stats{
		Keys: keyCount, RetainedBytes: versionCount * (valueBytes + 100), CurrentValueBytes: keyCount * valueBytes * 17 / 16,
		IndexBytes: keyCount*(mvcc.PutOverheadBytes+64) + (versionCount-keyCount)*96,
	}
	space := storage.Space{CapacityBytes: 3 * stats.RetainedBytes, UsedBytes: 2 * stats.RetainedBytes}
	for gibibytes, expected := range map[int64]quotaLevel{8: levelFull, 16: levelNormal, 24: levelNormal} {
		memory := admission.DivideMemory(gibibytes << 30)
		sample := quotaSample{limit: computeQuotas(0, memory, space.CapacityBytes), stats: stats, leaseCount: 40_000, space: space}
		if level := sample.getLevel(0); level != expected {
			t.Errorf("level = %d with %d GiB, expected %d; share = %.2f", level, gibibytes, expected, sample.getUsedShare())
		}
		if isResident := stats.GetTotalUsage().MemoryBytes <= memory.StoreBytes; isResident != (gibibytes == 24) {
			t.Errorf("with %d GiB, isResident = %v", gibibytes, isResident)
		}
	}
}

func TestQuotaLevels(t *testing.T) {
	for name, test := range map[string]struct {
		stats                                   mvcc.Stats
		usedBytes, settledBytes, toleratedBytes int64
		quotaBytes                              int64
		expected                                quotaLevel
	}{
		"history over the quota":       {stats: mvcc.Stats{RetainedBytes: 700}, expected: levelFull},
		"history that awaits its trim": {stats: mvcc.Stats{RetainedBytes: 700, TrimmedRevision: -1}, expected: levelNear},
		"live keys during a trim":      {stats: mvcc.Stats{RetainedBytes: 700, CurrentBytes: 700, TrimmedRevision: -1}, expected: levelFull},
		"deleted at the compaction":    {stats: mvcc.Stats{RetainedBytes: 700, BoundaryBytes: 700}, expected: levelNear},
		"configured quota":             {stats: mvcc.Stats{RetainedBytes: 101}, quotaBytes: 100, expected: levelFull},
		"quota above the disk's":       {stats: mvcc.Stats{RetainedBytes: 700}, quotaBytes: 5000, expected: levelFull},
		"no quota":                     {stats: mvcc.Stats{RetainedBytes: 700}, quotaBytes: -1, expected: levelNormal},
		"new garbage":                  {usedBytes: 900, settledBytes: 500, expected: levelReclaiming},
		"files that cannot be freed":   {usedBytes: 900, settledBytes: 900, expected: levelFull},
		"the same after a disarm":      {usedBytes: 900, settledBytes: 900, toleratedBytes: 930, expected: levelNear},
	} {
		space := storage.Space{CapacityBytes: 1000, UsedBytes: test.usedBytes, SettledBytes: test.settledBytes}
		sample := quotaSample{limit: computeQuotas(test.quotaBytes, admission.DivideMemory(1<<30), space.CapacityBytes), stats: test.stats, space: space}
		if level := sample.getLevel(test.toleratedBytes); level != test.expected {
			t.Errorf("%s: level = %d, expected %d", name, level, test.expected)
		}
	}
}

func FuzzDecodeQuotaAnswer(f *testing.F) {
	f.Add(quotaResponse{level: levelFull, isDiskFull: true, appliedIndex: 1 << 40}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		response, err := decodeQuotaResponse(data)
		if err != nil {
			return
		}
		if decoded, err := decodeQuotaResponse(response.encode()); err != nil || decoded != response || response.level > levelFull {
			t.Fatalf("%+v was decoded as %+v, %v", response, decoded, err)
		}
	})
}
