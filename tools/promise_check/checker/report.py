"""The result of a check."""

from collections import Counter, defaultdict

MAX_PRINTED_VIOLATION_COUNT = 3


class Report:
    """Counts the comparisons of each named check, and collects those that fail."""

    def __init__(self) -> None:
        self.comparison_counts: Counter[str] = Counter()
        self.violations: defaultdict[str, list[str]] = defaultdict(list)
        self.statistics: Counter[str] = Counter()

    def check_condition(self, check_name: str, condition: object, *evidence: object) -> bool:
        """Records `evidence` as a violation unless `condition` holds, and returns `condition`."""
        self.comparison_counts[check_name] += 1
        if not condition:
            self.violations[check_name].append(" ".join(f"{item!s:.700}" for item in evidence))
        return bool(condition)

    def format_summary(self) -> str:
        """Returns the statistics, a line per check and the first violations."""
        lines = [f"{name}: {count}" for name, count in sorted(self.statistics.items())]
        for name, count in sorted(self.comparison_counts.items()):
            violations = self.violations.get(name, [])
            lines.append(f"{name:<20}{count:>8} comparisons{len(violations):>6} violations")
            lines += [f"    {text}" for text in violations[:MAX_PRINTED_VIOLATION_COUNT]]
        return "\n".join([*lines, "FAILED" if self.violations else "PASSED"])
