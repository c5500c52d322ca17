package scenario

import (
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/testing/bench/clients"
)

// FormatClientTable compares the Run.Clients of the servers. It marks each cell
// in which the first server is worse than another.
func FormatClientTable(runs []Run) string {
	headings := []string{"Fault", "Server"}
	runs = slices.DeleteFunc(slices.Clone(runs), func(run Run) bool { return run.Clients == nil })
	if len(runs) > 0 {
		for _, result := range runs[0].Clients {
			headings = append(headings, string(result.Kind))
		}
	}
	table := NewTable(headings...)
	for _, faultRuns := range groupByFault(runs) {
		servers := groupByServer(faultRuns)
		for serverIndex, serverRuns := range servers {
			cells := []any{formatFault(serverRuns[0].Fault, serverRuns[0].Role), serverRuns[0].Server}
			for kindIndex := range serverRuns[0].Clients {
				worst, mark := getWorstClientResult(serverRuns, kindIndex), ""
				if serverIndex == 0 && slices.ContainsFunc(servers, func(otherRuns []Run) bool {
					other := getWorstClientResult(otherRuns, kindIndex)
					return worst.FailedCalls > other.FailedCalls || worst.LostLeases > other.LostLeases
				}) {
					mark = "!"
				}
				cells = append(cells, fmt.Sprintf("%d/%d%s", worst.FailedCalls, worst.LostLeases, mark))
			}
			table.AddRow(cells...)
		}
	}
	return table.String() + "\nA cell has the worst run's failed calls and lost leases. \"!\" means that the first server has more than another.\n"
}

func getWorstClientResult(runs []Run, kindIndex int) clients.Result {
	return clients.Result{
		FailedCalls: GetWorst(runs, func(run Run) int64 { return run.Clients[kindIndex].FailedCalls }),
		LostLeases:  GetWorst(runs, func(run Run) int64 { return run.Clients[kindIndex].LostLeases }),
	}
}
