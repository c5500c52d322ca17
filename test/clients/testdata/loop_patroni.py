"""Renews Patroni's leader lock through the endpoints in argv until standard input ends.

Patroni demotes PostgreSQL when one of these renewals fails.
"""

import select
import sys

from patroni.dcs.etcd3 import Etcd3

endpoints = sys.argv[1:]
store = Etcd3({"scope": "test", "name": "primary", "hosts": endpoints, "ttl": 30, "loop_wait": 10, "retry_timeout": 6})
store._client.set_base_uri("http://" + endpoints[0])
assert store.attempt_to_acquire_leader()
input("ready\n")
while not select.select([sys.stdin], [], [], 0.001)[0]:
    store.get_cluster()
    assert store.update_leader(None)
assert store.get_cluster().leader.name == "primary"
