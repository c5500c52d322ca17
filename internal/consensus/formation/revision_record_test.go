package formation

import (
	"bytes"
	"testing"
)

func FuzzDecodeRevisionRecord(f *testing.F) {
	f.Add(AppendRevisionRecord(nil, RevisionRecord{maxRecordedRevision - 1, 2, 3}))
	f.Add(AppendRevisionRecord(nil, RevisionRecord{maxRecordedRevision, 2, 3}))
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := DecodeRevisionRecord(data)
		if err == nil && (record.Revision >= maxRecordedRevision || !bytes.Equal(AppendRevisionRecord(nil, record), data)) {
			t.Errorf("DecodeRevisionRecord(%x) = %+v, expected an error or the encoded record", data, record)
		}
	})
}
