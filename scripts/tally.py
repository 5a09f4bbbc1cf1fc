"""Print one closing line for the JUnit reports of GoogleTest and pytest, and exit 1 on failure."""

import argparse
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree


def outcome(case: ElementTree.Element) -> str:
    tags = {child.tag for child in case}
    if tags & {"failure", "error"}:
        return "failed"
    return "skipped" if "skipped" in tags or case.get("status") == "notrun" else "passed"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--status", type=int, default=0, help="not 0 if some step failed")
    parser.add_argument("folders", type=Path, nargs="+")
    arguments = parser.parse_args()
    reports = [report for folder in arguments.folders for report in folder.glob("*.xml")]
    counts = Counter(
        outcome(case) for report in reports for case in ElementTree.parse(report).iter("testcase")
    )
    # A program that crashes leaves no report.
    failed = max(counts["failed"], int(arguments.status != 0))
    print(f"{counts['passed']} passed, {failed} failed, {counts['skipped']} skipped")
    return int(failed > 0 or counts["passed"] == 0)


if __name__ == "__main__":
    sys.exit(main())
