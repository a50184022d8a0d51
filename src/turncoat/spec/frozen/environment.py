"""A plug-in gets the variables that its spec names, with the run's values, and those of its machine.

All others are removed, so no result depends on one. Whoever has set one may yet believe that it counts. So a
call fails if the plug-in asks for it, or spells its name and leaves the asking to other code.
"""

import hashlib
import json
import os
import re
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from functools import cache
from traceback import walk_stack
from typing import Any

from turncoat.spec.frozen.index import Frozen

OF_THE_MACHINE = re.compile(
    r"PATH|HOME|USER|LOGNAME|SHELL|SHLVL|TERM|(OLD)?PWD|_|TMPDIR|TZ|LANG|LD_PRELOAD|LD_LIBRARY_PATH"
    r"|(PYTHON|LC_)[A-Z]+|(TURNCOAT_TEST|XDG|MALLOC)_\w+|\w+_(NUM_THREADS|VISIBLE_DEVICES)|GLIBC_TUNABLES"
    r"|(TORCH|HF)_HOME|(HF|HUGGINGFACE)_HUB_CACHE|HF_HUB_OFFLINE|NPY_\w+_CPU_FEATURES|OPENBLAS_CORETYPE"
    r"|ATEN_CPU_CAPABILITY|ONEDNN_MAX_CPU_ISA|MKL_CBWR|CUBLAS_WORKSPACE_CONFIG"
    r"|TURNCOAT_(BARRED|CLUSTER|HANG_LIMIT_S|IN_SANDBOX|LABELS|MAKES_STEPS_OF|OWN_PROCESS|RUN_FOLDER)"
    r"|TURNCOAT_(SCRATCH_OF|SHARED|SPECS_WITH_KEYS|TOKEN|UNPINNED_NUMPY|VISIBLE_GPUS|WATCH)"
)
# These stay, though not for a plug-in's own code.
OF_LIBRARIES = re.compile(
    r"(HF|TRANSFORMERS|TOKENIZERS|(PY)?TORCH[A-Z]*|TRITON|CUDA|CUDNN|NVIDIA|MKL|[KG]?OMP|OPENBLAS|SSL)_\w+"
    r"|MPL[A-Z]+|CC|CXX|CPATH|LIBRARY_PATH|CONDA_PREFIX|WANDB_MODE|\w+_CA_BUNDLE|(?i:\w+_proxy)"
)
# Shells set these unasked, and any code has such words.
PLAIN_WORDS = re.compile(r"NAME|HOST|GROUP|MAIL|EDITOR|PAGER|LESS|DISPLAY|COLUMNS|LINES|LANGUAGE|CI")
USUAL_PLACES = re.compile(r"(HOME|TMPDIR|TORCH_HOME|HUGGINGFACE_HUB_CACHE)$|XDG_")  # of any computer
PREFIX = re.compile(r"""["']([A-Z][A-Z0-9_]+)["']""")
PASSING_ON = frozenset({"os", "posixpath", "collections", "_collections_abc", "string", "copy"})
NATIVE_EVENTS = frozenset({"subprocess.Popen", "os.system", "os.posix_spawn", "ctypes.dlsym"})
HOOKS = ("turncoat.spec.frozen.", "turncoat.system.os_calls")
PACKAGE = f"{os.path.dirname(os.path.dirname(os.path.dirname(__file__)))}/"


def unnamed(names: Iterable[str], frozen: Frozen) -> set[str]:
    return {it for it in names if not OF_THE_MACHINE.fullmatch(it)} - {*(frozen.env or ()), *frozen.passed}


@cache
def slow_hash(variable: str, value: str) -> str:
    """Reports compare those of any two runs, so the salt cannot be a run's own."""
    salt = os.fsencode(f"turncoat variable {variable}")
    return hashlib.scrypt(os.fsencode(value), salt=salt, n=1 << 14, r=8, p=1, dklen=16).hex()


def other_values(frozen: Frozen, here: Mapping[str, str]) -> list[str]:
    """The variables that a job of 0.7.0 or before has only the hashes of, and that differ here.

    No hash stands for any absolute path, and up to 0.6.0 also for one that was unset.
    """

    def is_alike(name: str, digest: str) -> bool:
        if (value := here.get(name)) is None:
            return not (digest or frozen.is_ordered)
        return slow_hash(name, value) == digest if digest else value.startswith("/")

    hashed = frozen.variables.keys() - frozen.values if frozen.env is None else ()
    return sorted(name for name in hashed if not is_alike(name, frozen.variables[name]))


