"""`switchback-sdk`: only what runs inside an app. It takes all that it can from ../pyproject.toml."""

import re
import sysconfig
import tomllib
from pathlib import Path

from setuptools import Extension, find_packages, setup

ROOT = Path(__file__).resolve().parent.parent
WHOLE = tomllib.loads((ROOT / "pyproject.toml").read_text("utf-8"))
PROJECT = WHOLE["project"]
PACKAGES = "switchback.node", "switchback.wire"
MODULES = "clock", "config", "errors", "formats", "spans", "timing", "agent.middleware", "agent.openfeature"
STABLE_ABI = not sysconfig.get_config_var("Py_GIL_DISABLED")

setup(
    name="switchback-sdk",
    version=PROJECT["version"],
    description="Switchback's SDK and middleware, without its servers and commands",
    python_requires=PROJECT["requires-python"],
    install_requires=[
        each for each in PROJECT["dependencies"] if re.match(r"(backports\.zstd|msgspec)\b", each)
    ],
    extras_require={"openfeature": PROJECT["optional-dependencies"]["openfeature"]},
    package_dir={"": "../src"},
    packages=find_packages(ROOT / "src", include=[f"{package}*" for package in PACKAGES]),
    py_modules=[f"switchback.{module}" for module in MODULES],
    package_data={"switchback.node": ["../py.typed", "*.pyi"]},
    ext_modules=[
        Extension(each["name"], [str(ROOT / file) for file in each["sources"]], py_limited_api=STABLE_ABI)
        for each in WHOLE["tool"]["setuptools"]["ext-modules"]
        if each["name"].startswith(PACKAGES)
    ],
    options={"egg_info": {"egg_base": "."}, "bdist_wheel": {"py_limited_api": STABLE_ABI and "cp311"}},
)
