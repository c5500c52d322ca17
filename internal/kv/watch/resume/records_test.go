package resume

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func newTestKey(index int) (key Key) {
	binary.LittleEndian.PutUint64(key[:], uint64(index))
	return key
}

func listRecords(records *Records) map[Key]Interval {
	intervals := map[Key]Interval{}
	for chunkIndex := range records.table.chunks {
		records.visitChunk(uint64(chunkIndex), 0, func(e *entry) { intervals[e.key] = e.interval })
	}
	return intervals
}

func importRecords(t testing.TB, target, source *Records, cursor *Cursor) (pageBytes int) {
	t.Helper()
	for isLast := false; !isLast; {
		page, err := source.EncodePage(cursor.AppendRequest(nil))
		if err == nil {
			isLast, err = target.ImportPage(page, cursor)
		}
		if err != nil {
			t.Fatal(err)
		}
		pageBytes += len(page)
	}
	return pageBytes
}

func TestIntervalsJoinOnlyWithoutAGap(t *testing.T) {
	for added, expected := range map[Interval]Interval{
		{2, 3}: {5, 8}, {2, 4}: {2, 8}, {6, 7}: {5, 8}, {9, 12}: {5, 12}, {10, 12}: {10, 12}, {12, 11}: {5, 8},
	} {
		records := NewRecords(1, 10)
		records.Add(Key{}, Interval{5, 8})
		records.Add(Key{}, added)
		if actual := listRecords(records)[Key{}]; actual != expected {
			t.Errorf("adding %v to {5 8} gave %v, expected %v", added, actual, expected)
		}
	}
}

func TestRecordsAreBoundedAndExpire(t *testing.T) {
	records := NewRecords(1, 2)
	for revision := range int64(10) {
		for index := range 3 {
			records.Add(newTestKey(index), Interval{1, revision + 1 + int64(index)})
		}
	}
	if records.table.count != 2 || records.table.slotCount != 2 {
		t.Errorf("found %d records in %d slots, expected 2 each", records.table.count, records.table.slotCount)
	}
	records.DropBelow(12)
	records.Add(newTestKey(2), Interval{3, 12})
	if expected := map[Key]Interval{newTestKey(1): {1, 11}, newTestKey(2): {3, 12}}; !maps.Equal(listRecords(records), expected) {
		t.Errorf("records=%v, expected %v", listRecords(records), expected)
	}
}

func TestRecordsAgreeWithMapUnderAdditionsAndDrops(t *testing.T) {
	const keyCount = 3 * chunkLength
	records, expected, random := NewRecords(1, keyCount), map[Key]Interval{}, rand.New(rand.NewPCG(1, 2))
	for revision := int64(10); revision < 200; revision++ {
		for range random.IntN(keyCount) {
			key := newTestKey(random.IntN(keyCount))
			records.Add(key, Interval{1, revision})
			expected[key] = Interval{1, revision}
		}
		trimmedRevision := revision + 2 - random.Int64N(6)
		records.DropBelow(trimmedRevision)
		maps.DeleteFunc(expected, func(_ Key, interval Interval) bool { return interval.Through < trimmedRevision-1 })
		for index := range keyCount {
			if actual, _ := records.Find(newTestKey(index), 1); actual != expected[newTestKey(index)].Through {
				t.Fatalf("at revision %d, record %d ends at %d, expected %v", revision, index, actual, expected[newTestKey(index)])
			}
		}
		if records.table.count != len(expected) || records.table.slotCount > keyCount {
			t.Fatalf("found %d records in %d slots, expected %d in at most %d", records.table.count, records.table.slotCount, len(expected), keyCount)
		}
	}
}

// multiplePageCount records need three pages.
const multiplePageCount = 40_000

func newFilledRecords(processID uint64, recordCount int) *Records {
	records := NewRecords(processID, recordCount)
	for index := range recordCount {
		records.Add(newTestKey(index), Interval{1, 5})
	}
	return records
}

