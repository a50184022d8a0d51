def start(
    unwatched: bytes,
    absent: bytes,
    is_replay: bool,
    shadow: bytes,
    is_for_first_lines: bool,
    own: bytes,
    diverted: bytes,
    barred: bytes,
    /,
) -> bool: ...
def outlast(signal: int, /) -> None: ...
