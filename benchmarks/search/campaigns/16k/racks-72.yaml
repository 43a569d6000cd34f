# Racks of 72 GPUs, with 32 spares. Prices are invented.
name: racks-72
cluster: {gpus: 16416, gpu: gb200}
hardware:
  switches:
    - {name: 28.8T, price: 26000, ports: {800: 36, 400: 72, 200: 144}}
    - {name: 57.6T, price: 56000, ports: {800: 72, 400: 144, 200: 288}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1500}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1620}
    - {name: 1x200G, ports: 1, gbps: 200, price: 950}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 100}
    - {name: optic-200, gbps: 200, max_m: 500, price: 680, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 170}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1100, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 260}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1950, price_per_m: 1}
workloads:
  - {name: llama-405b, model: llama3-405b, parallel: {tp: 4, pp: 8}, global_batch: 2048, gpus: 16384}
routing: spray
limits: {max_tiers: 3, lossless_classes: 2}
