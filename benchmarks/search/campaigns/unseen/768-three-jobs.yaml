# Held out from tuning. Three jobs under ECMP, and links faster than any card. Prices are invented.
name: 768-three-jobs
cluster: {gpus: 768, gpu: h200}
hardware:
  switches:
    - {name: 12.8T, price: 12500, ports: {800: 16, 400: 32, 200: 64}}
    - {name: 25.6T, price: 22000, ports: {800: 32, 400: 64, 200: 128}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 850}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1600}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1400}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: optic-200, gbps: 200, max_m: 500, price: 600, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1080, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 270}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1850, price_per_m: 1}
workloads:
  - {name: llama-70b, model: llama3-70b, parallel: {tp: 8, pp: 4}, global_batch: 256, copies: 3}
routing: ecmp
limits: {lossless_classes: 2}
