"""Writes, reads, renews and watches with python-etcd3 on the endpoint argv[1] until standard input ends."""

import select
import sys

import etcd3

client = etcd3.client(*sys.argv[1].split(":"))
lease = client.lease(30)
events, cancel = client.watch("key")
input("ready\n")
while not select.select([sys.stdin], [], [], 0.05)[0]:
    revision = client.put("key", "value", lease).header.revision
    assert client.get("key")[1].mod_revision == revision
    assert lease.refresh()[0].TTL == 30
    assert next(events).mod_revision == revision
cancel()
