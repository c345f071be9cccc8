"""P8: changes to topics are refused only without the catalog's majority. Here it has one, and two
brokers of three would serve the request. But Metadata sends every admin client to the third."""

import itertools
import time

import pytest
from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic

from kits.single_links import SMALL, between, catalog_leader, relays_between, take_the_catalog_from, within


def check_that_topics_can_be_created(cluster, witness):
    names, errors = (f"topic-{number}" for number in itertools.count()), []

    def is_created():
        admin, name = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0}), next(names)
        asked = admin.create_topics([NewTopic(name, 1)], request_timeout=10, operation_timeout=5)
        try:
            return asked[name].result() is None
        except KafkaException as error:
            errors.append(str(error))

    time.sleep(10)
    # Several on end, since a client may happen to ask a broker that does not hear broker 0.
    assert within(60, lambda: all(is_created() for _ in range(8))), (
        f"broker {witness.status()['catalog']['leader']} leads the catalog with a majority, "
        f"but in 60 s {len(errors)} of {next(names)[6:]} new admin clients were refused: {errors[-1]}"
    )


@pytest.mark.parametrize("fault", ["one link", "hears nobody"])
def test_topics_can_be_created_while_one_broker_is_out_of_touch(start_cluster, ports, fault):
    cluster = start_cluster(shards=3, settings=SMALL)
    with relays_between(cluster, ports) as network:
        first = cluster.brokers[0]
        take_the_catalog_from(cluster, first)
        leader = catalog_leader(cluster)
        (third,) = [it for it in cluster.brokers if it not in [first, leader]]
        cuts = {
            "one link": between(first, [leader]),
            "hears nobody": [(leader.id, first.id), (third.id, first.id)],
        }.get(fault, between(third, [leader]))
        with network.cut(cuts):
            check_that_topics_can_be_created(cluster, leader)
