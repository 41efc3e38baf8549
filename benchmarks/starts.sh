#!/usr/bin/env bash
# Runs starts.py on several tables side by side, each on its own cores of 32: see docs/benchmarks.md.
# Usage: benchmarks/starts.sh FOLDER restarts|cold [--prepare], as root, from the root of the checkout to measure.
# HOLLOW=1 adds Hollow to the restarts.
set -euo pipefail
folder=$1 prepare=${3:-}
starts=$(dirname "$(readlink -f "$0")")/starts.py
work=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$work"' EXIT
port=${PORT_BASE:-7600}
# A disk remembers its origin's address, which must not be another table's later.
[[ ! $prepare ]] || port=$((port + 100))

# Takes the cores, the table's name and the arguments of starts.py. Nodes work on copies in memory.
site() {
  local own=$work/$2-$1
  port=$((port + 10))
  if [[ $prepare ]]; then
    PORT_BASE=$port "$starts" "$folder/$2" "${@:3}" --prepare 2>"$own.log" | sed "s/^/$2: /" >"$own.out" &
    return
  fi
  mkdir "$own"
  ln -s "$folder/$2"/{*-fresh,*-late,*-aged,hollow,next,Embedded.class} "$own"
  PORT_BASE=$port taskset -c "$1" "$starts" "$own" "${@:3}" 2>"$own.log" | sed "s/^/$2: /" >"$own.out" &
}

large=10000000 small=(20000000 --shape SMALL)
if [[ $2 == cold ]]; then
  site 0-10 large $large cold --mbit 1000 --rate 20000 --hosts agent,embedded
  site 11-15 small "${small[@]}" cold --mbit 200 --hosts agent,embedded
  site 16-26 rewritten 2500000 rollout --mbit 300 --hosts embedded
elif [[ $prepare ]]; then
  site 0-31 large $large fresh late ${HOLLOW:+hollow}
  site 0-31 small "${small[@]}" fresh late ${HOLLOW:+hollow}
else
  site 0-7 large $large late
  site 8-15 large $large fresh
  site 16-22 small "${small[@]}" late ${HOLLOW:+hollow}
  site 23-27 small "${small[@]}" fresh
  [[ ! ${HOLLOW:-} ]] || site 28-31 large $large hollow
fi
wait
grep -h -A20 Traceback "$work"/*.log || true
cat "$work"/*.out
