package formation

import (
	"bytes"
	"testing"
)

func FuzzDecodeRevisionRecord(f *testing.F) {
	f.Add(AppendRevisionRecord(nil, maxRecordedRevision-1))
	f.Add(AppendRevisionRecord(nil, maxRecordedRevision))
	f.Fuzz(func(t *testing.T, data []byte) {
		revision, err := DecodeRevisionRecord(data)
		if err == nil && (revision >= maxRecordedRevision || !bytes.Equal(AppendRevisionRecord(nil, revision), data)) {
			t.Errorf("DecodeRevisionRecord(%x) = %d, expected an error or the encoded revision", data, revision)
		}
	})
}
