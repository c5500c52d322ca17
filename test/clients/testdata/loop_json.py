"""Writes, reads, renews and watches through the JSON gateway at argv[1] until standard input ends."""

import json
import select
import sys
import urllib.request

KEY = "a2V5"


def post_request(path, **fields):
    return urllib.request.urlopen(f"http://{sys.argv[1]}/v3/{path}", json.dumps(fields).encode())


lease_id = json.load(post_request("lease/grant", TTL=30))["ID"]
responses = (json.loads(line)["result"] for line in post_request("watch", create_request={"key": KEY}))
assert next(responses)["created"]
input("ready\n")
while not select.select([sys.stdin], [], [], 0.05)[0]:
    revision = json.load(post_request("kv/put", key=KEY, lease=lease_id))["header"]["revision"]
    assert json.load(post_request("kv/range", key=KEY))["kvs"][0]["mod_revision"] == revision
    assert json.load(post_request("lease/keepalive", ID=lease_id))["result"]["TTL"] == "30"
    assert [event["kv"]["mod_revision"] for event in next(responses)["events"]] == [revision]
