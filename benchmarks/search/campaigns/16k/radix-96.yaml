# Small switches, and slow cards. Prices are invented.
name: radix-96
cluster: {gpus: 16384, gpu: a100}
hardware:
  switches:
    - {name: p48, price: 5200, ports: {200: 24, 100: 48}}
    - {name: p96, price: 11500, ports: {200: 48, 100: 96}}
  nics:
    - {name: 1x100G, ports: 1, gbps: 100, price: 480}
    - {name: 2x100G, ports: 2, gbps: 100, price: 760}
    - {name: 1x200G, ports: 1, gbps: 200, price: 820}
  cables:
    - {name: dac-100, gbps: 100, max_m: 5, price: 45}
    - {name: optic-100, gbps: 100, max_m: 500, price: 260, price_per_m: 1}
    - {name: dac-200, gbps: 200, max_m: 3, price: 85}
    - {name: optic-200, gbps: 200, max_m: 500, price: 560, price_per_m: 1}
workloads:
  - {name: llama-70b, model: llama3-70b, parallel: {tp: 8, pp: 4}, global_batch: 2048}
routing: ecmp
limits: {max_tiers: 3, lossless_classes: 2}
