# The tools with which `python/check` builds, lints and tests the package.
channels: [conda-forge]
dependencies:
  - python=3.12
  - grpcio-tools=1.78
  - mypy=1.20
  - mypy-protobuf=3.5
  - pip
  - ruff=0.16
  - setuptools
  - types-protobuf
