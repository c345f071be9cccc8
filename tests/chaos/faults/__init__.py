"""Every fault, by what it strikes. catalogue.py says how to add one."""

from chaos.faults import bucket, disks, network, operator, processes, runbooks  # noqa: F401 (each adds its own)
from chaos.faults.catalogue import FAULTS, Unavailable

__all__ = ["FAULTS", "Unavailable"]
