"""The releases that clusters are upgraded from. scripts/test builds them."""

import os
import re

import pytest

from cluster import ROOT


def commit_named(label: str) -> str:
    return str(re.findall(rf"^{label}: (\w+)$", (ROOT / "docs/upgrades.md").read_text(), re.MULTILINE)[0])


COMMIT: str = commit_named("Oldest supported commit")
PREVIOUS: str | None = os.environ.get("WEIR_PREVIOUS_BIN")
needs_previous = pytest.mark.skipif(not PREVIOUS, reason=f"it needs a build of {COMMIT} as WEIR_PREVIOUS_BIN")

VERSION_4_COMMIT: str = commit_named("Release of cluster version 4")
VERSION_4: str | None = os.environ.get("WEIR_VERSION_4_BIN")
needs_version_4 = pytest.mark.skipif(not VERSION_4, reason=f"it needs a build of {VERSION_4_COMMIT} as WEIR_VERSION_4_BIN")
