package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/api/load"
	"steadykv.example/steadykv/internal/base/fairness"
)

// minTopTimeout allows a login on an overloaded member, and its wait for unresponsive peers.
const minTopTimeout = 10 * time.Second

func newTopCommand() *cobra.Command {
	var flags clientFlags
	var format outputFormat
	var by, prefix string
	var depth, top int
	command := &cobra.Command{
		Use:   "top",
		Short: "Show which prefixes, users or addresses cause the cluster's load",
		Long: `Lists the rates of the last 5 seconds on all members, by descending LOAD. That is a share of the estimated
work of all calls and watch events. A prefix includes the longer ones. Busy members report a sample.
SHED counts the calls that members refused for an overload, a limit or lack of space.
Calls without a key, and calls that were shed before they were read, are listed by method.
"A via B" is the client A of the proxy B, as B states it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			query := url.Values{api.ByParameter: {by}, api.PrefixParameter: {prefix}, api.DepthParameter: {strconv.Itoa(depth)}, api.TopParameter: {strconv.Itoa(top)}}
			var report load.Report
			request := jsonRequest{method: http.MethodGet, path: api.TopPath + "?" + query.Encode(), minTimeout: minTopTimeout}
			return flags.showReport(command, format, request, &report, func(output io.Writer) error { return printLoad(output, by, &report) })
		},
	}
	flags.register(command)
	flags.registerCredentials(command)
	format.register(command)
	command.Flags().StringVar(&by, "by", string(load.ByPrefix), "group by prefix, user, address or connection")
	command.Flags().StringVar(&prefix, prefixFlag, "", "count only the load on keys with this prefix")
	command.Flags().IntVar(&depth, "depth", fairness.PrefixDepth, "list prefixes of up to this many components after --prefix")
	command.Flags().IntVar(&top, "top", api.DefaultUsageTop, "number of rows to list")
	return command
}

func printLoad(output io.Writer, by string, report *load.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printRow := func(name string, counts load.Counts) {
		fmt.Fprintf(table, "%s\t%.0f%%\t%.1f\t%.1f\t%s\t%s\t%.1f\n", name, 100*counts.Cost/max(report.Total.Cost, 1), counts.Calls, counts.ShedCalls,
			formatSize(int64(counts.ReceivedBytes)), formatSize(int64(counts.SentBytes)), counts.WatchEvents)
	}
	fmt.Fprintln(table, strings.ToUpper(by)+"\tLOAD\tCALLS/s\tSHED/s\tRECEIVED/s\tSENT/s\tEVENTS/s")
	for _, row := range report.Rows {
		if row.Name == "" {
			printRow("(none)", row.Counts)
		} else {
			printRow(strconv.Quote(string(row.Name)), row.Counts)
		}
	}
	if report.Others.Cost > 0 {
		printRow("(others)", report.Others)
	}
	printRow("total", report.Total)
	fmt.Fprintf(table, "\nrates over %.0f s on %d of %d members\n", report.Seconds, report.MemberCount, report.MemberCount+len(report.MissingMembers))
	if len(report.MissingMembers) > 0 {
		fmt.Fprintf(table, "no answer from %s\n", escapeText(strings.Join(report.MissingMembers, ", ")))
	}
	return table.Flush()
}
