#!/usr/bin/env bash
# How long writes wait while each of three origins is replaced, so at least once the leader.
# Usage: [PORT_BASE=21000] benchmarks/members.sh. It needs python3.
set -euo pipefail
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
base=${PORT_BASE:-21000}
work=$(mktemp -d)
started=()
trap 'kill -KILL "${started[@]}" 2>/dev/null || true; bin/tidemark local down --dir "$work/cluster" >/dev/null; rm -rf "$work"' EXIT

bin/rig table "$work/table" --rows 20000 >/dev/null
bin/tidemark local up --dir "$work/cluster" --relays 1 --subscribers 1 --port-base "$base" >/dev/null
TIDEMARK_ORIGIN=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["origin"])' <"$work/cluster/cluster.json")
export TIDEMARK_ORIGIN
for n in 1 2 3; do
  port=$((base + 100 + 10 * n))
  bin/tidemark origin --name "new-$n" --dir "$work/new-$n" --listen "127.0.0.1:$port" --http "127.0.0.1:$((port + 2))" \
    --join "$TIDEMARK_ORIGIN" >"$work/new-$n.log" 2>&1 &
  started+=($!)
done
bin/tidemark publish "$work/table" --at 0 --wait >/dev/null

bin/rig writes --origin "$TIDEMARK_ORIGIN" --rows 20000 --rate 2000 --warm-up 6s --duration "${DURATION:-30s}" &
writes=$!
started+=("$writes")
sleep 9
for n in 1 2 3; do
  bin/tidemark origins add "new-$n=127.0.0.1:$((base + 100 + 10 * n))" >/dev/null
  TIDEMARK_ORIGIN+=,http://127.0.0.1:$((base + 102 + 10 * n))
  bin/tidemark origins remove "origin-$n" >/dev/null
done
kill -0 "$writes" || echo "The writes ended before the changes did: raise DURATION."
wait "$writes"
