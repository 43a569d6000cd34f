# Small enough that every two-tier wiring without side links can be scored. Prices are illustrative.
name: enumerated
cluster: {gpus: 256}
hardware:
  switches:
    - {name: 5.2T, price: 6000, watts: 300, ports: {400: 13, 200: 26}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1}
workloads:
  - name: dense-22b
    model: {layers: 48, hidden: 6144, seq_len: 2048}
    parallel: {tp: 4, pp: 4}
    global_batch: 256
routing: spray
limits: {lossless_classes: 2}
