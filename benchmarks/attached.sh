#!/usr/bin/env bash
# Times the C reader beside LMDB on one core, with no changes arriving. It needs liblmdb-dev.
# Usage: benchmarks/attached.sh [CORE [ROWS [PORT]]], from the root of the checkout to measure.
set -euo pipefail
core=${1:-0} rows=${2:-1000000} port=${3:-7600}
work=$(mktemp -d)
shared=$(mktemp -d --tmpdir=/dev/shm)
pids=()
trap 'kill "${pids[@]}" 2>/dev/null || true; wait; rm -rf "$work" "$shared"' EXIT
export TIDEMARK_ORIGIN=http://127.0.0.1:$((port + 2))

# Starts a node with HTTP at the port $1, and waits until it is ready.
start() {
  bin/tidemark "${@:2}" --dir "$work/$2" --http "127.0.0.1:$1" 2>"$work/$2.log" &
  pids+=($!)
  until curl --silent --fail --output /dev/null "http://127.0.0.1:$1/readyz"; do
    kill -0 $! || { cat "$work/$2.log" >&2 && exit 1; }
    sleep 0.1
  done
}

make --silent -C clients/c "OUT=$work" "$work/versus-lmdb"
bin/rig table "$work/table" --rows "$rows" >/dev/null
start $((port + 2)) origin --listen "127.0.0.1:$port"
bin/tidemark publish "$work/table" --at 0 >/dev/null
start $((port + 3)) subscriber --name agent --share "$shared/tables"
taskset -c "$core" "$work/versus-lmdb" "$shared/tables" "$shared/lmdb"
