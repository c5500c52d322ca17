package quota

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
)

// BenchmarkSizing reports the resident memory that each further item takes, once the buffers have their full size.
func BenchmarkSizing(b *testing.B) {
	for name, test := range map[string]struct {
		write                     writeFunction
		writeCount, itemsPerWrite int64
	}{
		"key of 13 bytes":     {newPuts(128, 0, 0, 0), 6000, 128},
		"version":             {newPuts(128, 1024, 0, 0), 16_000, 128},
		"value of 4000 bytes": {newPuts(16, 0, 0, 4000), 3000, 16},
		"lease":               {grantLease, 150_000, 1},
	} {
		b.Run(name, func(b *testing.B) {
			f := startFixture(b, []machine{{memoryBytes: 2 << 30, diskBytes: 4 << 30}})
			// The heap reaches its steady size only after some garbage.
			f.requireWrites(newPuts(128, 1024, 0, 0), 8000)
			var residentBytes [2]int64
			for round := range int64(len(residentBytes)) {
				f.requireWrites(func(ctx context.Context, client *clientv3.Client, index int64) error {
					return test.write(ctx, client, round*test.writeCount+index)
				}, test.writeCount)
				residentBytes[round] = localcluster.ReadProcessUsage(f.Members[0].PID()).PeakResidentBytes
			}
			b.ReportMetric(float64(residentBytes[1]-residentBytes[0])/float64(test.writeCount*test.itemsPerWrite), "bytes/item")
		})
	}
}
