"""A run's reason for ending, as people should read it. The stored reason may hold a whole traceback."""

import re

TRACEBACK = "Traceback (most recent call last):"
# Of a traceback. In the stack that a crash leaves, no comma follows the line's number.
_FRAME = re.compile(r'^ +File "(?P<file>.*)", line (?P<line>\d+)(?=,|$)', re.MULTILINE)
_INSTALLED = re.compile(r"^<|-packages/|/lib/python\d|/src/turncoat/")
_FOLDERS = re.compile(
    r"""(?<=["'])/[^\n"']*/  # of a path in quotes
    | (?<![\w.:/])/(?:[^\n"':;]*?/(?:bundle|files)/)?(?:[^\s/"']+/)+  # of a bare one
    """,
    re.VERBOSE,
)


def without_folders(text: str) -> str:
    """Each absolute path cut to its last name: where a machine keeps things is nothing to a reader."""
    return _FOLDERS.sub("", text)


def cause_of(reason: str) -> str:
    """The last exception in place of a traceback, with the line of the plug-in that it came through."""
    before, found, _ = reason.partition(TRACEBACK)
    if not found:  # a long one may have lost its start. The stack of a hang has its cause before it
        if not _FRAME.search(reason) or _FRAME.match(reason.rstrip().rpartition("\n")[2]):
            return without_folders(reason)
        before = ""
    trace = reason.rpartition(TRACEBACK)[2]
    frames = list(_FRAME.finditer(trace))
    lines = trace[frames[-1].end() if frames else 0 :].splitlines()[1:]
    first = next((index for index, line in enumerate(lines) if line[:1].strip()), len(lines))
    own = [frame for frame in frames if not _INSTALLED.search(frame["file"])]
    where = f"({own[-1]['file'].rpartition('/')[2]}, line {own[-1]['line']})" if own else ""
    return without_folders(" ".join(filter(None, [before.strip(), "\n".join(lines[first:]).strip(), where])))
