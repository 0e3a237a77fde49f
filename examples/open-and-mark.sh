#!/bin/sh
# Buys a forward and marks it. Arguments: the node's URL, the buyer, the seller, the publisher.
set -eu
node=$1 buyer=$2 seller=$3 publisher=$4 trade="trade-$(date +%s)-$$"

# The token goes through standard input, since other users can read a command's arguments.
# A proxy in the environment could read it too.
call() {
  echo "Authorization: Bearer $KEELROW_TOKEN" |
    curl -sS --noproxy '*' --fail-with-body -H @- -H 'Content-Type: application/json' \
      "$node/keelrow.v1.Keelrow/$1" -d "$2"
}
field() { sed -n "s/.*\"$1\":\"\([^\"]*\)\".*/\1/p"; }

# Repeats a request, under the same id, while its outcome is not known.
# Only a first try that the node turns away has surely not happened.
run() {
  echo "Sending $(echo "$1" | tr -d ' ' | field request_id)" >&2
  try=first
  while :; do
    result=$(call Execute "$1") || true
    case $(echo "$result" | field outcome):$try:$(echo "$result" | field code) in
      DONE:*) return ;;
      :first: | :first:OVERLOADED | :first:NOT_READY | :first:UNREACHABLE) ;;
      FAILED:* | :first:*) echo "$result" >&2; exit 1 ;;
    esac
    try=repeat
    sleep 1
  done
}

month=$(date -u +%Y-%m)
answer=$(call GetCutOff '{"month": "'"$month"'"}')
cut_off=$(echo "$answer" | field height)
run '{"party": "'"$buyer"'", "request_id": "'"$trade"'", "open": {
  "peer": "'"$seller"'",
  "terms": {"forward": {
    "buyer": "FIRST", "index": "CAPE-DEMO", "publisher": "'"$publisher"'", "month": "'"$month"'",
    "cut_off": '$cut_off', "lots": 100, "price": 200000,
    "buyer_collateral": 6000000, "seller_collateral": 6000000}}}}'
contract=$(echo "$result" | field id)

run '{"party": "'"$buyer"'", "request_id": "'"$trade"'-mark",
  "update": {"contract": "'"$contract"'", "operation": {"mark": 205000}}}'
echo "$contract is marked at $(echo "$result" | field mark)"
