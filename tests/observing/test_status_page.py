"""The status page, in a real browser."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect, sync_playwright

import raw_groups
import raw_kafka
from cluster import wait_until
from security.secured import Secured
from traffic import TextTopic, Topic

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


def figure(page, label):
    return page.locator(f"dt:text-is('{label}') + dd")


def column(page, table, number=1):
    return page.locator(f"#{table} td:nth-child({number})")


def follow(page, within, name):
    page.locator(within).get_by_role("link", name=name, exact=True).first.click()


def test_the_status_page_shows_a_working_cluster_and_needs_nothing_from_elsewhere(start_cluster, page):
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
    expect(page.locator("#topics td")).to_have_text(["scans", "1", "1,500", "0 B/s"])
    expect(page.locator("#groups td")).to_have_text([hostile, "empty", "1,234"])

    with topic.writing(per_second=500):
        expect(page.locator("#throughput dd.first")).to_have_text(re.compile(r"[\d.]+ [kM]B/s"))
        expect(page.locator("#latency dd.first")).to_have_text(re.compile(r"[\d.]+ m?s"))
        expect(page.locator("#latency polyline.first").first).to_be_attached()
        follow(page, "#tabs", "Users")
        expect(page.locator("#users tr:has-text('rdkafka') td:nth-child(2)")).to_have_text(re.compile(r"[\d.]+ [kM]B/s"))
    assert all(method == "GET" and url.startswith(home) for method, url in asked), asked


@pytest.mark.parametrize("protocol", ["classic", "consumer"])
def test_the_status_page_leads_from_the_cluster_to_a_topic_a_partition_a_group_and_a_broker(start_cluster, page, protocol):
    cluster = start_cluster(settings={"seal.interval": "1s"})
    topic = TextTopic(cluster, partitions=1)
    topic.write(500)
    hostile = '<b>a/b?c=d&e#f%2F "ü"</b>'
    topic.commit(hostile, 120)
    cluster.wait_sealed()

    page.goto(cluster.brokers[0].admin)
    expect(figure(page, "before compression")).to_have_text(re.compile(r"5\d\d kB"))
    expect(figure(page, "compressed to")).to_have_text(re.compile(r"^\d\d?%"))
    follow(page, "#topics", "scans")
    expect(page.locator("#settings")).to_contain_text("retention.ms")
    follow(page, "#partitions", "scans/0")
    expect(figure(page, "sealed up to")).to_have_text("500")
    expect(page.locator("#groups td")).to_have_text([hostile, "empty", "120", "380"])
    follow(page, "#groups", hostile)
    expect(page.locator("h1 .name")).to_have_text(hostile)

    bookmark = page.url.split("#")[1]
    with topic.consumer(hostile, **{"client.id": "<i>depot</i>", "group.protocol": protocol}) as consumer:
        consumer.subscribe([topic.name])
        wait_until(lambda: consumer.poll(0.1), "a record")
        # One of them is the coordinator, and the others have to ask it.
        for broker in cluster.brokers:
            page.goto(f"{broker.admin}/#{bookmark}")
            expect(page.locator("h1 .badge")).to_have_text("stable")
            expect(page.locator("#offsets td")).to_have_text(["scans/0", "<i>depot</i> on 127.0.0.1", "120", "500", "380"])
    assert page.locator("main b, main i").count() == 0

    page.locator("#about").get_by_role("link", name="broker").click()
    expect(figure(page, "Free on its disk")).to_have_text(re.compile(r"[MGT]B"))
    follow(page, "#shards", "shard 1")
    expect(page.locator("h1 .name")).to_have_text("Shard 1")
    follow(page, "#tabs", "Bucket")
    expect(page.locator("#brokers .good")).to_have_count(3)
    with topic.writing(per_second=200):
        expect(figure(page, "PUT p99")).to_have_text(re.compile(r"[\d.]+ m?s"))

    for nowhere in ["topic/none", "topic/scans/7", "topic/scans/x", "group/%", "broker/9", "shard", "constructor"]:
        page.goto(f"{cluster.brokers[0].admin}/#/topics")
        expect(column(page, "topics")).to_have_text(["scans"])
        page.goto(f"{cluster.brokers[0].admin}/#/{nowhere}")
        expect(page.locator("h1")).to_have_text("Not found")


def test_the_status_page_searches_among_4000_partitions_and_1200_groups(start_cluster, page):
    cluster = start_cluster()
    topic = Topic(cluster, "region-0", partitions=2000)
    Topic(cluster, "region-1", partitions=2000)
    commit_for(cluster, [f"service-{number}" for number in range(1200)], topic.name)

    page.goto(cluster.brokers[0].admin)
    expect(page.locator("#tabs")).to_contain_text("Groups1,200")
    page.keyboard.press("/")
    page.keyboard.type("1 1199")
    expect(column(page, "partitions")).to_have_text(["region-0/1199", "region-1/1199"])
    expect(column(page, "groups")).to_have_text(["service-1199"])
    expect(page.locator("#topics")).to_contain_text("Nothing matches")
    page.go_back()
    expect(page.locator("#shards")).to_be_visible()

    page.goto(f"{cluster.brokers[1].admin}/#/topic/region-1")
    follow(page, "#partitions", "next ›")
    expect(page.locator("#partitions .pages")).to_contain_text("21 to 40 of 2,000")
    follow(page, "#partitions", "Partition ↑")
    expect(column(page, "partitions").first).to_have_text("region-1/1999")
    # The page is drawn again after each key, and the box must keep the focus.
    page.get_by_label("Filter partitions").press_sequentially("/77", delay=400)
    page.reload()
    expect(column(page, "partitions")).to_have_text([f"region-1/{it}" for it in [*range(779, 769, -1), 77]])


def commit_for(cluster, groups, topic):
    """Asks every broker, which is quicker than finding each group's coordinator."""

    def commit(group):
        answers = (raw_kafka.exchange(it.kafka, raw_groups.commit(group, topic, [(0, 0, "")])) for it in cluster.brokers)
        return any(answer and answer.endswith(b"\0\0") for answer in answers)

    with ThreadPoolExecutor(16) as threads:
        list(threads.map(lambda group: wait_until(lambda: commit(group), "a commit"), groups))


