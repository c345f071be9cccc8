"""docs/disasters.md, A restore from a copy: which history is taken from a backup that has several eras."""

import json
import shutil
import subprocess

import pytest

from cluster import WEIR, wait_until, weir
from kits.founding_by_hand import Site, answer
from kits.restores import from_a_copy
from traffic import Topic

# Nothing is deleted, so every era stays whole.
SETTINGS = {"tuning.chore_interval": "1h"}
RESTORE = ["restore", "--accept-data-loss", "--brokers=1"]


@pytest.fixture
def sites(tmp_path):
    with Site(tmp_path / "real", 1, SETTINGS) as real, Site(tmp_path / "backup", 1, SETTINGS) as backup:
        Topic(real.found()).write(8)
        real.wait_sealed()
        copy(real, backup)
        yield real, backup


def copy(real, backup):
    real.bucket.kill()
    backup.bucket.kill()
    shutil.copytree(real.bucket.dir, backup.bucket.dir, dirs_exist_ok=True)
    real.bucket.restart()
    backup.bucket.restart()
    wait_until(lambda: all(answer(f"{it.bucket.url}/_weir/stats") for it in (real, backup)), "the buckets")


def restore_and_resume(site, era):
    site.lose_every_disk()
    site.run(*RESTORE, *from_a_copy(era))
    weir("resume", site.start().admin())


def seal_more(site):
    Topic(site, exists=True).write(8)
    site.wait_sealed()


def report(site, *flags):
    return json.loads(site.run(*RESTORE, "--dry-run", "--json", *flags).splitlines()[-1])


def test_a_restore_of_an_earlier_era_names_each_that_it_gives_up(sites):
    _, backup = sites
    restore_and_resume(backup, era=1)
    seal_more(backup)
    backup.lose_every_disk()
    backup.run(*RESTORE, *from_a_copy(2), "--from-era=1")
    backup.lose_every_disk()

    assert report(backup, "--era=3", "--from-era=2")["later_eras_given_up"] == []
    ran, never_ran = report(backup, "--era=3", "--from-era=0")["later_eras_given_up"]
    assert (ran["era"], never_ran["era"], never_ran["last_seal"]) == (1, 2, None)
    for flags in [["--dry-run"], []]:
        said = backup.run(*RESTORE, *from_a_copy(3), "--from-era=0", *flags)
        assert f"gives up all of a later era: era 1 last sealed at {ran['last_seal']}" in said
        assert "gives up all of a later era: era 2 shows no sealed records" in said


def refusal(site, *flags):
    command = site.begin(*RESTORE, *flags)
    said = command.communicate(timeout=120)[0]
    assert command.returncode != 0, said
    return said


def test_a_dry_run_without_an_era_says_that_there_are_two_histories(sites):
    real, backup = sites
    dry_run = [*RESTORE, "--dry-run", f"--config={backup.dir}/broker-0.toml"]
    assert "more than one history" not in subprocess.run([WEIR, *dry_run], capture_output=True, text=True, check=True).stderr
    backup.run(*RESTORE, *from_a_copy(1))
    backup.lose_every_disk()
    seal_more(real)
    copy(real, backup)
    assert "more than one history" in subprocess.run([WEIR, *dry_run], capture_output=True, text=True, check=True).stderr


def test_a_rehearsal_that_never_sealed_is_named_beside_the_real_eras(sites):
    real, backup = sites
    backup.run(*RESTORE, *from_a_copy(1))
    backup.lose_every_disk()
    restore_and_resume(real, era=2)
    seal_more(real)
    copy(real, backup)
    assert "era 1 shows no sealed records, and era 2 last sealed" in refusal(backup, *from_a_copy(3))
    backup.run(*RESTORE, *from_a_copy(3), "--from-era=2")
    assert sum(map(len, Topic(backup.start(), exists=True).read().values())) == 16


@pytest.mark.parametrize("real_seals", [True, False], ids=["more was copied", "no more was copied"])
def test_a_rehearsal_that_outlives_the_real_cluster_is_not_taken_unasked(sites, real_seals):
    real, backup = sites
    restore_and_resume(backup, era=1)
    if real_seals:
        seal_more(real)
    real.lose_every_disk()
    seal_more(backup)
    backup.lose_every_disk()
    if real_seals:
        copy(real, backup)
    assert "Add --from-era" in refusal(backup, *from_a_copy(2))
    backup.run(*RESTORE, *from_a_copy(2), "--from-era=0")
    offsets = [offset for found in Topic(backup.start(), exists=True).read().values() for offset in found]
    assert len(offsets) == (16 if real_seals else 8) and max(offsets) < 16, "those are not the real cluster's records"
