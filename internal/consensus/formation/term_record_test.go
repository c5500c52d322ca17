package formation

import (
	"reflect"
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
)

func FuzzDecodeTermRecord(f *testing.F) {
	f.Add(AppendTermRecord(nil, TermRecord{ClusterID: 7, TermStarts: []raft.RecoveryEntry{{Index: 9, Term: 3, PreviousTerm: 2}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := DecodeTermRecord(data)
		if err != nil {
			return
		}
		if decoded, err := DecodeTermRecord(AppendTermRecord(nil, record)); err != nil || !reflect.DeepEqual(decoded, record) {
			t.Errorf("the encoding of %+v decodes to %+v with error %v", record, decoded, err)
		}
	})
}
