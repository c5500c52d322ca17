package resume

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"testing"
)

func newTestKey(index int) (key Key) {
	binary.LittleEndian.PutUint64(key[:], uint64(index))
	return key
}

func importRecords(t testing.TB, target, source *Records, cursor *Cursor) {
	t.Helper()
	for isLast := false; !isLast; {
		page, err := source.EncodePage(cursor.AppendRequest(nil))
		if err == nil {
			isLast, err = target.ImportPage(page, cursor)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestIntervalsJoinOnlyWithoutAGap(t *testing.T) {
	for added, expected := range map[Interval]Interval{
		{2, 3}: {5, 8}, {2, 4}: {2, 8}, {6, 7}: {5, 8}, {9, 12}: {5, 12}, {10, 12}: {10, 12}, {12, 11}: {5, 8},
	} {
		records := NewRecords(1, 10)
		records.Add(Key{}, Interval{5, 8})
		records.Add(Key{}, added)
		if actual := records.table[Key{}]; actual != expected {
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
	if len(records.table) != 2 || len(records.log) != 2 {
		t.Errorf("table has %d records and log %d, expected 2 each", len(records.table), len(records.log))
	}
	records.DropBelow(12)
	if expected := map[Key]Interval{newTestKey(1): {1, 11}}; !maps.Equal(records.table, expected) || len(records.log) != 1 {
		t.Errorf("table=%v and log=%v, expected only %v", records.table, records.log, expected)
	}
}

func TestRestartedMemberGetsItsRecordsBackFromAPeer(t *testing.T) {
	const recordCount = 2*maxPageRecords + 1
	origin, peer, peerCursor := NewRecords(1, recordCount+1), NewRecords(2, recordCount+1), &Cursor{}
	for index := range recordCount {
		origin.Add(newTestKey(index), Interval{1, 5})
	}
	importRecords(t, peer, origin, peerCursor)
	restarted := NewRecords(3, recordCount+1)
	restarted.Add(newTestKey(recordCount), Interval{1, 5})
	importRecords(t, restarted, peer, &Cursor{})
	importRecords(t, peer, restarted, peerCursor)
	if len(restarted.table) != recordCount+1 || !maps.Equal(restarted.table, peer.table) {
		t.Errorf("the members have %d and %d records, expected the same %d", len(restarted.table), len(peer.table), recordCount+1)
	}
}

func TestFileKeepsOnlyUndamagedRecordsOfTheStoredHistory(t *testing.T) {
	saved := NewRecords(1, 2)
	saved.Add(newTestKey(0), Interval{2, 7})
	saved.Add(newTestKey(1), Interval{2, 8})
	data, loaded := saved.EncodeFile(), NewRecords(2, 2)
	for index := range data {
		damaged := slices.Clone(data)
		damaged[index]++
		if loaded.ImportFile(damaged, 8) == nil || loaded.ImportFile(data[:index], 8) == nil {
			t.Errorf("ImportFile accepted a file that is damaged or truncated at byte %d", index)
		}
	}
	err := loaded.ImportFile(data, 7)
	if expected := map[Key]Interval{newTestKey(0): {2, 7}}; err != nil || !maps.Equal(loaded.table, expected) {
		t.Errorf("ImportFile gave %v and the error %v, expected %v", loaded.table, err, expected)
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
		_ = target.ImportFile(binary.LittleEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(data)), 100)
		copied := NewRecords(3, 10)
		importRecords(t, copied, target, &Cursor{})
	})
}
