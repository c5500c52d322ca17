"""Checks the gRPC client python-etcd3 against the member on loopback port STEADYKV_PORT."""

import io
import os
import unittest

import etcd3
import grpc

LONG_TTL_SECONDS = 600


class GrpcClientTest(unittest.TestCase):
    def setUp(self):
        self.client = etcd3.client("127.0.0.1", int(os.environ["STEADYKV_PORT"]))

    def test_keys(self):
        self.client.put("keys/a", b"\x00\xff")
        self.assertEqual(self.client.put("keys/a", "1", prev_kv=True).prev_kv.value, b"\x00\xff")
        self.client.put("keys/b", "2")
        value, metadata = self.client.get("keys/a")
        self.assertEqual((value, metadata.version), (b"1", 2))
        self.assertEqual([value for value, _ in self.client.get_prefix("keys/", sort_order="descend")], [b"2", b"1"])
        self.assertEqual(self.client.delete_prefix("keys/").deleted, 2)
        self.assertEqual(self.client.get("keys/a"), (None, None))

    def test_transactions(self):
        self.assertTrue(self.client.put_if_not_exists("txn", "1"))
        self.assertFalse(self.client.put_if_not_exists("txn", "2"))
        self.assertFalse(self.client.replace("txn", "2", "3"))
        self.assertTrue(self.client.replace("txn", "1", "3"))
        self.assertEqual(self.client.get("txn")[0], b"3")

    def test_watch_and_lease_expiry(self):
        events, cancel_watch = self.client.watch_prefix("watch/", prev_kv=True)
        self.addCleanup(cancel_watch)
        self.client.put("watch/a", "1", lease=self.client.lease(5))
        self.assertEqual(next(events).value, b"1")
        deletion = next(events)
        self.assertIsInstance(deletion, etcd3.events.DeleteEvent)
        self.assertEqual(deletion.prev_value, b"1")

    def test_watch_of_compacted_revision(self):
        first_revision = self.client.put("compact", "1").header.revision
        self.client.compact(self.client.put("compact", "2").header.revision)
        with self.assertRaises(etcd3.exceptions.RevisionCompactedError):
            next(self.client.watch("compact", start_revision=first_revision)[0])

    def test_lease(self):
        lease = self.client.lease(LONG_TTL_SECONDS)
        self.client.put("lease", "1", lease=lease)
        self.assertEqual([response.TTL for response in lease.refresh()], [LONG_TTL_SECONDS])
        self.assertEqual((lease.granted_ttl, list(lease.keys)), (LONG_TTL_SECONDS, [b"lease"]))
        lease.revoke()
        self.assertIsNone(self.client.get("lease")[0])
        with self.assertRaises(grpc.RpcError) as raised:
            lease.revoke()
        self.assertEqual(raised.exception.code(), grpc.StatusCode.NOT_FOUND)

    def test_lock(self):
        with self.client.lock("mutex", ttl=LONG_TTL_SECONDS) as lock:
            self.assertTrue(lock.is_acquired())
            self.assertFalse(self.client.put_if_not_exists(lock.key, "other"))
        self.assertFalse(lock.is_acquired())

    def test_maintenance(self):
        self.assertEqual(len(list(self.client.members)), 3)
        self.assertRegex(self.client.status().version, r"^3\.7\.")
        self.assertEqual(list(self.client.list_alarms()), [])
        snapshot = io.BytesIO()
        self.client.snapshot(snapshot)
        self.assertEqual(snapshot.tell() % 512, 32)


if __name__ == "__main__":
    unittest.main()
