"""Builds the native modules. Everything else about the package is in pyproject.toml.

Each pair NAME.h and NAME.c in src/turncoat/kernels/c becomes the module turncoat.kernels._NAME.
NAME.h is what Python may call, in the plain declarations that cffi reads. A NAME.c without it uses
Python's own API.
"""

from pathlib import Path

from cffi import FFI
from setuptools import Extension, setup

SOURCES = Path("src/turncoat/kernels/c")
GENERATED = Path("build/generated")
# A product and a sum are fused only where the source says so, or bits would depend on the processor.
FLAGS = ["-O3", "-std=gnu11", "-ffp-contract=off", "-fno-math-errno", "-fno-strict-aliasing", "-Wall"]


def wrapper_of(name: str, module: str) -> Path:
    builder = FFI()
    builder.cdef((SOURCES / "status.h").read_text())
    builder.cdef((SOURCES / f"{name}.h").read_text() + "\nextern int isa_limit;\nint best_isa(void);")
    included = "isa.h", "bounds.h", f"{name}.h", f"{name}.c"
    builder.set_source(module, "".join(f'#include "{file}"\n' for file in included))
    GENERATED.mkdir(parents=True, exist_ok=True)
    wrapper = GENERATED / f"_{name}.c"
    builder.emit_c_code(str(wrapper))
    return wrapper


def native_module(name: str) -> Extension:
    module = f"turncoat.kernels._{name}"
    source = wrapper_of(name, module) if (SOURCES / f"{name}.h").exists() else SOURCES / f"{name}.c"
    return Extension(
        module,
        sources=[str(source)],
        include_dirs=[str(SOURCES)],
        depends=[str(path) for path in sorted(SOURCES.iterdir())],
        libraries=["m"],
        extra_compile_args=FLAGS,
    )


if __name__ == "__main__":
    of_system = [
        Extension(f"turncoat.system._{name}", [f"src/turncoat/system/c/{name}.c"])
        for name in ("file_calls", "preloaded")
    ]
    kernels = [native_module(source.stem) for source in sorted(SOURCES.glob("*.c"))]
    setup(ext_modules=[*of_system, *kernels], options={"build_ext": {"parallel": True}})
