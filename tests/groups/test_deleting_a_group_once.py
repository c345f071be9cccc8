"""One `weir group delete` does not take an offset that was committed after its deletion had taken effect (P7)."""

import contextlib
import socket
import struct
import threading

import pytest

import raw_groups
from cluster import wait_until
from kits.late_commands import QUICK, Operator, finish
from raw_kafka import connect, exchange, receive, sized

GROUP, TOPIC = "billing", "scans"


def hold_the_first_deletions_answer(listener, address, is_held, goes_on):
    def serve(near):
        with contextlib.suppress(OSError), near, connect(address) as far:
            requests, answers = near.makefile("rb"), far.makefile("rb")
            while request := receive(requests):
                far.sendall(sized(request))
                answer = receive(answers)
                if struct.unpack_from(">h", request) == (raw_groups.DELETE,) and not is_held.is_set():
                    is_held.set()
                    goes_on.wait()
                near.sendall(sized(answer))

    with contextlib.suppress(OSError):
        while True:
            threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()


def is_listening(address):
    with contextlib.suppress(OSError), connect(address):
        return True
    return False


@pytest.mark.parametrize("answer", ["is_lost", "control"])
def test_weir_group_delete_does_not_delete_twice(start_cluster, ports, answer):
    cluster = start_cluster(brokers=1, shards=1, settings=QUICK)
    (broker,), port, is_held, goes_on = cluster.brokers, next(ports), threading.Event(), threading.Event()
    with socket.create_server(("127.0.0.1", port)) as listener:
        threading.Thread(target=hold_the_first_deletions_answer, args=(listener, broker.kafka, is_held, goes_on), daemon=True).start()
        broker.kill()
        broker.command.append(f"--set=kafka.advertise=127.0.0.1:{port}")
        broker.restart()
        cluster.wait_for_all(lambda it: it["caught_up"] and it["brokers"][0]["kafka"].endswith(str(port)), "the new address")
        cluster.wait_in_sync()
        wait_until(lambda: is_listening(broker.kafka), "the broker to listen")
        operator = Operator(broker)
        operator.run(f"topic create {TOPIC}")
        operator.write(TOPIC, 100)
        commit = lambda offset: raw_groups.commit_errors(TOPIC, exchange(broker.kafka, raw_groups.commit(GROUP, TOPIC, [(0, offset, "")])))
        committed = lambda: raw_groups.committed(broker.kafka, GROUP, TOPIC, 0)
        wait_until(lambda: commit(100) == [0], "the commit")

        command = operator.begin(f"group delete {GROUP}")
        assert is_held.wait(10) and committed() == -1
        # A consumer that picks its own partitions has begun again, as the operator meant it to.
        assert commit(40) == [0]
        if answer == "control":
            goes_on.set()
        # If the answer is lost, it may also say that the outcome is unknown.
        code, said = finish(command)
        assert (code, said) == (0, f"Group {GROUP} was deleted.\n") or answer != "control" and code == 1 and "unknown" in said, said
        goes_on.set()
        listener.shutdown(socket.SHUT_RDWR)
        assert committed() == 40
