"""Checks the JSON gateway client etcd3gw against the member on loopback port STEADYKV_PORT."""

import os
import unittest

import etcd3gw
import etcd3gw.exceptions

LONG_TTL_SECONDS = 600


class GatewayClientTest(unittest.TestCase):
    def setUp(self):
        self.client = etcd3gw.Etcd3Client("127.0.0.1", int(os.environ["STEADYKV_PORT"]), api_path="/v3/")
        self.addCleanup(self.client.session.close)

    def test_keys(self):
        self.client.put("keys/a", b"\x00\xff")
        self.client.put("keys/b", "2")
        [(value, metadata)] = self.client.get("keys/a", metadata=True)
        self.assertEqual((value, metadata["version"]), (b"\x00\xff", "1"))
        self.assertEqual([value for value, _ in self.client.get_prefix("keys/", sort_order="descend")], [b"2", b"\x00\xff"])
        self.assertTrue(self.client.delete_prefix("keys/"))
        self.assertEqual(self.client.get("keys/a"), [])

    def test_transactions(self):
        self.assertTrue(self.client.create("txn", "1"))
        self.assertFalse(self.client.create("txn", "2"))
        self.assertFalse(self.client.replace("txn", "2", "3"))
        self.assertTrue(self.client.replace("txn", "1", "3"))
        self.assertEqual(self.client.get("txn"), [b"3"])

    def test_watch(self):
        self.client.put("watch/a", "1")
        [(_, metadata)] = self.client.get("watch/a", metadata=True)
        events, cancel_watch = self.client.watch_prefix("watch/", start_revision=int(metadata["mod_revision"]))
        self.addCleanup(cancel_watch)
        self.assertEqual(next(events)["kv"]["value"], b"1")
        self.client.delete("watch/a")
        self.assertEqual(next(events)["type"], "DELETE")

    def test_lease(self):
        lease = self.client.lease(LONG_TTL_SECONDS)
        self.client.put("lease", "1", lease=lease)
        self.assertEqual(lease.refresh(), LONG_TTL_SECONDS)
        self.assertGreater(lease.ttl(), 0)
        self.assertEqual(lease.keys(), [b"lease"])
        lease.revoke()
        self.assertEqual(self.client.get("lease"), [])
        with self.assertRaises(etcd3gw.exceptions.Etcd3Exception) as raised:
            lease.revoke()
        self.assertIn("requested lease not found", raised.exception.detail_text)

    def test_lock(self):
        first, second = (self.client.lock("mutex", LONG_TTL_SECONDS) for _ in range(2))
        self.assertTrue(first.acquire())
        self.assertFalse(second.acquire())
        self.assertTrue(first.release())
        self.assertTrue(second.acquire())

    def test_cluster(self):
        self.assertEqual(len(self.client.members()), 3)
        self.assertRegex(self.client.status()["version"], r"^3\.7\.")


if __name__ == "__main__":
    unittest.main()
