"""Java sends a deletion again by itself. That must not take the next topic of the name (P1)."""

import contextlib
import threading

import pytest

from cluster import wait_until
from kits.late_commands import QUICK, Operator, catalog_leader, relays_between
from proxy import put_proxies_before
from stock import JAVA_CLIENT
from topic import Topic

pytestmark = pytest.mark.weir_only

DELETE_TOPICS = 20


@contextlib.contextmanager
def deleted_unheard_and_created_again(cluster, ports):
    """The broker that Java asks passes the deletion on, and hears nothing back."""
    # Clients take the first broker for the controller.
    asked, other = cluster.brokers[:2]
    proxies = put_proxies_before(cluster)
    with relays_between(cluster, ports) as network, Topic(",".join(it.address for it in proxies.values())) as topic:
        while (head := catalog_leader(cluster)) is asked:
            asked.kill()
            wait_until(lambda: other.status()["catalog"]["leader"] not in (None, asked.id), "another leader")
            asked.restart()
            cluster.wait_in_sync()
        operator, has_come, is_cut = Operator(head), threading.Event(), threading.Event()
        operator.run(f"topic create {topic.name}")

        def hold_the_deletion(api):
            if api == DELETE_TOPICS:
                has_come.set()
                is_cut.wait()

        proxies[asked].before_request = hold_the_deletion
        java = topic.start(JAVA_CLIENT, "delete")
        wait_until(has_come.is_set, "Java's deletion", 30)
        with network.cut([(head.id, asked.id)]):
            has_come.clear()
            is_cut.set()
            wait_until(lambda: topic.name not in operator.topics(), "the deletion to take effect", 20)
            operator.run(f"topic create {topic.name}")
            operator.write(topic.name, 100)
            yield asked, lambda: has_come.is_set() or java.process.poll() is not None
        java.exit_code()
        assert operator.count(topic.name) == 100


def test_java_does_not_repeat_a_deletion_whose_fate_its_broker_does_not_know(start_cluster, ports):
    with deleted_unheard_and_created_again(start_cluster(shards=1, settings=QUICK), ports) as (_, is_answered):
        wait_until(is_answered, "Java to give up, or to ask again")


@pytest.mark.xfail(strict=True, reason="no broker can tell a deletion by name that is sent again from a new one")
def test_a_deletion_that_java_repeats_after_a_lost_connection_spares_the_next_topic(start_cluster, ports):
    with deleted_unheard_and_created_again(start_cluster(shards=1, settings=QUICK), ports) as (asked, _):
        asked.kill()
