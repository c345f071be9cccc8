"""Runs every command of the manual's pages on installing, operating and disasters, as their text says to.

The commands are read out of the guide. This file says on which machine each is run, what has
happened before, and what must come of it. The sections run in the order of their methods here.
One that has no method runs last, on weir-0.
"""

import inspect
import json
import os
import re
import shutil
import signal
import subprocess
import textwrap

import pytest

import raw_kafka as kafka
from cluster import ROOT, WEIR, wait_until
from kits.settling import fill_log, is_whole, settle
from machines import Machine, Site, write_script
from traffic import Topic

PAGES = ["install.md", "operations.md", "disasters.md"]
NOT_INSTALLED = ("skopeo ",)
# test_packages.py tries the real one. This package is only the unit.
RELEASE = f"""mkdir -p target/release target/dist && printf '#!/bin/sh\\nexec {WEIR} "$@"\\n' > target/release/weir
    chmod +x target/release/weir; cp deploy/weir.service target/dist/weir_0_all.deb"""
STAND_INS = {
    "apt-get": """cp "${@: -1}" "$MACHINE_ROOT/etc/systemd/system/weir.service"
        command -p install weir "$MACHINE_ROOT/usr/local/bin/"
        mkdir -p "$MACHINE_ROOT"/{etc,var/lib}/weir""",
    "runuser": 'exec "${@:4}"',
    "install": """while (($#)); do case $1 in -[og]) shift ;; *) kept+=("$1") ;; esac; shift; done
        command -p install "${kept[@]}" """,
    "systemctl": """cd "$MACHINE_ROOT"
        if [[ -f pid ]]; then
          kill "$(<pid)"
          while ps -L -o stat= -p "$(<pid)" | grep -qv Z; do sleep 0.05; done
        fi
        unset WEIR_AUTH_SECRET_FILE
        $(sed -n 's/^ExecStart=//p' etc/systemd/system/weir.service) >>log 2>&1 &
        echo $! >pid""",
}


def commands_by_section():
    text = "".join((ROOT / "docs" / page).read_text() for page in PAGES)
    sections = {}
    for found in re.finditer(r"^#+ ([^\n]+)$|^ *```(\w+)\n(.*?)^ *```", text, re.MULTILINE | re.DOTALL):
        if found[1]:
            title = "_".join(re.findall("[a-z]+", found[1].lower()))
        elif found[2] == "sh" and not found[3].startswith(NOT_INSTALLED):
            sections.setdefault(title, []).append(textwrap.dedent(found[3]))
    return sections


