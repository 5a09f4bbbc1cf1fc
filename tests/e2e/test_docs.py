"""What the README and the changelog say of the program is so."""

import re

from harness import run
from harness.program import ROOT


def test_the_program_has_the_changelogs_newest_version():
    newest = re.search(r"^## (\S+)", (ROOT / "CHANGELOG.md").read_text(), re.M)[1]
    assert run("--version").stdout.split() == ["lanternhouse", newest]
