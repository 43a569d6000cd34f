# 8,192 H100s now and 16,384 in a year, with no cable moved. Prices are illustrative.
# For the textbook design's first order, run
#   fabricsearch export examples/growth.yaml rail-optimized --phase 1 --format bom --out first.csv
name: growth
cluster:
  gpus: 16384
  gpu: h100
  gpu_price: 35000
  switch_height_u: 1
  switch_space_u: 0
  phases:
    - {gpus: 8192}
    - {gpus: 16384, months: 12}
growth:
  discount_rate: 0.1
  life_months: 60
  price_per_move: 50
  max_moved_cables: 0 # Without this, rail-optimized puts off 128 cores and moves 4,096 cables.
hardware:
  switches:
    - {name: QM9700, price: 30000, watts: 747, ports: {400: 64}}
  nics:
    - {name: ConnectX-7, ports: 1, gbps: 400, price: 1700, watts: 25}
  cables:
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, watts: 18}
workloads: # In the first phase each has half as many replicas.
  - name: gpt3
    model: gpt3-175b
    parallel: {tp: 8, pp: 8, virtual_stages: 3}
    global_batch: 6144
routing: spray
limits: {lossless_classes: 1}
search: {evaluations: 2000}
