#!/usr/bin/env bash
# Times `publish --merge` of one tag, for 1% of the rows and then for all, beside an export of the table.
# Usage: [PORT_BASE=21000] benchmarks/merge.sh [ROWS], with rows of about 1 KB.
set -euo pipefail
bin=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin
base=${PORT_BASE:-21000}
work=$(mktemp -d)
trap '"$bin/tidemark" local down --dir "$work/cluster" >/dev/null; rm -rf "$work"' EXIT
export TIDEMARK_ORIGIN=http://127.0.0.1:$((base + 2))

"$bin/rig" table "$work/rows" --rows "${1:-1000000}" >/dev/null
"$bin/tidemark" local up --dir "$work/cluster" --origins 1 --relays 0 --subscribers 0 --port-base "$base" >/dev/null
"$bin/tidemark" publish "$work/rows" --at 0 --wait &>/dev/null

for every in 100 1; do
  job=$work/job-$every
  "$bin/tidemark" cut --stamp "$job" >/dev/null
  awk -F'"' -v every="$every" 'NR % every == 0 { printf "{\"key\": \"%s\", \"tags\": {\"score\": \"0.%d\"}}\n", $4, NR + every }' \
    "$work"/rows/*.jsonl >"$job/scores.jsonl"
  TIMEFORMAT="export: %R s"
  time "$bin/tidemark" export --stamp "$job" --output "$work/export.jsonl" &>/dev/null
  TIMEFORMAT="merge into 1 row of $every: %R s, with %U s of the command's processor time"
  time "$bin/tidemark" publish "$job" --merge --wait &>/dev/null
done
