# Cards of three ports, under a deep pipeline. Prices are invented.
name: triple-pipeline
cluster: {gpus: 16384, gpu: b200, servers_per_rack: 2}
hardware:
  switches:
    - {name: 28.8T, price: 23000, ports: {800: 36, 400: 72, 200: 144}}
    - {name: 57.6T, price: 47000, ports: {800: 72, 400: 144, 200: 288}}
  nics:
    - {name: 3x200G, ports: 3, gbps: 200, price: 1900}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1450}
    - {name: 1x200G, ports: 1, gbps: 200, price: 860}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 95}
    - {name: optic-200, gbps: 200, max_m: 500, price: 560, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 170}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1020, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 240}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1850, price_per_m: 1}
workloads:
  - {name: gpt3, model: gpt3-175b, parallel: {tp: 8, pp: 16}, global_batch: 2048}
routing: ecmp
limits: {max_tiers: 2, lossless_classes: 2}