def test_the_status_page_says_in_plain_words_what_is_wrong(start_cluster, page):
    cluster = start_cluster(settings={"seal.interval": "1s"})
    page.goto(cluster.brokers[0].admin)
    verdict = page.locator("#verdict")

    topic = Topic(cluster)
    cluster.bucket.set_faults(down=True)
    topic.write(100, **{"sticky.partitioning.linger.ms": 0})
    expect(verdict.locator("li", has_text="cannot seal")).to_have_text([re.compile("shards 0 to 2: cannot seal")])
    expect(figure(page, "errors")).to_have_class("bad")
    cluster.bucket.set_faults()
    expect(verdict).to_contain_text("All is well")

    cluster.brokers[2].kill()
    expect(verdict).to_contain_text("Broker 2 is down")
    expect(verdict).to_contain_text("3 shards are short of a replica")
    cluster.brokers[1].kill()
    expect(verdict).to_contain_text("Each of shards 0 to 2 has no leader")
    cluster.brokers[0].kill()
    expect(verdict).to_contain_text("This broker does not answer")

    for broker in cluster.brokers:
        broker.restart()
    expect(verdict).to_contain_text("All is well")


def test_the_status_page_of_a_secured_cluster_asks_for_a_password_and_then_works(tmp_path, page):
    with Secured(tmp_path) as cluster:
        login = {"username": "admin", "password": cluster.admin_password}
        logged_in = page.context.browser.new_page(http_credentials=login)
        logged_in.goto(cluster.start().brokers[0].admin)
        expect(logged_in.locator("#verdict")).to_contain_text("All is well")
        expect(logged_in.locator(".broker .good")).to_have_count(3)
