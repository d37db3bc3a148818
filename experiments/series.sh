#!/usr/bin/env bash
# One round of a series. It expects b4, b16 (built with the tag block16k) and link in the current directory.
compare=$(dirname "$0")/compare.py
mixed="--workload mixed --clients 512 --data-size 256M --warmup 1s --duration 3s"
case $1 in
peak)
  for design in fanout relay coordinator@1000 speculative coordinator+speculative@1000; do $compare ./b4 "" lan "$design $mixed"; done
  $compare ./b16 "" lan "b16 $mixed" ;;
single)
  one="--clients 1 --data-size 16M --warmup 200ms --duration 1s" runs=()
  for design in fanout relay coordinator speculative coordinator+speculative; do runs+=("$design --workload small-write $one"); done
  for design in fanout relay parallel; do runs+=("$design --workload random-read $one"); done
  $compare ./b4 "" lan "${runs[@]}"
  bulk="--clients 8 --data-size 256M --warmup 500ms --duration 2s"
  for binary in b4 b16; do $compare ./$binary "" lan "$binary --workload sequential-write $bulk" "$binary --workload sequential-read $bulk"; done ;;
wide)
  open="--workload mixed --clients 256 --data-size 128M --rate 8000 --warmup 3s --duration 3s" runs=()
  for design in fanout relay coordinator coordinator@5000 speculative coordinator+speculative@5000; do runs+=("$design $open"); done
  $compare ./b4 "--meta 5 --storage 16 --shards 10" lan "${runs[@]}" ;;
esac