func TestFetchGetsEachOwnChangeOnce(t *testing.T) {
	origin, holder, cursor := newFilledRecords(1, multiplePageCount), NewRecords(2, multiplePageCount), &Cursor{}
	page, _ := origin.EncodePage(cursor.AppendRequest(nil))
	if isLast, err := holder.ImportPage(page, cursor); isLast || err != nil {
		t.Fatalf("the first page gave isLast=%t and the error %v", isLast, err)
	}
	// The fetch in progress has passed this record.
	origin.Add(newTestKey(0), Interval{6, 9})
	importRecords(t, holder, origin, cursor)
	if pageBytes := importRecords(t, holder, origin, cursor); pageBytes > 50 || !maps.Equal(listRecords(holder), listRecords(origin)) {
		t.Errorf("the second fetch took %d bytes, expected one record, or the members' records differ", pageBytes)
	}
	if pageBytes := importRecords(t, origin, holder, &Cursor{}); pageBytes > 50 {
		t.Errorf("a fetch from a member with only imported records took %d bytes", pageBytes)
	}
	restarted := NewRecords(3, 1)
	restarted.Add(newTestKey(1), Interval{6, 7})
	importRecords(t, holder, restarted, cursor)
	if !holder.Has(Lookup{newTestKey(1), Interval{1, 7}}) {
		t.Error("the cursor of the earlier process skipped a record of the restarted member")
	}
}

func TestLookupGetsImportedRecordAndItsNeighbors(t *testing.T) {
	holder, asker := NewRecords(2, multiplePageCount), NewRecords(3, multiplePageCount)
	importRecords(t, holder, newFilledRecords(1, multiplePageCount), &Cursor{})
	if err := asker.ImportRecords(holder.EncodeNeighbors(newTestKey(chunkLength))); err != nil {
		t.Fatal(err)
	}
	for index := range multiplePageCount {
		expected := chunkLength-neighborCount <= index && index <= chunkLength+neighborCount
		if asker.Has(Lookup{newTestKey(index), Interval{1, 5}}) != expected {
			t.Fatalf("Has for record %d is %t after a lookup of record %d", index, !expected, chunkLength)
		}
	}
}

func TestFileKeepsOnlyUncorruptedRecords(t *testing.T) {
	saved := NewRecords(1, 2)
	saved.Add(newTestKey(0), Interval{2, 8})
	saved.Add(newTestKey(1), Interval{3, 7})
	data, loaded := saved.EncodeFile(), NewRecords(2, 2)
	for index := range data {
		corrupted := slices.Clone(data)
		corrupted[index]++
		if loaded.ImportFile(corrupted) == nil || loaded.ImportFile(data[:index]) == nil {
			t.Errorf("ImportFile accepted a file that is damaged or truncated at byte %d", index)
		}
	}
	if err := loaded.ImportFile(data); err != nil || !maps.Equal(listRecords(loaded), listRecords(saved)) {
		t.Errorf("ImportFile gave %v and the error %v, expected %v", listRecords(loaded), err, listRecords(saved))
	}
}

func FuzzRecordMessages(f *testing.F) {
	source := NewRecords(1, 10)
	source.Add(Key{1}, Interval{2, 3})
	request := new(Cursor).AppendRequest(nil)
	page, _ := source.EncodePage(request)
	f.Add(request)
	f.Add(page)
	file := source.EncodeFile()
	f.Add(file[:len(file)-crc32.Size])
	f.Fuzz(func(t *testing.T, data []byte) {
		target := NewRecords(2, 10)
		if page, err := source.EncodePage(data); err == nil {
			if _, err := target.ImportPage(page, &Cursor{}); err != nil {
				t.Errorf("the page for request %x is invalid: %v", data, err)
			}
		}
		_, _ = target.ImportPage(data, &Cursor{}) // Most inputs are invalid.
		_ = target.ImportFile(binary.LittleEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(data)))
		if lookup, err := DecodeLookup(data); err == nil {
			_ = target.ImportRecords(source.EncodeNeighbors(lookup.Key))
		}
		copied := NewRecords(3, 10)
		importRecords(t, copied, target, &Cursor{})
	})
}
