package load

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/keyrange"
)

// Dimension is the attribute by which a Query groups events.
type Dimension string

// ByAddress omits the port that ByConnection has.
const ByPrefix, ByUser, ByAddress, ByConnection Dimension = "prefix", "user", "address", "connection"

// MaxRowCount bounds a Report, and MaxDepth a Query.
const MaxRowCount, MaxDepth = 200, 16

// Client is where a call came from. An address is invalid if it is unknown, or that of a Unix socket.
type Client struct {
	// Peer is the remote address of the connection.
	Peer netip.AddrPort
	// Declared is the address that Peer, as a proxy, states for its own client. It is not verified.
	Declared netip.AddrPort
}

func (c Client) String() string { return c.format(netip.AddrPort.String) }

func (c Client) formatHosts() string {
	return c.format(func(address netip.AddrPort) string { return address.Addr().String() })
}

func (c Client) format(formatAddress func(netip.AddrPort) string) string {
	var names []string
	for _, address := range [...]netip.AddrPort{c.Declared, c.Peer} {
		if address.IsValid() {
			names = append(names, formatAddress(address))
		}
	}
	return strings.Join(names, " via ")
}

// Query selects the events whose key starts with Prefix.
type Query struct {
	By     Dimension       `json:"by"`
	Prefix keyrange.Prefix `json:"prefix"`
	// Depth is the number of components of the longest prefix, after those of Prefix.
	Depth int `json:"depth"`
}

// Validate returns an error that names the invalid field.
func (q Query) Validate() error {
	switch {
	case !slices.Contains([]Dimension{ByPrefix, ByUser, ByAddress, ByConnection}, q.By):
		return fmt.Errorf("by is %.50q, expected prefix, user, address or connection", q.By)
	case q.Depth < 1 || q.Depth > MaxDepth:
		return fmt.Errorf("depth is %d, expected 1 to %d", q.Depth, MaxDepth)
	case len(q.Prefix) > MaxNameBytes:
		return fmt.Errorf("prefix has %d bytes, expected at most %d", len(q.Prefix), MaxNameBytes)
	}
	return nil
}

// listNames returns the rows to which event belongs. It counts for each of its key's prefixes,
// so load that is spread over many prefixes shows in the one that they share.
func (q Query) listNames(event *Event) (names []string) {
	switch q.By {
	case ByUser:
		return []string{event.User}
	case ByAddress:
		return []string{event.Client.formatHosts()}
	case ByConnection:
		return []string{event.Client.String()}
	}
	if event.Key == "" {
		return []string{"(" + event.Method + ")"}
	}
	suffix := []byte(event.Key[len(q.Prefix):])
	for depth := range q.Depth {
		names = append(names, event.Key[:len(q.Prefix)+len(fairness.GetPrefix(suffix, depth+1))])
	}
	return slices.Compact(names)
}

// Row is the load of one prefix, user or address. Name is empty for the events that have none.
// Events without a key have the prefix "(METHOD)".
type Row struct {
	Name keyrange.Prefix `json:"name"`
	Counts
}

// Report has the rates of the last Seconds.
type Report struct {
	Seconds float64 `json:"seconds"`
	// Rows is sorted by descending Cost.
	Rows []Row `json:"rows"`
	// Others is the load that is in no row, such as that of many small prefixes. Truncate sets it.
	Others Counts `json:"others"`
	Total  Counts `json:"total"`
	// MemberCount is the number of members that are included. MissingMembers names those that did not answer.
	MemberCount    int      `json:"member_count"`
	MissingMembers []string `json:"missing_members,omitempty"`
}

// Truncate keeps the first rowCount rows of the report for query.
func (r *Report) Truncate(query Query, rowCount int) {
	r.Rows, r.Others = r.Rows[:min(len(r.Rows), rowCount)], r.Total
	for _, row := range r.Rows {
		suffix := []byte(strings.TrimPrefix(string(row.Name), string(query.Prefix)))
		if query.By != ByPrefix || len(fairness.GetPrefix(suffix, 1)) == len(fairness.GetPrefix(suffix, 2)) {
			r.Others.addScaled(row.Counts, -1)
		}
	}
	// Rounding leaves a remainder.
	for _, count := range [...]*float64{&r.Others.Cost, &r.Others.Calls, &r.Others.ShedCalls, &r.Others.ReceivedBytes, &r.Others.SentBytes, &r.Others.WatchEvents} {
		*count = max(math.Round(*count*100), 0) / 100
	}
}

type rowTable map[string]Counts

func (t rowTable) add(name string, counts Counts, factor float64) {
	sum := t[name]
	sum.addScaled(counts, factor)
	t[name] = sum
}

func (t rowTable) listLargest() []Row {
	rows := make([]Row, 0, len(t))
	for name, counts := range t {
		rows = append(rows, Row{Name: keyrange.Prefix(name), Counts: counts})
	}
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Or(cmp.Compare(b.Cost, a.Cost), cmp.Compare(a.Name, b.Name)) })
	return rows[:min(len(rows), MaxRowCount)]
}

// BuildReport requires a valid query.
func (s *Sampler) BuildReport(now time.Time, query Query) Report {
	report, table := Report{MemberCount: 1}, rowTable{}
	report.Seconds = s.visitEvents(now, func(event *Event, rate float64) {
		if !strings.HasPrefix(event.Key, string(query.Prefix)) {
			return
		}
		report.Total.addScaled(event.Counts, rate)
		for _, name := range query.listNames(event) {
			table.add(name, event.Counts, rate)
		}
	})
	report.Rows = table.listLargest()
	return report
}

// MergeReports returns the sum of reports.
func MergeReports(reports []Report) (merged Report) {
	table := rowTable{}
	for _, report := range reports {
		merged.Seconds = max(merged.Seconds, report.Seconds)
		merged.MemberCount += report.MemberCount
		merged.MissingMembers = append(merged.MissingMembers, report.MissingMembers...)
		merged.Total.addScaled(report.Total, 1)
		for _, row := range report.Rows {
			table.add(string(row.Name), row.Counts, 1)
		}
	}
	merged.Rows = table.listLargest()
	return merged
}
