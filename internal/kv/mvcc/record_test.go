package mvcc

import (
	"fmt"
	"testing"
	"unsafe"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestVersionRecordPacksEveryBlockAndLength(t *testing.T) {
	if size := unsafe.Sizeof(versionRecord{}); size != 80 {
		t.Errorf("a versionRecord has %d bytes, expected 80", size)
	}
	var record versionRecord
	for _, resident := range []block{{}, {1, 0}, {1, slotAlignment}, {maxSlabs - 1, slabBytes - slotAlignment}} {
		record.setResidentBlock(resident)
		if actual := record.getResidentBlock(); actual != resident || record.isResident() != (resident.slab != 0) {
			t.Errorf("block = %v and isResident = %t, expected %v", actual, record.isResident(), resident)
		}
	}
	for length, expected := range map[uint32]uint32{
		0: 0, 1: 1, minRoundedLength - 1: minRoundedLength - 1, minRoundedLength: minRoundedLength,
		minRoundedLength + 1: minRoundedLength + 256, maxValueBytes: maxValueBytes,
	} {
		record.valueLength = packLength(length)
		if actual := record.getValueLength(); actual != expected {
			t.Errorf("length %d became %d, expected %d", length, actual, expected)
		}
	}
}

func TestCheckpointScanFollowsVersionsBeyondItsCopyOfTheTable(t *testing.T) {
	store := newTestStore(t, Config{})
	for index := range 10 {
		store.mustApply(t, makePut(fmt.Sprint(index), "old"))
	}
	view := store.OpenView()
	defer view.Close()
	scan := &view.NewCheckpointWriter(nil).scan
	scan.keyIDs = make([]uint32, defaultBatchKeys)
	require.NoError(t, scan.listKeys())
	for index := range (len(scan.versionTable.pages) + 1) * pageRecords {
		store.mustApply(t, makePut(fmt.Sprint(index%10), "new"))
	}
	if !scan.copyChains(1<<20) || len(scan.versions) != 10 {
		t.Fatalf("the scan has %d versions, expected the 10 of the view", len(scan.versions))
	}
	for index, version := range scan.versions {
		if version.record.modRevision != int64(index)+2 {
			t.Errorf("key %d has revision %d, expected %d", index, version.record.modRevision, index+2)
		}
	}
}

func TestScanLengthsIsExactForRoundedLength(t *testing.T) {
	const valueBytes = minRoundedLength + 1
	store := newTestStore(t, Config{})
	store.mustApply(t, makePut("key", string(make([]byte, valueBytes))))
	view := store.OpenView()
	defer view.Close()
	order, err := view.OrderByRevision(view.CompactRevision(), func() error { return nil })
	require.NoError(t, err)
	var lengths []int
	require.NoError(t, order.ScanLengths(func(_ *Version, valueLength int) error {
		lengths = append(lengths, valueLength)
		return nil
	}))
	if len(lengths) != 1 || lengths[0] != valueBytes {
		t.Errorf("lengths = %v, expected [%d]", lengths, valueBytes)
	}
}
