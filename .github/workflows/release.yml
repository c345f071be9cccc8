name: Release

on:
  push:
    tags: ["v*"]

permissions:
  contents: write

jobs:
  release:
    # The packages need the glibc of the machine that made them, or a newer one.
    runs-on: ubuntu-22.04
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install 1.95 --profile minimal --component llvm-tools && rustup default 1.95
      - run: sudo apt-get update && sudo apt-get install --yes umoci
      - run: scripts/guided-build
      - run: WEIR_BIN=target/release/weir scripts/release
      - name: The tag names the version that was built
        run: test -f "target/dist/weir-${GITHUB_REF_NAME#v}.tgz"
      - run: gh release create "$GITHUB_REF_NAME" --verify-tag --notes "See CHANGELOG.md before you upgrade." target/dist/*
        env:
          GH_TOKEN: ${{ github.token }}
