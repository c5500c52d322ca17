package fleet

import (
	"os"
	"strconv"
	"strings"
)

// TCPCounters holds the kernel's counts for the network namespace of the generators. They
// include the members' own traffic only if those run in the same namespace.
type TCPCounters struct {
	Dials int64 `json:"dials"`
	// Packets counts the segments in both directions.
	Packets         int64 `json:"packets"`
	Retransmissions int64 `json:"retransmissions"`
}

// readTCPCounters returns zeros without Linux.
func readTCPCounters() TCPCounters {
	content, _ := os.ReadFile("/proc/net/snmp")
	return parseTCPCounters(string(content))
}

// parseTCPCounters reads the line of names and the line of values that start with "Tcp:".
func parseTCPCounters(content string) TCPCounters {
	var names []string
	values := map[string]int64{}
	for line := range strings.Lines(content) {
		if !strings.HasPrefix(line, "Tcp:") {
			continue
		}
		fields := strings.Fields(line)
		for i := range min(len(names), len(fields)) {
			values[names[i]], _ = strconv.ParseInt(fields[i], 10, 64)
		}
		names = fields
	}
	return TCPCounters{Dials: values["ActiveOpens"], Packets: values["InSegs"] + values["OutSegs"], Retransmissions: values["RetransSegs"]}
}

func (c *TCPCounters) add(other TCPCounters, factor int64) {
	c.Dials += factor * other.Dials
	c.Packets += factor * other.Packets
	c.Retransmissions += factor * other.Retransmissions
}
