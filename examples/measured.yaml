# 1,024 H100s, calibrated on a cluster of 256. Prices and measurements are illustrative.
# `fabricsearch check examples/measured.yaml` prints what is fitted.
name: measured
cluster: {gpus: 1024, gpu: h100, gpu_price: 35000}
hardware:
  switches: [{name: 25.6T, price: 19000, watts: 750, ports: {400: 64}}]
  nics: [{name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}]
  cables: [{name: optic-400, gbps: 400, max_m: 500, price: 1300, watts: 18}]
workloads:
  - {name: moe, model: qwen3-235b, parallel: {pp: 4, ep: 32}, global_batch: 4096, dispatcher: deepep}
routing: spray
measured:
  - {design: rail-optimized, nccl_tests: all_reduce.txt}
  - {design: rail-optimized, gpus: 256, global_batch: 2048, parallel: {ep: 8}, step_s: 14.4}
  - {design: rail-optimized, gpus: 256, global_batch: 2048, step_s: 16.5}
search: {evaluations: 2000}
