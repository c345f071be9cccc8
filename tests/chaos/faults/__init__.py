"""Every fault, by what it strikes. catalogue.py says how to add one."""

from chaos.faults import bucket, disks, harsh, hosts, network, operator, processes, runbooks  # noqa: F401 (each adds its own)
from chaos.faults import mistakes, reshaping, restarts, surroundings, volumes  # noqa: F401 (those of the scenarios)
from chaos.faults.catalogue import BY_NAME, FAULTS, HARSH, OF_SCENARIOS, Unavailable

__all__ = ["BY_NAME", "FAULTS", "HARSH", "OF_SCENARIOS", "Unavailable"]
