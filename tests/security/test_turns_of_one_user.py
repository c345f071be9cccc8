"""Costly requests about groups wait in rotation by user, so one user's flood gets one turn in each round.

A request that names a group which does not exist has no owner, and must not get a line of its own.
"""

import multiprocessing
import selectors
import struct
import time

import pytest
from confluent_kafka import Consumer, admin

import raw_groups
import raw_kafka as kafka
from kits.hostile_user import SETTINGS, Secured

CONNECTIONS, MEMBERS = 300, 20


def leave_frame(group):
    """16 KB, which name 4,096 members who have no id."""
    return kafka.frame(raw_groups.LEAVE, 3, kafka.string(group) + raw_groups.array([struct.pack(">hh", 0, -1)] * 4096))


def flood(cluster, login, groups, has_begun):
    selector = selectors.DefaultSelector()
    for group in groups:
        link = cluster.logged_in(cluster.brokers[0].kafka, login)
        selector.register(link, selectors.EVENT_READ, (leave_frame(group), link.makefile("rb")))
    for key in selector.get_map().values():
        key.fileobj.sendall(key.data[0])
    has_begun.set()
    while True:
        for key, _ in selector.select():
            kafka.receive(key.data[1])
            key.fileobj.sendall(key.data[0])


@pytest.mark.parametrize("names", [CONNECTIONS])
def test_one_users_flood_of_leaves_lets_another_users_group_form(tmp_path, names):
    with Secured(tmp_path, brokers=1, shards=1, **SETTINGS) as cluster:
        topic, client = cluster.start().create_topic(MEMBERS), cluster.client()
        thief = cluster.add_user()
        acl = admin.AclBinding("GROUP", "own-", "PREFIXED", f"User:{thief['user']}", "*", "READ", "ALLOW")
        client.create_acls([acl])[acl].result()
        billing = cluster.add_user(("READ", "TOPIC", topic), ("READ", "GROUP", "billing"))

        forking = multiprocessing.get_context("fork")
        groups, has_begun = [f"own-{number % names}" for number in range(CONNECTIONS)], forking.Event()
        flooding = forking.Process(target=flood, args=[cluster, thief, groups, has_begun], daemon=True)
        flooding.start()
        assert has_begun.wait(120)
        time.sleep(2)

        settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "billing", "log_level": 0}
        members = [Consumer(settings | cluster.client_security(billing)) for _ in range(MEMBERS)]
        for member in members:
            member.subscribe([topic])
        began = time.monotonic()
        while not (has_formed := all(len(it.assignment()) == 1 for it in members)) and time.monotonic() < began + 25:
            for member in members:
                member.poll(0.005)
        print(f"formed: {has_formed}, after {time.monotonic() - began:.1f} s")
        flooding.kill()
        for member in members:
            member.close()
        assert has_formed, "one user's requests took nearly every turn"
