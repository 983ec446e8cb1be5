"""Runs the `sql` blocks of a manual page with DuckDB, and compares each result with its table.

Usage: python3 tools/check_queries.py PAGE.md

A block without a table right after it must return no rows. Any date equals any other.
"""

import re
import sys
from pathlib import Path

import duckdb

BLOCK_PATTERN = re.compile(r"```sql\n(.*?)```\n\n((?:\|[^\n]*\n)*)", re.DOTALL)


def normalize_cell(value: object) -> str:
    """Returns the text of a table's cell."""
    return re.sub(r"^\d{4}-\d\d-\d\d$", "DATE", str(value).strip())


def main() -> None:
    """Exits with 1 at the first difference, or if no block has a table."""
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    blocks = BLOCK_PATTERN.findall(Path(sys.argv[1]).read_text(encoding="utf-8"))
    for query, table in blocks:
        lines = table.splitlines()[2:]
        expected = [list(map(normalize_cell, line.split("|")[1:-1])) for line in lines]
        rows = connection.execute(query).fetchall()
        if (actual := [list(map(normalize_cell, row)) for row in rows]) != expected:
            sys.exit(f"{query}returned {actual}, but the page shows {expected}")
    if not any(table for _, table in blocks):
        sys.exit(f"{sys.argv[1]} has no query with a result")
    print(f"{len(blocks)} queries match {sys.argv[1]}")


if __name__ == "__main__":
    main()
