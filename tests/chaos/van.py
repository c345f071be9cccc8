"""A user of a secured cluster who may write scans and read nothing, before and after a disaster."""

import itertools
import random
import time

from confluent_kafka import admin

from chaos.probe import Probe, Target

NAME, PASSWORD = "van-17", "diesel"


def enrol(target):
    client = admin.AdminClient({**target.settings, "log_level": 0})
    scram = admin.ScramCredentialInfo(admin.ScramMechanism.SCRAM_SHA_256, 4096)
    password = admin.UserScramCredentialUpsertion(NAME, scram, PASSWORD.encode())
    client.alter_user_scram_credentials([password])[NAME].result()
    topic = admin.ResourceType.TOPIC, "scans", admin.ResourcePatternType.LITERAL
    may_write = admin.AclOperation.WRITE, admin.AclPermissionType.ALLOW
    acl = admin.AclBinding(*topic, f"User:{NAME}", "*", *may_write)
    client.create_acls([acl])[acl].result()
    time.sleep(1)  # The other brokers hear of it a moment later.


def logged_in(target):
    login = {"sasl.username": NAME, "sasl.password": PASSWORD}
    return Target(target.addresses, {**target.settings, **login})


def change_rights(target, recorder, stop):
    """Grants and revokes, and tries each change at once on the broker that acknowledged it.

    The van's connection is opened first. So a broker that has restarted since, and may have older
    rules, gives no answer. Each round has a new group, since a refused change may yet take effect.
    """
    for number in itertools.count():
        group, broker = f"depot-{number}", random.randrange(len(target.addresses))
        boss = Probe(target, broker, recorder, "boss")
        van = Probe(logged_in(target), broker, recorder, "van")
        if van.describe_group(group, op="forbidden")["error"] is not None:
            if boss.grant(NAME, group)["error"] == 0:
                allowed = van.describe_group(group, op="allowed")
                if boss.revoke(group)["error"] == 0 and allowed["error"] is not None:
                    van.describe_group(group, op="forbidden")
        boss.close()
        van.close()
        if stop.wait(0.5):
            return
