"""OAUTHBEARER: only the provider's tokens log a client in, and only for as long as they last."""

import contextlib
import hmac
import json
import re
import signal
import struct
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from confluent_kafka import TopicPartition, admin

import raw_kafka as kafka
from cluster import SMALL_LOG, http, wait_until, weir
from logins import RECORDS, each_client, outcomes, wait_for_complaint, writes_and_reads
from provider import ALGORITHMS, Key, Provider, encode, openssl
from secured import SASL_AUTHENTICATE, SASL_HANDSHAKE, Secured, make_secrets, refusal_to_start

FETCH, METADATA, REQUEST_TIMED_OUT = 1, 3, 7
ACCEPTED, HUNG_UP, UNSIGNED = "accepted", "hung up", "none of the provider's keys has signed it"


@pytest.fixture(scope="module")
def provider(tmp_path_factory):
    with Provider(tmp_path_factory.mktemp("provider")) as provider:
        yield provider


def taking_tokens(directory, provider, brokers, **oauth):
    oauth |= {"issuer": provider.issuer, "audience": "kafka,weir", "super_users": "chief"}
    settings = {f"oauth.{key}": value for key, value in oauth.items()}
    settings |= {"auth.methods": "password,oauth", "auth.super_users": "ops"}
    return Secured(directory, brokers, **settings, **SMALL_LOG)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, provider):
    with taking_tokens(tmp_path_factory.mktemp("secured"), provider, 3) as cluster:
        cluster.start().wait_in_sync()
        cluster.settle()
        yield cluster


def login(cluster, provider, user):
    return cluster.login(user, "secret", "OAUTHBEARER") | {"endpoint": f"{provider.issuer}/token"}


class Bearer:
    """A connection on which to send tokens by hand."""

    def __init__(self, cluster, broker=0):
        with cluster.tls(cluster.brokers[broker].kafka) as link:
            self.stream = link.makefile("rwb")

    def ask(self, api, body):
        return self.exchange(kafka.frame(api, 1, body))

    def exchange(self, frame):
        try:
            self.stream.write(frame)
            self.stream.flush()
            return kafka.receive(self.stream)
        except OSError:
            return None

    def present(self, token):
        self.ask(SASL_HANDSHAKE, kafka.string("OAUTHBEARER"))
        answer = self.ask(SASL_AUTHENTICATE, kafka.sized(f"n,,\1auth=Bearer {token}\1\1".encode()))
        if answer is None:
            return HUNG_UP
        error, length = struct.unpack_from(">hh", answer, 4)
        self.lifetime_ms = int.from_bytes(answer[-8:])
        return answer[8 : 8 + length].decode() if error else ACCEPTED

    def topics(self):
        return self.ask(METADATA, struct.pack(">i", -1))


def verdict(cluster, token):
    """A broker that is short of time hangs up, and any client then tries again."""
    return wait_until(lambda: (said := Bearer(cluster).present(token)) != HUNG_UP and said, "a verdict")


def total(cluster, series):
    pages = "".join(http(f"{broker.admin}/metrics") for broker in cluster.brokers)
    return sum(map(float, re.findall(rf"^{re.escape(series)} (\S+)", pages, re.MULTILINE)))


@each_client
def test_a_token_and_acls_let_a_client_write_and_read(cluster, provider, run, client):
    topic = cluster.create_topic()
    van, clerk = (login(cluster, provider, uuid.uuid4().hex) for _ in range(2))
    cluster.allow(van["user"], ("WRITE", "TOPIC", topic))
    cluster.allow(clerk["user"], ("READ", "TOPIC", topic), ("READ", "GROUP", topic))
    writes_and_reads(run, client, topic, van, clerk)
    assert outcomes(run(client, "produce", cluster.create_topic(), van), RECORDS[:1]) == {"failed"}
    wait_for_complaint(run(client, "create", "break-in", login(cluster, provider, "admin")), "is reserved")


