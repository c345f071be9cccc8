"""The status page, in a real browser."""

import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from security.secured import Secured
from traffic import Topic

expect.set_options(timeout=120_000)


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page, errors = browser.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        browser.close()
        assert not errors


def test_it_shows_a_working_cluster_and_needs_nothing_from_elsewhere(start_cluster, page):
    cluster = start_cluster()
    topic = Topic(cluster, partitions=1)
    topic.write(1500)
    hostile = "<img src=x onerror=alert(1)>"
    topic.commit(hostile, 266)

    asked, home = [], cluster.brokers[0].admin
    page.on("request", lambda request: asked.append((request.method, request.url)))
    page.goto(home)
    expect(page.locator("#verdict")).to_contain_text("All is well")
    expect(page.locator(".broker .good")).to_have_count(3)
    expect(page.locator("#shards .leads")).to_have_count(4)
    expect(page.locator("#topics td")).to_have_text(["scans", "1", "90 days", "1,500"])
    expect(page.locator("#groups td")).to_have_text([hostile, "scans", "1,234"])

    with topic.writing(per_second=500):
        expect(page.locator("#throughput-now .first")).to_have_text(re.compile(r"[\d.]+ [kM]B/s"))
        expect(page.locator("#latency-now .first")).to_have_text(re.compile(r"[\d.]+ m?s"))
        expect(page.locator("#latency polyline.first").first).to_be_attached()
    assert all(method == "GET" and url.startswith(home) for method, url in asked), asked


def test_it_says_in_plain_words_what_is_wrong(start_cluster, page):
    cluster = start_cluster(settings={"seal.interval": "1s"})
    page.goto(cluster.brokers[0].admin)
    verdict = page.locator("#verdict")

    topic = Topic(cluster)
    cluster.bucket.set_faults(down=True)
    topic.write(100)
    expect(verdict).to_contain_text("cannot seal")
    cluster.bucket.set_faults()
    expect(verdict).to_contain_text("All is well")

    cluster.brokers[2].kill()
    expect(verdict).to_contain_text("Broker 2 is down")
    expect(verdict).to_contain_text("3 shards are short of a replica")
    cluster.brokers[1].kill()
    expect(verdict).to_contain_text("Shard 0 has no leader")
    cluster.brokers[0].kill()
    expect(verdict).to_contain_text("This broker does not answer")

    for broker in cluster.brokers:
        broker.restart()
    expect(verdict).to_contain_text("All is well")


def test_on_a_secured_cluster_it_asks_for_a_password_and_then_works(tmp_path, page):
    with Secured(tmp_path) as cluster:
        login = {"username": "admin", "password": cluster.admin_password}
        logged_in = page.context.browser.new_page(http_credentials=login)
        logged_in.goto(cluster.start().brokers[0].admin)
        expect(logged_in.locator("#verdict")).to_contain_text("All is well")
        expect(logged_in.locator(".broker .good")).to_have_count(3)