def restore_variables(values: Mapping[str, str | None]) -> None:
    """One that was unset may now name a place that libraries need on this computer."""
    for name, value in values.items():
        if value is not None:
            os.environ[name] = value
        elif not USUAL_PLACES.match(name):
            os.environ.pop(name, None)


class Withheld:
    """The variables that a process is denied. `texts` gives the plug-in's, whose code lies below `root`."""

    def __init__(
        self, frozen: Frozen, root: str, texts: Callable[[], Iterable[str]], refuse: Callable[[str], None]
    ) -> None:
        self._frozen, self._root, self._texts, self._refuse = frozen, f"{root}/", texts, refuse
        self._here: set[str] = set()
        self._set_by_author = unnamed(frozen.withheld or (), frozen)

    def remove(self) -> None:
        """Also for native code and programs."""
        self._here = unnamed(os.environ, self._frozen)
        for name in (it for it in self._here if not OF_LIBRARIES.fullmatch(it)):
            del os.environ[name]
        if self._frozen.withheld is None:
            self._set_by_author = {*self._here}

    def watch(self) -> None:
        """For good."""
        withheld = self

        class Watched(os._Environ[Any]):
            def __iter__(self) -> Iterator[Any]:
                hidden = withheld._on_copy()
                return (name for name in super().__iter__() if os.fsdecode(name) not in hidden)

            def __getitem__(self, name: Any) -> Any:
                if isinstance(name, str | bytes):
                    withheld._on_lookup(os.fsdecode(name))
                return super().__getitem__(name)

            def __setitem__(self, name: Any, value: Any) -> None:
                super().__setitem__(name, value)
                for names in (withheld._here, withheld._set_by_author):
                    names.discard(os.fsdecode(name))

            def __reduce__(self) -> tuple[type, tuple[dict[Any, Any]]]:
                return dict, (self.copy(),)

        os.environ.__class__ = os.environb.__class__ = Watched

    def on_native_code(self) -> None:
        if not caller(sys.stdlib_module_names).startswith(PACKAGE):
            self._refuse_any(self._set_by_author & self._words())

    def _on_lookup(self, name: str) -> None:
        if name in self._here or name in self._set_by_author:
            if (file := caller(PASSING_ON)).startswith(self._root):
                self._refuse_any({name} & self._set_by_author)
                raise KeyError(name)
            if _is_librarys(file):
                self._refuse_any({name} & self._set_by_author & self._words())

    def _on_copy(self) -> set[str]:
        """Returns those that it is to lack. Settings are found in any letter case, or by their prefix."""
        if _is_librarys(file := caller(PASSING_ON)):
            parts = {part for word in self._words() for part in word.upper().split("_")}
            prefixes = tuple(f"{it.rstrip('_')}_" for text in self._texts() for it in PREFIX.findall(text))
            spelt = {it for it in self._set_by_author if parts.issuperset(it.upper().split("_"))}
            sought = (it for it in self._set_by_author if it.startswith(prefixes))
            spelt.update(it for it in sought if not OF_LIBRARIES.fullmatch(it))
            self._refuse_any({it for it in spelt if not PLAIN_WORDS.fullmatch(it)})
        return self._here | self._set_by_author if file.startswith(self._root) else set()

    def _words(self) -> set[str]:
        return set[str]().union(*map(_words_in, self._texts()))

    def _refuse_any(self, names: Collection[str]) -> None:
        if names:
            env, secrets = (
                json.dumps([*named, *sorted(names)])
                for named in (self._frozen.env or (), self._frozen.passed)
            )
            self._refuse(
                f"{' and '.join(sorted(names))} is set, but a plug-in gets only the environment variables "
                f"that its spec names. Add `env = {env}`, or `secrets = {secrets}` to record no value."
            )


def caller(skipped: Collection[str]) -> str:
    """The file of the nearest code that is neither of these modules nor a hook of ours."""
    for frame, _ in walk_stack(sys._getframe(1)):
        module = str(frame.f_globals.get("__name__"))
        if module.partition(".")[0] not in skipped and not module.startswith(HOOKS):
            return "" if module.partition(".")[0] in sys.stdlib_module_names else frame.f_code.co_filename
    return ""


def _is_librarys(file: str) -> bool:
    """Or the plug-in's. Python and Turncoat ask only for themselves."""
    return bool(file) and not file.startswith(PACKAGE)


@cache
def _words_in(text: str) -> frozenset[str]:
    return frozenset(re.findall(r"\w+", text))