@each_client
def test_a_stock_producer_renews_its_token_on_an_open_connection(cluster, provider, run, client):
    topic, van, lifetime = cluster.create_topic(), uuid.uuid4().hex, 15
    provider.lifetimes[van] = lifetime
    cluster.allow(van, ("WRITE", "TOPIC", topic))
    renewals = 'weir_requests_total{api="SaslAuthenticate"}'
    before, producer = total(cluster, renewals), run(client, "produce", topic, login(cluster, provider, van))

    def write():
        count = len(producer.events("acked"))
        producer.tell([RECORDS[0] | {"value": "v"}])
        wait_until(lambda: len(producer.events("acked")) > count, "an acknowledgement")
        return time.monotonic()

    first = write()
    wait_until(lambda: write() - first > lifetime + 1 and total(cluster, renewals) > before, "acknowledgements under a renewed token")


def test_a_token_of_every_supported_algorithm_is_accepted_as_soon_as_its_key_is_published(cluster, provider, tmp_path):
    keys = [Key(tmp_path, algorithm) for algorithm in ALGORITHMS]
    provider.keys += keys
    verdicts = {key.algorithm: verdict(cluster, provider.token("van", key, groups="g" * 20_000)) for key in keys}
    assert verdicts == dict.fromkeys(ALGORITHMS, ACCEPTED)


def test_an_expired_foreign_unsigned_or_forged_token_is_refused_with_its_cause(cluster, provider, tmp_path):
    def body(user="van", **header):
        return provider.token(user, header=header).rsplit(".", 1)[0]

    key, as_secret = provider.keys[0], body(alg="HS256")
    public_key = openssl(f"pkey -pubout -in {key.file}")
    for token, cause in [
        (provider.token("van", exp=int(time.time()) - 1), "has expired"),
        (provider.token("van", nbf=int(time.time()) + 600), "not valid yet"),
        (provider.token("van", exp=None), "no time of expiry"),
        (provider.token("van", iss=f"{provider.issuer}2"), "oauth.issuer"),
        (provider.token("van", aud=["payroll"]), "oauth.audience"),
        (provider.token("van", sub=None), "oauth.user_claim"),
        (provider.token("ANONYMOUS"), "is reserved"),
        (provider.token("van", Key(tmp_path), {"kid": key.public["kid"]}), UNSIGNED),
        (provider.token("van", header={"alg": "ES256"}), UNSIGNED),
        (f"{body('chief')}.{provider.token('van').split('.')[2]}", UNSIGNED),
        (f"{body()}.", UNSIGNED),
        (f"{body(alg='none')}.", "it is unsigned"),
        (f"{as_secret}.{encode(hmac.digest(public_key, as_secret.encode(), 'sha256'))}", "its algorithm"),
        ("opaque", "not a JSON Web Token"),
    ]:
        assert cause in verdict(cluster, token)
    assert "eyJ" not in cluster.logs(lines=10_000), "a token is in the log"


def test_a_token_makes_a_super_user_only_if_it_is_listed_for_tokens(cluster, provider):
    topic = cluster.create_topic().encode()
    cluster.settle()
    for user, sees_all in [("ops", False), ("chief", True)]:
        bearer = Bearer(cluster)
        assert bearer.present(provider.token(user)) == ACCEPTED
        assert (topic in bearer.topics()) == sees_all


def test_a_user_who_has_no_password_has_an_account_and_is_held_to_its_quota_and_denials(cluster, provider):
    topic, user, where = cluster.create_topic(), f"CN={uuid.uuid4().hex},O=Quillmark", f"--dir={cluster.dir}"
    weir("acl", "create", user, "--operation=write", f"--topic={topic}", where)
    weir("quota", "set", f"--for-user={user}", "producer_byte_rate=20kB", where)
    cluster.settle()
    bearers = [Bearer(cluster, broker.id) for broker in cluster.brokers]
    assert {bearer.present(provider.token(user)) for bearer in bearers} == {ACCEPTED}
    produce = kafka.produce_frame(topic, 0, kafka.batch(kafka.record(bytes(20_000))))

    def is_throttled(bearer):
        answer = bearer.exchange(produce)
        return answer and int.from_bytes(answer[-4:]) > 0

    wait_until(lambda: any(map(is_throttled, bearers)) and user in weir("top", "--json", where), "it to be throttled")
    assert topic.encode() in bearers[0].topics()
    weir("acl", "create", user, "--deny", "--operation=all", f"--topic={topic}", where)
    wait_until(lambda: topic.encode() not in (bearers[0].topics() or b""), "the denial to hold")


