package mvcc

import (
	"bytes"
	"slices"
	"sort"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// MeasurePut returns the applier's work of copying the value that request keeps with ignore_value.
func (s *Store) MeasurePut(scratch *Scratch, request *pb.PutRequest) Cost {
	if !request.GetIgnoreValue() {
		return Cost{}
	}
	return Cost{ApplierBytes: s.MeasureRange(scratch, &pb.RangeRequest{Key: request.Key}).MemoryBytes}
}

// putKeys lists the keys that any branch of a transaction puts, which its ranges may return.
type putKeys struct {
	keys [][]byte
	// offsets[i] is the total length of keys[:i].
	offsets []int64
}

func listPutKeys(request *pb.TxnRequest) *putKeys {
	p := &putKeys{offsets: []int64{0}}
	p.addTxn(request)
	slices.SortFunc(p.keys, bytes.Compare)
	for i, key := range p.keys {
		p.offsets = append(p.offsets, p.offsets[i]+int64(len(key)))
	}
	return p
}

func (p *putKeys) addTxn(request *pb.TxnRequest) {
	for _, branch := range getBranches(request) {
		for _, operation := range branch {
			if put := operation.GetRequestPut(); put != nil {
				p.keys = append(p.keys, put.Key)
			} else if nested := operation.GetRequestTxn(); nested != nil {
				p.addTxn(nested)
			}
		}
	}
}

// measureOwnPuts returns the memory of the keys in keys that the measured write puts itself, and counts their work.
func (m *meter) measureOwnPuts(keys keyrange.Range) (memoryBytes int64) {
	if m.putKeys == nil {
		m.putKeys = listPutKeys(m.request)
	}
	sorted := m.putKeys.keys
	start, _ := slices.BinarySearchFunc(sorted, keys.Key, bytes.Compare)
	count := sort.Search(len(sorted)-start, func(i int) bool { return !keys.Contains(sorted[start+i]) })
	keyBytes := m.putKeys.offsets[start+count] - m.putKeys.offsets[start]
	m.work += int64(count)*(1+copyWork) + keyBytes/bytesPerWork
	return keyBytes + int64(count)*responseItemBytes
}
