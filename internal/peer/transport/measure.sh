#!/bin/bash
# Measures one peer link between two private network namespaces (MTU 1500).
# Requires root, ip, tc and nft. The fault starts together with the load.
#
#   go test -c -o transport.test ./internal/peer/transport
#   LOSS=30 internal/peer/transport/measure.sh ./transport.test -measure.size 40000
#
# LOSS: percent dropped each way. CAP: a tbf rate, such as 400mbit. QUEUE: its
# latency. OFFLOAD=0: segment before the veth, as LOSS always does.
set -euo pipefail
if [[ ${1:-} != --isolated ]]; then
	exec unshare --net --mount --pid --fork --kill-child "$0" --isolated "$@"
fi
shift
mount -t tmpfs none /run
ip link add switch up type bridge
for id in 1 2; do
	ip netns add "member$id"
	ip link add "port$id" up master switch type veth peer name peer netns "member$id"
	ip -n "member$id" address add "10.213.0.$id/24" dev peer
	ip -n "member$id" link set peer up
	if [[ -n ${LOSS:-} || ${OFFLOAD:-} == 0 ]]; then
		ip -n "member$id" link set peer gso_max_segs 1
	fi
	if [[ -n ${CAP:-} ]]; then
		tc qdisc add dev "port$id" root tbf rate "$CAP" burst 64kb latency "${QUEUE:-50ms}"
	fi
done
nft add table bridge link
nft add chain bridge link loss '{ type filter hook forward priority 0; }'

ip netns exec member2 "$@" -test.run TestMeasureLink -measure.id 2 >/run/receiver &
ip netns exec member1 "$@" -test.run TestMeasureLink -measure.id 1 | while read -r line; do
	if [[ $line == READY && -n ${LOSS:-} ]]; then
		nft add rule bridge link loss ether type ip numgen random mod 100 '<' "$LOSS" drop
	elif [[ $line != READY && $line != PASS ]]; then
		printf '%s, ' "$line"
	fi
done
wait
grep -v PASS /run/receiver
