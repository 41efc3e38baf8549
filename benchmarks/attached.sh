#!/usr/bin/env bash
# Times attached readers on one core, with no changes arriving: C beside LMDB, Go, Python, and a JVM's first read.
# Usage: benchmarks/attached.sh [CORE [ROWS]], from the root of the checkout to measure. It needs liblmdb-dev and Go.
set -euo pipefail
core=${1:-0} rows=${2:-1000000}
work=$(mktemp -d)
shared=$(mktemp -d --tmpdir=/dev/shm)
trap 'rm -rf "$work" "$shared"' EXIT

make --silent -j4 -C clients/c "OUT=$work" all "$work/versus-lmdb"
(cd clients/go && CGO_LDFLAGS=-L$work GOCACHE=$work/cache go build -buildvcs=false -o "$work/go" ./internal/bench)
bin/rig reads share "$shared/tables" --rows "$rows"
bin/rig reads first "$shared/tables" --rows "$rows"
taskset -c "$core" "$work/versus-lmdb" "$shared/tables" "$shared/lmdb"
taskset -c "$core" "$work/go" "$shared/tables"
PYTHONPATH=clients/python TIDEMARK_LIBRARY=$work/libtidemark.so \
  taskset -c "$core" python3 -B clients/python/test/bench.py "$shared/tables"
