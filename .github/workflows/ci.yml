name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 180
    strategy:
      fail-fast: false
      matrix:
        # Together they are all of `scripts/test`. One runner's disk would not hold the three builds.
        stage: [lint, unit, system]
    steps:
      - uses: actions/checkout@v4
        with:
          # The upgrade test builds earlier commits.
          fetch-depth: 0
      - run: rustup toolchain install 1.95 --profile minimal && rustup default 1.95
      - uses: actions/cache@v4
        with:
          path: ~/.cache/weir
          key: ${{ matrix.stage }}-${{ hashFiles('scripts/test', 'docs/upgrades.md', 'tests/**/requirements.txt') }}
      - run: scripts/test ${{ matrix.stage }}

  advisories:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: EmbarkStudios/cargo-deny-action@v2
        with:
          command: check advisories
