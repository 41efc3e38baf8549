#!/usr/bin/env bash
# Runs starts.py on several tables side by side, each on its own cores of 32: see docs/benchmarks.md.
# Usage: benchmarks/starts.sh FOLDER prepare|restarts|cold [FLAG...], as root, from the root of the checkout to measure.
# The flags go to starts.py. HOLLOW=1 adds Hollow to the restarts. A table that is not done in LIMIT seconds is stopped.
set -euo pipefail
folder=$1 step=$2 flags=("${@:3}")
starts=$(dirname "$(readlink -f "$0")")/starts.py
work=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$work"' EXIT
port=${PORT_BASE:-7600}
# A disk remembers its origin's address, which must not be another table's later.
[[ $step != prepare ]] || port=$((port + 100))

# Takes the cores, the table's name and the arguments of starts.py. Nodes work on copies in memory.
site() {
  local own=$work/$2-$1 home=$folder/$2
  port=$((port + 10))
  if [[ $step != prepare ]]; then
    home=$own
    mkdir "$own"
    ln -s "$folder/$2"/{*-fresh,*-late,*-aged,hollow,next,Embedded.class} "$own"
  fi
  PORT_BASE=$port timeout --verbose "${LIMIT:-900}" taskset -c "$1" python3 -u "$starts" "$home" "${@:3}" "${flags[@]}" \
    2>"$own.log" | sed "s/^/$2: /" >"$own.out" &
}

large=(large 10000000) small=(small 20000000 --shape SMALL) rewritten=(rewritten 2500000)
case $step in
  prepare)
    site 0-31 "${large[@]}" fresh late cold ${HOLLOW:+hollow} --prepare
    site 0-31 "${small[@]}" fresh late cold ${HOLLOW:+hollow} --prepare
    site 0-31 "${rewritten[@]}" rollout --prepare
    ;;
  restarts)
    site 0-7 "${large[@]}" late --hosts agent,embedded
    site 8-15 "${large[@]}" fresh --hosts agent,embedded
    site 16-21 "${small[@]}" late ${HOLLOW:+hollow} --hosts agent,embedded
    site 22-27 "${small[@]}" fresh --hosts agent,embedded
    [[ ! ${HOLLOW:-} ]] || site 28-31 "${large[@]}" hollow
    ;;
  cold)
    site 0-11 "${large[@]}" cold --mbit 1000 --rate 20000 --hosts agent,embedded
    site 12-21 "${small[@]}" cold --mbit 200 --hosts agent,embedded
    site 22-31 "${rewritten[@]}" rollout --mbit 300 --hosts embedded
    ;;
esac
wait
grep -H -e Error -e ^timeout "$work"/*.log || true
cat "$work"/*.out
