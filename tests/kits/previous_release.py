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

VERSION_7_COMMIT: str = commit_named("Release of cluster version 7")
VERSION_7: str | None = os.environ.get("WEIR_VERSION_7_BIN")
needs_version_7 = pytest.mark.skipif(not VERSION_7, reason=f"it needs a build of {VERSION_7_COMMIT} as WEIR_VERSION_7_BIN")

# The releases from which a cluster goes straight to this build.
each_supported_release = pytest.mark.parametrize(
    "release", [pytest.param(PREVIOUS, id="v6", marks=needs_previous), pytest.param(VERSION_7, id="v7", marks=needs_version_7)]
)
