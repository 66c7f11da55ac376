# All checks are in .ci/run, so that they are the same here and on a contributor's machine.
name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.event_name }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

jobs:
  check:
    runs-on: ubuntu-24.04
    timeout-minutes: 360
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
          # The tests of upgrades build earlier commits.
          fetch-depth: 0
      - name: Install the oldest Rust that Swell supports
        run: |
          version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
          rustup toolchain install "$version" --profile minimal --component rustfmt,clippy
          rustup default "$version"
      - name: Install a C compiler for aarch64 and strace, and raise the cap on socket buffers
        run: |
          sudo apt-get update && sudo apt-get install -y gcc-aarch64-linux-gnu strace
          sudo sysctl -p deploy/60-swell.conf
      # Namespaces and mounts need root. A check that is skipped fails the run.
      - run: sudo --preserve-env env "PATH=$PATH" "HOME=$HOME" .ci/run $JOBS
        env:
          JOBS: ${{ (github.event_name == 'schedule' || github.event_name == 'workflow_dispatch') && 'nightly' || '' }}
          CI_NO_SKIPS: 1
          REQUIRE_AARCH64: 1