def test_a_connection_ends_with_its_token_unless_it_has_renewed_it(cluster, provider):
    def log_in_in_time():
        brief, lasting = provider.token("van", exp=time.time() + 3), provider.token("van")
        renewed, idle = Bearer(cluster), Bearer(cluster)
        verdicts = {renewed.present(brief), idle.present(brief), renewed.present(lasting)}
        return verdicts == {ACCEPTED} and renewed.topics() and (renewed, idle)

    renewed, idle = wait_until(log_in_in_time, "two logins")
    assert 0 < idle.lifetime_ms <= 3000 < renewed.lifetime_ms <= 3_600_000
    wait_until(lambda: idle.topics() is None, "the expired connection to end")
    assert renewed.topics()
    wait_until(lambda: total(cluster, 'weir_connections_cut_off_total{reason="token_expired"}'), "it to be counted")


@pytest.fixture
def single_broker(tmp_path, provider):
    with taking_tokens(tmp_path, provider, 1) as cluster:
        yield cluster.start()


def test_requests_that_were_sent_ahead_end_with_their_token(single_broker, provider):
    def send_ahead():
        bearer, expiry = Bearer(single_broker), time.time() + 3
        if bearer.present(provider.token("chief", exp=expiry)) == ACCEPTED:
            bearer.stream.write(kafka.frame(FETCH, 4, fetch) * 3)
            bearer.stream.flush()
            return time.time() < expiry - 1 and bearer

    topic = single_broker.create_topic(1)
    client, partition = single_broker.client(), TopicPartition(topic, 0)
    client.list_offsets({partition: admin.OffsetSpec.latest()})[partition].result()
    # Each waits 5 s for a record.
    fetch = struct.pack(">iiiibi", -1, 5000, 1, 1 << 20, 0, 1) + kafka.string(topic) + struct.pack(">iiqi", 1, 0, 0, 1 << 20)
    bearer, answers = wait_until(send_ahead, "a login"), 0
    with contextlib.suppress(OSError):
        while answers < 3 and kafka.receive(bearer.stream):
            answers += 1
    assert answers <= 1, "a fetch began after its token had expired"


def test_a_batch_that_is_stored_as_its_token_expires_is_acknowledged(tmp_path, provider):
    """A client without idempotence would store it again."""
    with taking_tokens(tmp_path, provider, 1) as cluster:
        topic = cluster.start().create_topic(1)
        produce = kafka.produce_frame(topic, 0, kafka.batch(kafka.record(b"a scan")))

        def send_until_hung_up_on(number):
            bearer, answers = Bearer(cluster), []
            if bearer.present(provider.token("chief", exp=time.time() + 3 + number / 10)) == ACCEPTED:
                answers = list(iter(lambda: bearer.exchange(produce), None))
            return [kafka.produce_error(topic, it) for it in answers]

        with ThreadPoolExecutor(20) as pool:
            errors = [it for each in pool.map(send_until_hung_up_on, range(20)) for it in each]
        client, partition = cluster.client(), TopicPartition(topic, 0)
        end = client.list_offsets({partition: admin.OffsetSpec.latest()})[partition].result().offset
        assert 0 < errors.count(0) <= end <= errors.count(0) + errors.count(REQUEST_TIMED_OUT)


@pytest.mark.parametrize("user, audience, cause", [("chief", "weir", "another user"), ("van", "mail", "audience")])
def test_a_renewal_with_a_bad_token_or_another_users_ends_the_connection(cluster, provider, user, audience, cause):
    bearer = Bearer(cluster)
    assert bearer.present(provider.token("van")) == ACCEPTED
    assert bearer.present(provider.token(user, aud=audience)) != ACCEPTED
    wait_until(lambda: bearer.topics() is None, "the connection to end")
    wait_until(lambda: re.search(f'failed_login.*"van".*{cause}', cluster.logs(lines=10_000)), "the audit log")


def test_tokens_with_unknown_keys_make_a_broker_ask_the_provider_only_once_a_second(cluster, provider, tmp_path):
    forged = provider.token("van", Key(tmp_path))
    began, before = time.monotonic(), provider.fetches
    with ThreadPoolExecutor(50) as pool:
        assert all(UNSIGNED in said for said in pool.map(lambda _: verdict(cluster, forged), range(100)))
    assert provider.fetches - before <= time.monotonic() - began + 2 + len(cluster.brokers)


