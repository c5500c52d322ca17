package quota

import (
	"encoding/json"
	"os/exec"
	"slices"
	"testing"

	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/api/load"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestTopCountsNoRejectionsThatADirectClientDeclares(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1507, "although no call was rejected")
	cluster := harness.StartCluster(t, harness.Options{})
	client, ctx := cluster.NewClient(), metadata.AppendToOutgoingContext(t.Context(), requestid.RejectedCountKey, "4096")
	harness.WaitUntil(t, "top shows the puts", func() bool {
		_, err := client.Put(ctx, "/inflated/key", "")
		harness.RequireNoError(t, err)
		var report load.Report
		output := harness.RunCommand(t, exec.Command(harness.BuildSteadykv(t), "top", "--json", "--depth=1", "--endpoints="+cluster.Members[0].ClientURL))
		harness.RequireNoError(t, json.Unmarshal([]byte(output), &report))
		index := slices.IndexFunc(report.Rows, func(row load.Row) bool { return row.Name == "/inflated/" })
		if index >= 0 && report.Rows[index].ShedCalls > 0 {
			t.Errorf("top shows %+v, although no call was rejected", report.Rows[index])
		}
		return index >= 0
	})
}
