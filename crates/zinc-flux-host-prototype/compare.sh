#!/bin/bash
# Runs each data path once. The argument is the one-way delay between processes, in microseconds.
set -e
run_path() { target/release/zinc-flux-host-prototype "$@" --delay-us "$delay_us" --setup-s 6 --warmup-s 2 --duration-s 5; }
delay_us=${1:-0}
for mode in embedded leader quorum-relayed quorum-direct; do run_path "$mode"; done
if [ "$delay_us" = 0 ]; then run_path leader --skip-validation; fi
