#!/usr/bin/env bash
# Starts one machine's part of a fleet run with TLS, and returns: see docs/internals/testing.md.
#
#   machine.sh origin NAME | relay NAME... | subscriber NAME... | driver FLAG...
#
# PKI      what `tidemark credentials` wrote, with driver=admin+write+publish+read
# PEERS    the origins' hosts, between commas; each origin's name is its host
# DRIVER   the driver's host
# HOST, REGION, ZONE, WORK, RESULTS   this machine, and two new folders on it
# ROWS     the table's size
# FAULTS   words such as relay-3:kill:2:5, for 5 s after it hears of version 2; a name may be `leader` or `busiest`
# RELAYS   for `busiest`: every relay's URL, between commas
# FIRST_PORT   relays and subscribers take the ports above it; 8000 by default
# ORIGIN_FLAGS, RELAY_FLAGS, SUBSCRIBER_FLAGS   passed on
set -euo pipefail
bin=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin
role=$1
shift
: "${PKI:?}" "${PEERS:?}" "${DRIVER:?}" "${HOST:?}" "${ZONE:?}" "${WORK:?}" "${RESULTS:?}" "${ROWS:?}"
IFS=, read -ra peers <<<"$PEERS"
export TIDEMARK_ORIGIN
TIDEMARK_ORIGIN=$(printf 'https://%s:7402\n' "${peers[@]}" | paste -sd,)
mkdir -p "$WORK" "$RESULTS"

# Starts server $1 with its HTTP on port $2, and a monitor beside it. The other arguments are flags.
serve() {
  local fault=() word victim kind version delay
  for word in ${FAULTS:-}; do
    IFS=: read -r victim kind version delay <<<"$word"
    if [[ $victim == "$1" || $victim/$role == leader/origin || $victim/$role == busiest/relay ]]; then
      fault=(--fault "$kind" --fault-version "$version" --fault-at "$delay")
      [[ $victim != leader ]] || fault+=(--if-leader)
      [[ $victim != busiest ]] || fault+=(--if-busiest-of "${RELAYS:?}")
    fi
  done
  "$bin/tidemark" "$role" --name "$1" --dir "$WORK/$1" "${place[@]}" --http "0.0.0.0:$2" "${@:3}" &>>"$RESULTS/$1.log" &
  "$bin/rig" monitor --role "$role" --name "$1" --pid $! --dir "$WORK/$1" --http "https://localhost:$2" \
    --credentials "$PKI/driver" --clock "$DRIVER:7500" --out "$RESULTS" "${fault[@]}" &>>"$RESULTS/$1.monitor.log" &
}

place=(--zone "$ZONE" --advertise "$HOST" --credentials "$PKI/$role" ${REGION:+--region "$REGION"})
flags_name=${role^^}_FLAGS
read -ra flags <<<"${!flags_name:-}"
port=${FIRST_PORT:-8000}
case $role in
  origin)
    members=$(for peer in "${peers[@]}"; do echo "$peer=$peer:7400"; done | paste -sd,)
    serve "$1" 7402 --listen 0.0.0.0:7400 --peers "$members" "${flags[@]}"
    ;;
  relay)
    for name; do
      port=$((port + 2))
      serve "$name" "$port" --listen "0.0.0.0:$((port + 1))" "${flags[@]}"
    done
    ;;
  subscriber)
    for name; do
      port=$((port + 1))
      "$bin/rig" subscriber --name "$name" --dir "$WORK/$name" "${place[@]}" --listen "0.0.0.0:$port" --rows "$ROWS" \
        --clock "$DRIVER:7500" --out "$RESULTS" "${flags[@]}" &>>"$RESULTS/$name.log" &
    done
    ;;
  driver)
    "$bin/rig" driver --credentials "$PKI/driver" --rows "$ROWS" --clock-listen 0.0.0.0:7500 --work "$WORK" \
      --out "$RESULTS" "$@" &>>"$RESULTS/driver.log" &
    ;;
  *)
    echo "machine.sh: no role is called $role" >&2
    exit 2
    ;;
esac