def test_known_keys_outlast_the_providers_outage_and_withdrawn_ones_stop_working(tmp_path):
    secrets = make_secrets(tmp_path / "provider")
    with (
        Provider(tmp_path, (secrets["tls.certificate"], secrets["tls.key"])) as provider,
        taking_tokens(tmp_path, provider, 1, ca=secrets["tls.certificate"], refresh="1s") as cluster,
    ):
        cluster.start().wait_in_sync()
        next_key = Key(tmp_path)
        old, new = provider.token("van"), provider.token("van", next_key)
        assert verdict(cluster, old) == ACCEPTED

        provider.is_down = True
        cluster.wait_for_trouble("still using the old ones.*503")
        assert verdict(cluster, old) == ACCEPTED
        assert Bearer(cluster).present(new) == HUNG_UP, "a refusal would end a Java client"

        provider.keys, provider.is_down = [next_key], False
        wait_until(lambda: UNSIGNED in verdict(cluster, old), "the old key to be dropped")
        assert verdict(cluster, new) == ACCEPTED

        provider.is_down = True
        cluster.brokers[0].kill(signal.SIGTERM)
        cluster.brokers[0].restart()
        cluster.wait_for_trouble("no token is accepted")
        wait_until(lambda: cluster.admits(None), "a login with a password")
        provider.is_down = False
        assert verdict(cluster, new) == ACCEPTED


def test_a_key_stops_working_when_the_provider_withdraws_it_and_offers_no_other(tmp_path):
    with Provider(tmp_path) as provider, taking_tokens(tmp_path, provider, 1, refresh="1s") as cluster:
        cluster.start().wait_in_sync()
        token, keys = provider.token("van"), provider.keys
        assert verdict(cluster, token) == ACCEPTED
        provider.keys = []
        cluster.wait_for_trouble("it has no key for signatures")
        assert Bearer(cluster).present(token) == HUNG_UP
        provider.keys = keys
        assert verdict(cluster, token) == ACCEPTED


def test_a_providers_keys_may_come_from_a_file_and_the_user_from_any_claim(tmp_path, provider):
    file = tmp_path / "keys.json"
    file.write_text(json.dumps({"keys": [provider.keys[0].public]}))
    with taking_tokens(tmp_path, provider, 1, jwks_url=file.as_uri(), user_claim="client_id") as cluster:
        cluster.start().wait_in_sync()
        assert verdict(cluster, provider.token("admin", client_id="van")) == ACCEPTED
        assert "oauth.user_claim" in verdict(cluster, provider.token("van"))
        file.write_text(" " * 2**20 + file.read_text())
        Bearer(cluster).present(provider.token("van", Key(tmp_path), client_id="van"))
        cluster.wait_for_trouble("keys.json: it has over 1048576 bytes")


@pytest.mark.parametrize(
    "setting, cause",
    [
        ("auth.methods=oauthbearer", "`oauth`"),
        ("auth.methods=password", "oauth.issuer is set, but no listener uses it"),
        ("oauth.audience=", "set oauth.audience"),
        ("oauth.issuer=127.0.0.1/fleet", "correct oauth.issuer, or set oauth.jwks_url: it must begin with https://"),
        ("oauth.jwks_url=keys.json", "correct oauth.jwks_url"),
        ("oauth.ca=/dev/null", "give oauth.ca a PEM file"),
        ("oauth.refresh=1ms", "set oauth.refresh between"),
        ("listeners.inside.tls=false", '[listeners.inside] has the method "oauth", which needs TLS'),
    ],
)
def test_a_bad_setting_for_tokens_gets_an_error_that_names_it(tmp_path, provider, ports, setting, cause):
    settings = {"auth.methods": "oauth", "oauth.issuer": provider.issuer, "oauth.audience": "weir"}
    settings |= make_secrets(tmp_path) | {"listeners.inside.listen": f"127.0.0.1:{next(ports)}"}
    assert cause in refusal_to_start(tmp_path, ports, settings, setting)
