#!/usr/bin/env bash
# Usage: benchmarks/table-servers.sh [SERVERS [RATE [PORT_BASE]]]
# Times writes to a placed table against one that the origins hold, and then while a server is frozen, killed or emptied.
# Prints the processor seconds of each origin and server beside each run of 12 s.
set -euo pipefail
bin=$(dirname "$(readlink -f "$0")")/../bin
servers=${1:-6} rate=${2:-20000} base=${3:-17000}
dir=$(mktemp -d)
trap '"$bin/tidemark" local down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT

node() { jq -r --arg name "$1" ".nodes[] | select(.name == \$name) | .$2" "$dir/cluster.json"; }

ticks() {
  for name in origin-{1,2,3} table-server-{2,3}; do
    awk '{ printf "%d ", $14 + $15 }' "/proc/$(node "$name" pid)/stat"
  done
}

# Usage: measure LABEL TABLE [FAULT...]. The fault comes in the middle of the run.
measure() {
  local before figures
  before=$(ticks)
  (($# < 3)) || (sleep 6 && "${@:3}" >/dev/null) &
  figures=$("$bin/rig" writes --table "$2" --rate "$rate" --warm-up 3s --duration 9s)
  wait
  echo "$1: ${figures%, in the median*}; cpu$(awk '{ for (i = 1; i <= 5; i++) printf " %.1f", ($(i + 5) - $i) / 100 }' <<<"$before $(ticks)")"
}

await_health() {
  until curl -sf "$(node table-server-1 http)/readyz" >/dev/null && "$bin/tidemark" check --table placed >/dev/null; do sleep 0.2; done
}

empty() {
  kill -KILL "$(node table-server-1 pid)"
  rm -rf "$dir/table-server-1"
  "$bin/tidemark" local start --dir "$dir" table-server-1
}

"$bin/tidemark" local up --dir "$dir" --port-base "$base" --relays 1 --subscribers 1 --table-servers "$servers" --table placed,own >/dev/null
TIDEMARK_ORIGIN=$(jq -r .origin "$dir/cluster.json")
export TIDEMARK_ORIGIN
"$bin/tidemark" table create own --no-builds >/dev/null
"$bin/tidemark" table create placed --no-builds --placed >/dev/null
for table in own placed placed; do
  measure warm-up "$table" >/dev/null
done
measure "held by the origins" own
measure placed placed
measure "a server frozen" placed kill -STOP "$(node table-server-1 pid)"
kill -CONT "$(node table-server-1 pid)"
await_health
measure "a server killed and emptied" placed empty
await_health
"$bin/tidemark" check --table placed
