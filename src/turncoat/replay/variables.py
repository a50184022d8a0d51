"""A replay may fail for want of a secret or a library, although the run is sound."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from turncoat.bundle.variables import unlike_in_replays
from turncoat.process.clean_process import CannotReproduce, Crashed
from turncoat.protocol.manifest import FormatError
from turncoat.results.files import BUNDLE
from turncoat.spec import PluginError, SpecError
from turncoat.spec.frozen.index import FOLDER, read_index
from turncoat.spec.frozen.libraries import other_versions


@contextmanager
def blaming_variables(run: Path) -> Iterator[None]:
    """For a block that replays the run."""
    try:
        yield
    except (FormatError, PluginError, SpecError, Crashed, CannotReproduce) as error:
        refuse_other_variables(run, str(error))
        raise


def refuse_other_variables(run: Path, problem: str) -> None:
    """If any may be the cause of a replay's problem."""
    frozen = read_index(run / BUNDLE / FOLDER)
    if lacking := frozen and " ".join(other_versions(frozen)):
        raise CannotReproduce(
            f"the run's plug-ins imported {lacking}, which this machine lacks. Install that, and try again. "
            f"Without it: {problem.rstrip().rstrip('.')}"
        )
    if unlike := frozen and unlike_in_replays(frozen):
        raise CannotReproduce(
            f"a plug-in finds another value of the environment variable {' and of '.join(unlike)} than in "
            f"the run. Set it as it was, and try again. With this value: {problem.rstrip('.')}"
        )
