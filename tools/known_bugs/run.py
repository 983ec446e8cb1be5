"""Runs the expected-failure scripts of the known issues.

A script exits with 1 if its bug shows, with 0 if it does not, and with 2 if its setup fails.
The scripts depend on timing, so only `--strict` turns an outcome into a failure.
"""

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = SCRIPT_DIRECTORY.parents[1]
TIMEOUT_S = 240
JOB_COUNT = 4
# The shell stays as process 1, so its exit ends every process of the script.
NAMESPACE_COMMAND = [
    "unshare",
    # Some scripts set group IDs, which needs real root.
    *([] if os.geteuid() == 0 else ["--map-root-user"]),
    *["--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c"],
    'ip link set lo up || exit 2; "$@"; exit $((100 + $?))',
    "sh",
]
OUTCOME_BY_EXIT_CODE = {100: "XPASS", 101: "XFAIL"}


def find_scripts() -> dict[Path, str]:
    """Returns each script's bug ID, which must be among the known issues."""
    known_issues = (REPOSITORY / "docs/known-issues.md").read_text()
    bug_ids = {}
    for path in sorted(SCRIPT_DIRECTORY.glob("*/*.py")):
        if match := re.match(r"([a-z]\d+)_", path.name):
            bug_id = bug_ids[path] = match[1].upper()
            if not re.search(rf"\b{bug_id}\b", known_issues):
                sys.exit(
                    f"docs/known-issues.md does not list {bug_id}, the bug of {path}"
                )
    return bug_ids


def run_script(path: Path, bug_id: str) -> str:
    """Prints and returns the outcome of the script at `path`."""
    try:
        result = subprocess.run(
            [*NAMESPACE_COMMAND, sys.executable, "-B", path],
            cwd=REPOSITORY,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
            timeout=TIMEOUT_S,
            check=False,
        )
        outcome = OUTCOME_BY_EXIT_CODE.get(result.returncode, "ERROR")
        summary = result.stdout.strip().rpartition("\n")[2]
    except subprocess.TimeoutExpired:
        outcome, summary = "ERROR", f"the timeout of {TIMEOUT_S} s expired"
    print(f"{outcome} {bug_id}: {summary}", flush=True)
    return outcome


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bug_ids", nargs="*", help="run only these bugs' scripts")
    parser.add_argument(
        "--strict", action="store_true", help="exit with 1 unless every bug shows"
    )
    arguments = parser.parse_args()
    scripts = find_scripts()
    if unknown_ids := set(arguments.bug_ids) - set(scripts.values()):
        parser.error(f"no script exists for {sorted(unknown_ids)}")
    if arguments.bug_ids:
        scripts = {
            path: bug_id
            for path, bug_id in scripts.items()
            if bug_id in arguments.bug_ids
        }
    with ThreadPoolExecutor(JOB_COUNT) as executor:
        outcomes = set(executor.map(run_script, scripts, scripts.values()))
    return int(arguments.strict and not outcomes <= {"XFAIL"})


if __name__ == "__main__":
    sys.exit(main())
