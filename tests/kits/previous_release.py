"""The release that clusters are upgraded from. scripts/test builds it."""

import os
import re

import pytest

from cluster import ROOT

COMMIT: str = re.findall(r"^Oldest supported commit: (\w+)$", (ROOT / "docs/upgrades.md").read_text(), re.MULTILINE)[0]
PREVIOUS: str | None = os.environ.get("WEIR_PREVIOUS_BIN")
needs_previous = pytest.mark.skipif(not PREVIOUS, reason=f"it needs a build of {COMMIT} as WEIR_PREVIOUS_BIN")
