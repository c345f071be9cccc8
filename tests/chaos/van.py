"""A user of a secured cluster who may write scans and read nothing, before and after a disaster."""

from confluent_kafka import admin

from chaos.probe import Target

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


def logged_in(target):
    login = {"sasl.username": NAME, "sasl.password": PASSWORD}
    return Target(target.addresses, {**target.settings, **login})