class Operator:
    """Has a method for each section, which takes that section's commands."""

    # Its other methods.
    HELPERS = "__init__ wait_for write all_is_well check_records wait_sealed add_machine settled_status another_section".split()

    def __init__(self, site):
        self.site, self.brokers = site, {}
        self.desk = Machine(site, "desk")
        self.records = []
        for name, script in STAND_INS.items():
            write_script(site.folder / "bin" / name, script)

    @property
    def first(self):
        return self.brokers[0]

    def wait_for(self, condition, what):
        def holds():
            said = self.first.run("weir status --json || true")
            return said and condition(json.loads(said))

        return wait_until(holds, what)

    def write(self, count, flags=""):
        records = [f"parcel-{len(self.records) + number}" for number in range(count)]
        self.desk.run(f"weir produce scans {flags}", input="\n".join(records))
        self.records += records

    def all_is_well(self):
        self.first.run("weir status --wait --check --timeout 4m")
        self.write(10)
        self.check_records()

    def check_records(self):
        assert sorted(self.desk.run("weir consume scans --timeout 2m").split()) == sorted(self.records)

    def wait_sealed(self):
        # A leader reports a few times a second, so the status may be older than the last record.
        def is_in_the_bucket():
            report = self.first.run("weir verify --config /etc/weir/broker.toml --topic scans --index-only --json || true")
            return json.loads(report)["records"] >= len(self.records)

        wait_until(is_in_the_bucket, "every record to be sealed")

    def add_machine(self, id):
        machine = self.brokers[id] = Machine(self.site, f"weir-{id}.example.internal")
        kit = shutil.copytree(self.desk.root / "root/kit", machine.root / "root/kit")
        for file in kit / "broker.toml", kit / "weir.deb":
            file.write_text(machine.here(file.read_text()))
        machine.run(f"cd kit; ID={id} ZONE=zone-{id % 3}\n{self.installing}")

    def build_and_make_the_secrets(self, build):
        checkout = self.desk.root / "checkout"
        shutil.copytree(ROOT / "deploy", checkout / "deploy")
        write_script(checkout / "scripts/release", RELEASE)
        self.desk.run(build, cwd=checkout)

    def install(self, install):
        self.installing = install
        for id in range(9):
            self.add_machine(id)

    def found_the_cluster(self, found):
        self.founding = found
        assert "Founded" in self.first.run(found)
        assert "Nothing was changed" in self.first.run(found)
        assert "in use" in self.brokers[1].run(found, succeeds=False)

    def start(self, start, wait):
        self.starting = start
        for machine in reversed(self.brokers.values()):
            machine.run(start)
        for machine in self.brokers.values():
            said = machine.run(wait)
            assert said.endswith("All is well.\n") and "https://weir-8.example.internal:9142" in said

    def write_and_read_a_record(self, as_admin, as_billing):
        assert self.desk.run(as_admin).endswith("\nhello\n")
        said = self.desk.run(as_billing)
        assert "\nhello\n" in said and "a lag of 0" in said
        self.records.append("hello")
        forbidden = "echo hi | weir produce scans --user billing --password-file ~/kit/billing-password"
        assert "no ACL allows" in self.desk.run(forbidden, succeeds=False)
        # It has a client of its own, which must accept the guide's certificate too.
        self.desk.run("weir bench bulk --bootstrap $WEIR_BOOTSTRAP --scale 0.001 --warmup 0 --duration 1 --delete-topics")

    def checking_the_bucket(self, verify):
        self.wait_sealed()
        assert "Checked 1 record (" in self.first.run(verify)

    def before_you_begin(self, exports):
        self.exports = exports
        for machine in self.brokers.values():
            machine.run(exports)

    def a_record_from_the_future(self, delete):
        self.write(1201 - len(self.desk.run("weir consume scans --partition 3").split()), "--partition 3")
        # So that no extent is partly deleted, which `weir verify` would count whole.
        self.wait_sealed()
        self.write(99, "--partition 3")
        expired = self.desk.run("weir consume scans --partition 3 --until 1201").split()
        self.first.run(delete)
        assert json.loads(self.first.run("cat ~/record.json"))["value"] == expired[-1]
        self.records = [record for record in self.records if record not in expired]
        self.all_is_well()

    def a_lost_disk(self, replace):
        self.brokers[4].lose_disk()
        self.brokers[4].run(replace)
        self.brokers[4].run("weir status --wait --check")
        self.all_is_well()

    def more_or_fewer_brokers(self, grow, drain):
        self.add_machine(9)
        self.brokers[9].run(f"{self.starting}{self.exports}weir status --wait --check")
        assert "is on shard 9" in self.first.run(grow)
        assert "retired" in self.first.run(drain)
        self.brokers.pop(8).kill()
        self.all_is_well()

    def settled_status(self):
        """Once no replica is on its way to another broker."""
        return self.wait_for(
            lambda status: all(set(it["members"]) == set(it["replicas"]) for it in status["shards"]) and status,
            "replicas to stop moving",
        )

    def a_lost_majority(self, vouch, revive):
        shard = next(it for it in self.settled_status()["shards"] if 5 in it["replicas"])
        absent = self.brokers[max(set(shard["replicas"]) - {5})]
        absent.kill()
        self.brokers[5].reboot()
        self.brokers[5].run(self.starting)
        self.wait_for(lambda status: "vouch" in str(status["troubles"]), "the advice to vouch")
        self.first.run(vouch)
        self.wait_for(lambda status: status["shards"][shard["id"]]["leader"] is not None, "a leader")
        absent.run(self.starting)
        self.all_is_well()

        self.wait_sealed()
        status = self.settled_status()
        lost = set()
        for log in status["catalog"], status["shards"][1]:
            lost |= set(sorted(log["replicas"])[len(log["replicas"]) // 2 :])
        for id in lost:
            self.brokers[id].lose_disk()
        for id in lost:
            self.brokers[id].run(self.starting)
        of_catalog, of_shards = (f"{dry_run.strip()} | tail -n 1 | sh" for dry_run in revive.split("weir status\n"))
        self.wait_for(lambda status: "revive --catalog" in str(status["troubles"]), "the advice")
        assert "The catalog has a leader again" in self.first.run(of_catalog)

        def to_revive(status):
            down = [str(it["id"]) for it in status["shards"] if it["leader"] is None]
            return all(f"revive --shard {id} " in str(status["troubles"]) for id in down) and down

        shards = self.wait_for(to_revive, "the advice for each shard that is down")
        said = self.first.run(of_shards.replace("4,7", ",".join(shards)))
        assert said.count("serves again") == len(shards)
        self.wait_for(lambda status: "run `weir resume`" in str(status["troubles"]), "the advice to resume")
        self.first.run("weir resume")
        self.all_is_well()

    def a_restore(self, rehearse, restore, verify, resume):
        self.wait_sealed()
        assert "Would restore" in self.first.run(rehearse)
        for machine in self.brokers.values():
            machine.lose_disk()
        assert "--accept-data-loss" in self.first.run(restore, succeeds=False)
        self.first.run(f"{restore.strip()} --accept-data-loss")
        assert "Nothing was changed" in self.first.run(self.founding)
        for machine in self.brokers.values():
            machine.run(self.starting)
        self.first.run(verify)
        self.wait_for(lambda status: status["caught_up"] and status["shards"], "the brokers to join")
        self.check_records()
        self.first.run(resume)
        # Up to each partition's end, which is past a hole with no record after it.
        self.all_is_well()

    def a_restore_from_a_copy(self, rehearse):
        self.first.run(rehearse)

    def a_rolling_restart(self, restart):
        for machine in self.brokers.values():
            assert machine.run(restart).endswith("All is well.\n")
        self.all_is_well()

    def an_upgrade(self, install):
        self.first.run(f"cd kit\n{install}systemctl restart weir; weir status --wait --check; weir upgrade finish")

    def another_section(self, *commands):
        for command in commands:
            self.first.run(command)


def test_the_guide_can_be_followed_from_its_first_command_to_its_last(tmp_path):
    sections = commands_by_section()
    methods = [name for name, it in vars(Operator).items() if inspect.isfunction(it) and name not in Operator.HELPERS]
    assert [it for it in methods if it not in sections] == [], "a section was renamed, and would lose its checks"
    with Site(tmp_path) as site:
        operator = Operator(site)
        for title in methods + [title for title in sections if title not in methods]:
            print("==>", title)
            getattr(operator, title, operator.another_section)(*sections[title])
        operator.all_is_well()
        assert "is ignored" not in operator.first.log()


@pytest.mark.parametrize("faults", [{"down": True}, {"put_mb_per_s": 0.05}], ids=["down", "slow"])
def test_the_runbook_for_a_full_log_buys_time(start_cluster, faults):
    """The runbook for a full log works as written.

    docs/operations.md: raise `log.capacity`, and restart the brokers one at a time, with `weir status --wait` between.
    """
    cluster = start_cluster(shards=1, settings={"log.capacity": "64MiB", "seal.interval": "1s"})
    topic = Topic(cluster, partitions=1)
    settle(cluster)
    cluster.bucket.set_faults(down=True)
    fill_log(cluster, topic.name, leaving=100_000)
    cluster.wait_for_trouble("producers are held back")
    cluster.bucket.set_faults(**faults)

    for broker in cluster.brokers:
        broker.kill(signal.SIGTERM)
        broker.command.append("--set=log.capacity=256MiB")
        broker.restart()
        wait_until(lambda: is_whole(broker), "every log to have a leader, and all its replicas in sync")
        gate = [WEIR, "status", "--wait", "--timeout=40s", f"--admin={broker.admin}"]
        waited = subprocess.run(gate, capture_output=True, text=True)
        assert waited.returncode == 0, f"it is safe to go on after broker {broker.id}, and yet:\n{waited.stdout}"
    assert kafka.produce(cluster.leader(), topic.name, 0, kafka.batch(kafka.record(os.urandom(500_000)))) == 0
