"""Users who may create topics, have a connection open to every broker, and are then deleted.

From then on each must change nothing through any broker, however stale: not by an old connection, and not by a new
login.
"""

import hashlib
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from kafka.protocol.admin import AlterUserScramCredentialsRequest as Alter
from kafka.protocol.admin import AlterUserScramCredentialsResponse, CreateAclsRequest, CreateAclsResponse

from chaos.probe import Probe, Router, Target

PREFIX, PASSWORD = "leaver-", "goodbye"
SCRAM_SHA_256, ITERATIONS, SALT = 1, 4096, b"sixteen bytes..."
TOPIC, PREFIXED, CREATE, ALLOW = 2, 4, 5, 3


def clients(target, recorder, stop):
    return [partial(come_and_go, target, recorder, stop)]


def come_and_go(target, recorder, stop):
    with Router(target, recorder, "boss") as boss:
        while let_users_create_topics(boss.any())["error"] != 0:
            if stop.wait(0.2):
                return
        # Each has a new name, since a refused change may yet take effect.
        for number in itertools.count():
            if stop.wait(0.5):
                return
            if alter(boss.any(), user := f"{PREFIX}{number}", password=PASSWORD)["error"] == 0:
                time.sleep(0.2)  # The other brokers hear of it a moment later.
                come_and_go_once(boss, user)


def come_and_go_once(boss, user):
    login = Target(boss.target.addresses, {**boss.target.settings, "sasl.username": user, "sasl.password": PASSWORD})
    old, new = ([Leaver(login, broker, boss.recorder, user) for broker in boss.probes] for _ in range(2))
    with ThreadPoolExecutor(len(old + new)) as pool:
        list(pool.map(lambda probe: probe.describe_group(user, op="hello"), old))
        # It shows that the user could do what it will be refused.
        random.choice(old).create_topic(user, 1, op="employed")
        boss.any().delete_topic(user)
        # So that a fault may begin while the connections are open.
        time.sleep(2)
        if alter(boss.any(), user)["error"] == 0:
            topics = (f"{user}-{number}" for number in itertools.count())
            list(pool.map(lambda probe, topic: probe.create_topic(topic, 1, op="revoked"), old + new, topics))
    for probe in old + new:
        probe.close()


class Leaver(Probe):
    def log_in(self):
        """A broker may not have heard of the user yet, or rightly know it no more. That counts as no answer."""
        try:
            super().log_in()
        except AssertionError as refusal:
            raise ConnectionError from refusal


def let_users_create_topics(probe):
    acl = CreateAclsRequest.AclCreation(
        resource_type=TOPIC,
        resource_name=PREFIX,
        resource_pattern_type=PREFIXED,
        principal="User:*",
        host="*",
        operation=CREATE,
        permission_type=ALLOW,
    )
    return probe.attempt("acl", CreateAclsRequest(version=1, creations=[acl]), CreateAclsResponse, first_code, wait=25)


def alter(probe, user, password=None):
    """Without a password it deletes the user."""
    who, deletions, upsertions = {"name": user, "mechanism": SCRAM_SHA_256}, [], []
    if password:
        salted = hashlib.pbkdf2_hmac("sha256", password.encode(), SALT, ITERATIONS)
        upsertions.append(Alter.ScramCredentialUpsertion(**who, iterations=ITERATIONS, salt=SALT, salted_password=salted))
    else:
        deletions.append(Alter.ScramCredentialDeletion(**who))
    request = Alter(version=0, deletions=deletions, upsertions=upsertions)
    return probe.attempt("user", request, AlterUserScramCredentialsResponse, first_code, user=user, wait=25)


def first_code(response):
    return {"error": response.results[0].error_code}
