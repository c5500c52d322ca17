package harness

import (
	"fmt"
	"os/exec"
	"time"
)

// LimitClientDownlink caps what the members together send to clients and proxies. It requires Options.UseNamespaces.
func (c *Cluster) LimitClientDownlink(megabitsPerSecond int, maxQueueDelay time.Duration) {
	RunCommand(c.t, exec.Command("sh", "-ec", fmt.Sprintf(`ip link add downlink up type ifb
		tc qdisc add dev downlink root tbf rate %dmbit burst 64kb latency %dms
		tc qdisc add dev br-client ingress
		tc filter add dev br-client ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev downlink`, megabitsPerSecond, maxQueueDelay.Milliseconds())))
}
