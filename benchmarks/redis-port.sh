#!/usr/bin/env bash
# Times a sidecar's Redis port beside Valkey, on the same rows and with the same client.
# Needs Valkey 9 on the PATH. Usage: redis-port.sh [RUNS [SECONDS [FIRST_PORT]]]
set -euo pipefail
runs=${1:-3} seconds=${2:-2} base=${3:-12500} rows=100000
bin=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin
work=$(mktemp -d)
valkeys=()
trap '"$bin/tidemark" local down --dir "$work/cluster" >&2; kill "${valkeys[@]}"; rm -rf "$work"' EXIT

# The rig's rows, under the numbered keys that the client can draw.
"$bin/rig" table "$work/table" --rows $rows
awk -F'"' -v OFS='"' '{ $4 = sprintf("u%012d", NR - 1); print }' "$work"/table/* >"$work/rows.jsonl"

"$bin/tidemark" local up --dir "$work/cluster" --origins 1 --relays 0 --subscribers 1 --port-base "$base" >&2
"$bin/tidemark" publish "$work/rows.jsonl" --at 0 --wait --origin "http://127.0.0.1:$((base + 2))" >&2
declare -A ports=([tidemark]=$((base + 13)))

# The sidecar has up to four threads, so Valkey is also run with four.
for threads in 1 4; do
  port=$((base + 20 + threads))
  ports["valkey-$threads"]=$port
  valkey-server --bind 127.0.0.1 --port $port --save '' --dir "$work" --io-threads $threads >/dev/null &
  valkeys+=($!)
  until valkey-cli -p $port ping &>/dev/null; do sleep 0.1; done
  awk -F'"' '{ printf "HSET %s", $4; for (i = 8; i < NF; i += 2) printf " %s", $i; printf "\r\n" }' \
    "$work/rows.jsonl" | valkey-cli -p $port --pipe >&2
done

sample() {
  seq -f 'HGETALL u%012g' 0 100 $((rows - 1)) | valkey-cli -p "$1" | paste - - | sort | cksum
}
for server in valkey-1 valkey-4; do
  [[ $(sample "${ports[$server]}") == "$(sample "${ports[tidemark]}")" ]] || {
    echo "$server and tidemark hold different rows" >&2
    exit 1
  }
done

# Arguments: the server, the depth of the pipeline, and the command.
measure() {
  valkey-benchmark -p "${ports[$1]}" -c 50 --threads 4 -P "$2" -r $rows --duration "$seconds" \
    --precision 3 "${@:3}" | tr '\r' '\n' |
    awk -v name="server=$1 pipeline=$2 command=$3" '
      /% <= / && $1 + 0 >= 99.9 && !tail { tail = $3 }
      /throughput summary/ { printf "%s per_second=%d p999_ms=%s\n", name, $3, tail }'
}
for run in $(seq 0 "$runs"); do
  for command in "HGET u__rand_int__ seen" "HGETALL u__rand_int__"; do
    for depth in 1 16; do
      for server in tidemark valkey-1 valkey-4; do
        # Run 0 is for the JIT compiler.
        if ((run > 0)) || [[ $server == tidemark ]]; then
          # shellcheck disable=SC2086 # The command is several words.
          echo "run=$run $(measure $server $depth $command) load=$(cut -d' ' -f1 /proc/loadavg)"
        fi
      done
    done
  done
done
