"""Tokens and certificates are valid by the time that most brokers show, so one wrong clock ends no client."""

import sys
import time

import pytest

from authority import Authority
from cluster import ROOT, SMALL_LOG, wait_until
from provider import Provider
from secured import Secured
from test_client_certificates import is_answered
from test_tokens import ACCEPTED, HUNG_UP, Bearer

sys.path.append(str(ROOT / "tests/history"))

from test_wrong_clocks import clocks  # noqa: E402, F401


@pytest.mark.parametrize("shift", [600, -600])
def test_one_wrong_clock_neither_refuses_a_good_login_nor_takes_an_expired_one(clocks, tmp_path, shift):  # noqa: F811
    authority = Authority(tmp_path / "ca")

    def lasting(start, end):
        start, end = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + it)) for it in (start, end))
        return authority.issue("/CN=van", f"-startdate {start} -enddate {end}")

    with Provider(tmp_path) as provider:
        settings = {"oauth.issuer": provider.issuer, "oauth.audience": "weir", "client_certificates.ca": authority.certificate}
        with Secured(tmp_path, shards=1, **settings, **SMALL_LOG, **{"auth.methods": "password,oauth,certificate"}) as cluster:
            cluster.start().wait_in_sync()
            wrong = cluster.brokers[0]
            clocks.shift(wrong, shift)
            wait_until(lambda: "10 min" in str(wrong.status()["troubles"]), "it to notice")

            def present(**claims):
                bearer = Bearer(cluster, wrong.id)
                said = bearer.present(provider.token("van", **claims))
                return said != HUNG_UP and (bearer, said)

            now = int(time.time())
            bearer, said = wait_until(lambda: present(nbf=now, exp=now + 300), "a verdict")
            assert said == ACCEPTED and 0 < bearer.lifetime_ms < 360_000 and bearer.topics()
            assert "has expired" in wait_until(lambda: present(exp=now - 120), "a verdict")[1]
            good = lasting(-120, 300)
            wait_until(lambda: is_answered(cluster, good), "a good certificate to get in", 60)
            assert not is_answered(cluster, lasting(-3600, -120))
