"""When a run takes a healed cluster for well, and how long it waits for that."""

from types import SimpleNamespace

import pytest

from chaos import stage
from chaos.fleet import Fleet

LIMPED, MOVING = "broker 1 has limped, and leads again later", "a partition is moving"


@pytest.mark.parametrize(
    "spells, settles",
    [
        ({MOVING: range(110)}, True),
        ({MOVING: range(130)}, False),
        ({LIMPED: range(700)}, True),
        ({LIMPED: range(730)}, False),
        ({LIMPED: range(700), MOVING: range(130)}, False),
        ({LIMPED: range(700), MOVING: range(200, 310)}, True),
        ({LIMPED: range(700), MOVING: range(200, 330)}, False),
        ({LIMPED: range(200), MOVING: range(200, 330)}, False),
    ],
)
def test_a_quarantine_excuses_nothing_else(monkeypatch, spells, settles):
    slept = []
    monkeypatch.setattr(stage, "time", SimpleNamespace(sleep=slept.append))
    now = lambda: int(sum(slept))

    def status():
        changes = [change for change, seconds in spells.items() if now() in seconds]
        catalog = {"leader": 0, "in_sync": [0], "replicas": [0]}
        return {"caught_up": True, "changes": changes, "catalog": catalog, "shards": []}

    recorder = SimpleNamespace(now=now, record=lambda *_, **__: None)
    scene = SimpleNamespace(recorder=recorder, brokers=[SimpleNamespace(status=status)])
    assert stage.Stage.settle(scene, unsealed_bytes=0) == settles


@pytest.mark.parametrize("shift, excused", [(600, ["limps", "its time of day"]), (0, ["limps"])])
def test_a_complaint_about_a_clock_is_excused_only_while_a_clock_is_wrong(tmp_path, shift, excused):
    broker = SimpleNamespace(clock_shift=tmp_path / "clock")
    broker.clock_shift.write_text(str(shift))
    assert Fleet.true_complaints(SimpleNamespace(brokers=[broker], settings={}, corrupts_until=Fleet.corrupts_until)) == excused
