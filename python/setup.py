"""Generates the package keelrow.v1 from the schema, as a part of each build."""

import subprocess
import sys
from pathlib import Path

from setuptools import setup
from setuptools.command.build_py import build_py

SCHEMA = Path(__file__).resolve().parent.parent / "api/src/main/proto"


class BuildWithSchema(build_py):
    def run(self) -> None:
        super().run()
        kinds = ("python", "grpc_python", "mypy", "mypy_grpc")
        outputs = [f"--{kind}_out={self.build_lib}" for kind in kinds]
        protoc = [sys.executable, "-m", "grpc_tools.protoc", f"-I{SCHEMA}"]
        subprocess.run([*protoc, *outputs, *sorted(SCHEMA.rglob("*.proto"))], check=True)
        Path(self.build_lib, "keelrow/v1/__init__.py").touch()


setup(cmdclass={"build_py": BuildWithSchema})
