"""What the docs and the changelog say of the program is so."""

import re
from pathlib import Path

from harness import run
from harness.program import ROOT


def test_the_program_has_the_changelogs_newest_version():
    newest = re.search(r"^## (\d\S+)", (ROOT / "CHANGELOG.md").read_text(), re.M)[1]
    assert run("--version").stdout.split() == ["lanternhouse", newest]


def known_bugs():
    title, section = (ROOT / "README.md").read_text().rsplit("\n## ", 1)[1].split("\n", 1)
    assert title == "Known issues"
    return section


def known_bugs_and_limits():
    return known_bugs() + (ROOT / "docs/known-issues.md").read_text()


def test_each_known_bug_ends_with_its_test_or_says_that_it_has_none():
    for line in re.findall(r"^- .*", known_bugs(), re.M):
        assert re.search(r" (`test_\w+\.py::\w+`|`[A-Z]\w+\.[A-Z]\w+`|No test yet\.)$", line), line


def test_the_known_issues_are_the_tests_that_are_expected_to_fail():
    marked = {
        f"{file.name}::{name}"
        for file in Path(__file__).parents[1].rglob("test_*.py")
        for name in re.findall(r"^@known_issue\n(?:(?!def ).*\n)*def (\w+)", file.read_text(), re.M)
    }
    assert set(re.findall(r"`(test_\w+\.py::\w+)`", known_bugs_and_limits())) == marked


def test_the_known_issues_are_the_cpp_tests_that_expect_a_failure():
    test = re.compile(r"^TEST(?:_F|_P)?\(\s*(\w+),\s*(\w+)\) \{$(.*?)^\}", re.M | re.S)
    marked = {
        f"{suite}.{name}"
        for file in ROOT.glob("tests/**/*.cpp")
        for suite, name, body in test.findall(file.read_text())
        if "EXPECT_NONFATAL_FAILURE" in body
    }
    assert set(re.findall(r"`([A-Z]\w+\.[A-Z]\w+)`", known_bugs_and_limits())) == marked


def test_the_journals_index_names_every_entry():
    named = re.findall(r"\]\(([\w.-]+\.md)\)", (ROOT / "journal/README.md").read_text())
    assert {*named, "README.md"} == {file.name for file in ROOT.glob("journal/*.md")}


def test_every_link_in_the_manual_leads_to_a_page_and_its_heading():
    def anchors(page):
        prose = re.sub(r"```.*?```", "", page.read_text(), flags=re.S)
        headings = re.findall(r"^#+ (.*)", prose, re.M)
        return {"", *(re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in headings)}

    patterns = "*.md", "docs/**/*.md", "rig/*.md", "scenarios/*.md", "tests/*.md", "tools/*/*.md"
    for page in (page for pattern in patterns for page in ROOT.glob(pattern)):
        for file, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
            assert anchor in anchors(page.parent / file if file else page), (page, file, anchor)
