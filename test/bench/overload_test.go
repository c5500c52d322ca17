package bench_test

import (
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

func TestOverloadMeasuresEachShareOfSteal(t *testing.T) {
	t.Parallel()
	results, output := runBench[struct {
		Series []struct {
			Steps []struct {
				CommitRate float64 `json:"commit_rate"`
			}
		}
	}](t, "overload --members=1 --rates=500 --steal=0,10 --recovery-duration=1s", "--server="+harness.BuildSteadykv(t))
	if series := results[0].Series; len(series) != 2 || series[0].Steps[0].CommitRate == 0 || series[1].Steps[0].CommitRate == 0 || !strings.Contains(output, "| 10% |") {
		t.Errorf("series=%+v, output=%q, expected commits with and without steal", series, output)
	}
}
