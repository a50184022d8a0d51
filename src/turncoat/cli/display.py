"""What a run looks like in a terminal: one live line while it goes, and its result at the end.

Reasons and names come from users and their files, so they are printed as plain text, never as markup.
"""

import time
from pathlib import Path
from typing import Self

from rich.console import Console
from rich.live import Live
from rich.text import Text

from turncoat.process.clean_process import hearers_of_waits
from turncoat.protocol.lead import Status
from turncoat.results.files import Progress, Scores, Summary
from turncoat.spec import Spec

LIVE_EVERY_S = 0.2
UNSAID_S = 3.0  # of a command's start
LOGGED_EVERY_S = 5.0  # when the output is a file or a pipe
MAX_FIGURES_SHOWN = 12
MAX_IDS_SHOWN = 12


def plain(text: str) -> str:
    """Text without the control characters that a terminal would obey."""
    return "".join(char if char.isprintable() or char == "\n" else " " for char in text)


def duration(seconds: float) -> str:
    minutes, seconds = divmod(round(seconds), 60)
    hours, minutes = divmod(minutes, 60)
    return f"{hours}:{minutes:02}:{seconds:02}" if hours else f"{minutes}:{seconds:02}"


def progress_line(spec: Spec, status: Status, progress: Progress) -> str:
    parts = [f"step {progress.step}/{spec.steps}"]
    if status.state != "running":
        parts.append(status.state)
    elif speed := progress.steps_per_s:
        parts += [f"{speed:.2f} steps/s", f"{duration((spec.steps - progress.step) / speed)} left"]
    if (loss := progress.loss if progress.train_loss is None else progress.train_loss) is not None:
        parts.append(f"loss {loss:.3f}")
    if progress.accuracy is not None:
        parts.append(f"accuracy {progress.accuracy:.1%}")
    parts += [f"{name} {text}" for name, text in _figures(progress, 1).items()]
    if progress.inputs:
        parts += [f"inputs {progress.inputs}/{spec.drawn}", f"convicted {progress.convictions}"]
    return plain("  ".join([*parts, status.reason]).rstrip())


class LiveLine:
    """On standard error, so that standard output holds only the result."""

    def __init__(self) -> None:
        self._console = Console(stderr=True)
        self._live = Live(console=self._console, transient=True, auto_refresh=False)
        self._shown_at = time.monotonic()

    def __enter__(self) -> Self:
        if self._console.is_terminal:
            self._live.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._live.stop()

    @property
    def is_due(self) -> bool:
        pause_s = LIVE_EVERY_S if self._console.is_terminal else LOGGED_EVERY_S
        return time.monotonic() - self._shown_at >= pause_s

    def say(self, text: str) -> None:
        """A line that stays."""
        self._console.print(Text(plain(text)), soft_wrap=True)

    def write(self, line: Text) -> None:
        self._shown_at = time.monotonic()
        if self._console.is_terminal:
            self._live.update(line, refresh=True)
        else:
            self._console.print(line, soft_wrap=True)


class WaitDisplay(LiveLine):
    """Says what the command waits for, once it has taken a while."""

    def __enter__(self) -> Self:
        self._began, self._has_said = time.monotonic(), False
        hearers_of_waits.append(self._show_wait)
        return super().__enter__()

    def __exit__(self, *_: object) -> None:
        hearers_of_waits.remove(self._show_wait)
        super().__exit__()

    def _show_wait(self, task: str) -> None:
        if (took_s := time.monotonic() - self._began) >= UNSAID_S and (self.is_due or not self._has_said):
            self._has_said = True
            self.write(Text(f"{task} ({duration(took_s)})"))


class ProgressDisplay(WaitDisplay):
    def __init__(self, spec: Spec) -> None:
        super().__init__()
        self._spec = spec
        self._state = ""

    def show(self, status: Status, progress: Progress) -> None:
        if status.state != self._state or self.is_due:
            self._state = status.state
            style = "yellow" if status.state == "stalled" else ""
            self.write(Text(progress_line(self._spec, status, progress), style))


class FetchDisplay(LiveLine):
    def __init__(self, job_id: str) -> None:
        super().__init__()
        self._job_id, self._began = job_id, time.monotonic()

    def show(self, size_bytes: int) -> None:
        if self.is_due:
            took = duration(time.monotonic() - self._began)
            self.write(Text(f"job {self._job_id}: {size_bytes / 1e6:,.0f} MB fetched in {took}"))


def summary_text(summary: Summary, out: Path) -> str:
    convicted = sorted({conviction.worker for conviction in summary.convicted})
    ids = ", ".join(map(str, convicted[:MAX_IDS_SHOWN])) + (", ..." if len(convicted) > MAX_IDS_SHOWN else "")
    guilty = len(set(convicted) & set(summary.attackers))
    rows = {
        "reason": summary.reason,
        "accuracy": percent(summary.accuracy),
        "backdoor": percent(summary.backdoor_rate),
        **_figures(summary, MAX_FIGURES_SHOWN),
        "speed": summary.steps_per_s and f"{summary.steps_per_s:.2f} steps/s",
        "convicted": f"{guilty} of {len(summary.attackers)} attackers and "
        f"{len(summary.honest_convicted)} honest workers" + (f" ({ids})" if ids else ""),
        "honest inputs": summary.honest_included is not None and f"{summary.honest_included:.1%} admitted",
        "attackers": summary.worst_attacker_share and f"up to {summary.worst_attacker_share:.1%} of a step",
        "model hash": summary.model_hash,
        "folder": out,
    }
    lines = [f"{summary.name}: {summary.state} after {summary.steps} steps"]
    width = max(14, *map(len, rows))
    lines += [f"  {name:<{width}} {value}" for name, value in rows.items() if value]
    return plain("\n".join([*lines, *summary.notes]))


def _figures(scores: Scores, most: int) -> dict[str, str]:
    return {name: f"{value:.5g}" for name, value in [*scores.figures.items()][:most] if value is not None}


def percent(share: float | None) -> str | None:
    return None if share is None else f"{share:.2%}"
