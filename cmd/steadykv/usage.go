package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/node/member"
)

// minUsageTimeout allows the scan of a large store on a busy member.
const minUsageTimeout = time.Minute

func newUsageCommand() *cobra.Command {
	var flags clientFlags
	var format outputFormat
	var prefix string
	var depth, top int
	command := &cobra.Command{
		Use:   "usage",
		Short: "Show keys, stored bytes and growth by key prefix",
		Long: `Lists the largest prefixes. Sizes are those that count against the quota, after compression.
HISTORY is what a compaction frees. GROWTH is the change of CURRENT, and WRITTEN the size of all
new versions, over the last minute or since the last compaction.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			query := url.Values{api.PrefixParameter: {prefix}, api.DepthParameter: {strconv.Itoa(depth)}, api.TopParameter: {strconv.Itoa(top)}}
			var usage member.Usage
			request := jsonRequest{method: http.MethodGet, path: api.UsagePath + "?" + query.Encode(), minTimeout: minUsageTimeout}
			return flags.showReport(command, format, request, &usage, func(output io.Writer) error { return printUsage(output, &usage) })
		},
	}
	flags.register(command)
	flags.registerCredentials(command)
	format.register(command)
	command.Flags().StringVar(&prefix, prefixFlag, "", "measure only the keys with this prefix")
	command.Flags().IntVar(&depth, "depth", api.DefaultUsageDepth, "group by this many components after --prefix; a component ends with a slash")
	command.Flags().IntVar(&top, "top", api.DefaultUsageTop, "number of prefixes to list")
	return command
}

func formatSize(byteCount int64) string {
	if byteCount < 0 {
		return "-" + formatSize(-byteCount)
	}
	return humanize.IBytes(uint64(byteCount))
}

func printUsage(output io.Writer, usage *member.Usage) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	formatRate := func(byteCount int64) string {
		if usage.GrowthSeconds == 0 {
			return "-"
		}
		return formatSize(int64(float64(byteCount)/usage.GrowthSeconds)) + "/s"
	}
	printRow := func(name string, row mvcc.PrefixUsage) {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", name, row.KeyCount, formatSize(row.CurrentBytes), formatSize(row.HistoryBytes), formatRate(row.GrowthBytes), formatRate(row.WrittenBytes))
	}
	fmt.Fprintln(table, "PREFIX\tKEYS\tCURRENT\tHISTORY\tGROWTH\tWRITTEN")
	for _, row := range usage.Prefixes {
		printRow(fmt.Sprintf("%.200q", string(row.Prefix)), row)
	}
	printRow("total", usage.Total)
	fmt.Fprintf(table, "\n%d of %d prefixes at revision %d; rates over %.0f s; the cluster has %d leases\n", len(usage.Prefixes), usage.PrefixCount, usage.Revision, usage.GrowthSeconds, usage.LeaseCount)
	return table.Flush()
}
