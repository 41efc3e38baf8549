#!/usr/bin/env bash
# Runs `bin/rig timings` with a Kafka broker and SeaweedFS of its own, both on loopback.
# Usage: [PORT_BASE=21000] benchmarks/timings.sh [its flags]. It needs `weed` on the path.
set -euo pipefail
# shellcheck source=bin/common.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin/common.sh"
find_jdk
find_lib benchmarks
base=${PORT_BASE:-21000}
kafka=127.0.0.1:$((base + 200))
controller=127.0.0.1:$((base + 201))
work=$(mktemp -d)
servers=()
trap 'kill -KILL "${servers[@]}"; wait 2>/dev/null; rm -rf "$work"' EXIT

cat >"$work/kafka.properties" <<SETTINGS
node.id=1
process.roles=broker,controller
listeners=PLAINTEXT://$kafka,CONTROLLER://$controller
controller.listener.names=CONTROLLER
controller.quorum.voters=1@$controller
log.dirs=$work/kafka
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
group.initial.rebalance.delay.ms=0
SETTINGS
java=("$JAVA_HOME/bin/java" -Xmx1g -cp "$lib/*")
"${java[@]}" kafka.tools.StorageTool format -t dGlkZW1hcmstcGVlcnMtMQ -c "$work/kafka.properties" >"$work/kafka.log" 2>&1
"${java[@]}" kafka.Kafka "$work/kafka.properties" >>"$work/kafka.log" 2>&1 &
servers+=($!)

export AWS_ENDPOINT_URL=http://127.0.0.1:$((base + 216)) AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=secret
echo '{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": "test", "secretKey": "secret"}]}]}' \
  >"$work/users.json"
ports=()
port=$((base + 210))
for part in master volume filer s3; do
  ports+=("-$part.port=$port" "-$part.port.grpc=$((port + 1))")
  port=$((port + 2))
done
weed server -ip=127.0.0.1 "-dir=$work" -master.telemetry=false -s3 "-s3.config=$work/users.json" -s3.port.iceberg=0 \
  -master.volumeSizeLimitMB=1000 -volume.max=30 "${ports[@]}" >"$work/weed.log" 2>&1 &
servers+=($!)
curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors --aws-sigv4 "aws:amz:$AWS_REGION:s3" \
  --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -X PUT "$AWS_ENDPOINT_URL/timings"

"$home/bin/rig" timings --port-base "$base" --kafka "$kafka" --s3 s3://timings/runs --work "$work" "$@"
