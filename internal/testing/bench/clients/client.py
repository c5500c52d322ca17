"""Runs one client of package clients until standard input ends.

Arguments: KIND ADDRESS,... PREFIX CALL_INTERVAL CALL_TIMEOUT LEASE_TTL, with times in seconds.
Calls and renewals begin after a line of input. Each line of output is one event: "ready", "succeeded",
"failed MESSAGE", "renewal_failed MESSAGE", "watch_event VERSION" or "watch_ended MESSAGE".
"""

import itertools
import logging
import os
import sys
import threading
import time

REOPEN_DELAY = 0.5
STOP_TIMEOUT = 120
MAX_MESSAGE_LENGTH = 200

kind, addresses, prefix = sys.argv[1], sys.argv[2].split(","), sys.argv[3]
call_interval, call_timeout, lease_ttl = map(float, sys.argv[4:])
begin_event, stop_event = threading.Event(), threading.Event()


def report_event(event, error=None):
    message = "" if error is None else " ".join(f"{type(error).__name__} {error}".split())
    try:
        os.write(1, f"{event} {message[:MAX_MESSAGE_LENGTH]}\n".encode())
    except BrokenPipeError:
        os._exit(1)


def record_call(function, *arguments):
    try:
        function(*arguments)
    except Exception as error:
        report_event("failed", error)
    else:
        report_event("succeeded")


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def run_patroni():
    """Runs the calls of a primary's cycle. Patroni demotes PostgreSQL if one fails."""
    from patroni.dcs.etcd3 import Etcd3

    store = Etcd3({
        "hosts": addresses, "namespace": prefix, "scope": "cluster", "name": "primary",
        "ttl": int(lease_ttl), "loop_wait": lease_ttl / 3, "retry_timeout": 2 * call_timeout,
    })
    store._client.set_base_uri("http://" + addresses[0])  # Patroni chooses its first member at random.
    if not store.attempt_to_acquire_leader():
        raise RuntimeError("attempt_to_acquire_leader returned False")

    def run_cycle(log_position):
        store.get_cluster()
        if not store.update_leader(log_position):
            raise RuntimeError("update_leader returned False")
        store.touch_member({"xlog_location": log_position})

    report_event("ready")
    begin_event.wait()
    for log_position in itertools.count(1):
        record_call(run_cycle, log_position)
        if stop_event.wait(call_interval):
            return


def run_etcd3():
    import etcd3

    host, port = addresses[0].rsplit(":", 1)
    client = etcd3.client(host, int(port), timeout=call_timeout)
    key, lease = prefix + "value", client.lease(int(lease_ttl))
    client.put(prefix + "lease", "alive", lease)

    def renew_lease():
        while True:
            try:
                if (ttl := lease.refresh()[0].TTL) != lease_ttl:
                    raise RuntimeError(f"the TTL is {ttl}, expected {lease_ttl}")
            except Exception as error:
                report_event("renewal_failed", error)
                time.sleep(REOPEN_DELAY)
            else:
                time.sleep(lease_ttl / 3)

    def watch_key(events):
        while True:
            try:
                for event in events or client.watch(key)[0]:
                    report_event(f"watch_event {event.version}")
                raise EOFError()
            except Exception as error:
                report_event("watch_ended", error)
                events = None
                time.sleep(REOPEN_DELAY)

    start_thread(watch_key, client.watch(key)[0])
    report_event("ready")
    begin_event.wait()
    start_thread(renew_lease)
    threads, start_time = [], time.monotonic()
    for index in itertools.count():
        if stop_event.wait(start_time + index * call_interval - time.monotonic()):
            break
        call = (client.put, key, str(index)) if index % 2 == 0 else (client.get, key)
        threads = [thread for thread in threads if thread.is_alive()] + [start_thread(record_call, *call)]
    for thread in threads:
        thread.join()


def wait_for_end_of_input():
    sys.stdin.readline()
    begin_event.set()
    sys.stdin.read()
    stop_event.set()
    time.sleep(STOP_TIMEOUT)
    os._exit(1)


logging.disable()
start_thread(wait_for_end_of_input)
{"patroni": run_patroni, "python-etcd3": run_etcd3}[kind]()
os._exit(0)  # The libraries' threads do not end by themselves.
