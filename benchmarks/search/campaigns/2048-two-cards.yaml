# Two cards a GPU, and two tenants. Prices are invented.
name: 2048-two-cards
cluster: {gpus: 2048, gpu: b200, scattered_share: 0.1}
hardware:
  switches:
    - {name: 12.8T, price: 10500, ports: {400: 32, 200: 64}}
    - {name: 25.6T, price: 23000, ports: {800: 32, 400: 64, 200: 128}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 900}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1500}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 95}
    - {name: optic-200, gbps: 200, max_m: 500, price: 640, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 165}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1100, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 240}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1750, price_per_m: 1}
workloads:
  - {name: llama-70b, model: llama3-70b, parallel: {tp: 8, pp: 2}, global_batch: 512, copies: 2}
routing: ecmp
limits: {max_nics_per_gpu: 2, max_tiers: 3, lossless_classes: 2}
