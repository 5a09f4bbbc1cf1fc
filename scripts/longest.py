"""Print tests/e2e/longest.json, the seconds of each long test in pytest's JUnit reports."""

import json
import sys
from xml.etree import ElementTree

LONG = 30


def main() -> None:
    cases = [case for report in sys.argv[1:] for case in ElementTree.parse(report).iter("testcase")]
    # Of two runs of a test, the slower sorts last and is kept.
    times = sorted((case.attrib["name"], round(float(case.attrib["time"]))) for case in cases)
    print(json.dumps({name: seconds for name, seconds in times if seconds >= LONG}, indent=0))


if __name__ == "__main__":
    main()
