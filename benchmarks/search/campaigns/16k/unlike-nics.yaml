# Two cards a GPU of three speeds, and two tenants. Prices are invented.
name: unlike-nics
cluster: {gpus: 16384, gpu: h200, nic_failover: server, scattered_share: 0.2}
hardware:
  switches:
    - {name: 25.6T, price: 16000, ports: {800: 32, 400: 64, 200: 128, 100: 256}}
    - {name: 51.2T, price: 41000, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 1x100G, ports: 1, gbps: 100, price: 520}
    - {name: 1x200G, ports: 1, gbps: 200, price: 880}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1600}
  cables:
    - {name: dac-100, gbps: 100, max_m: 3, price: 50}
    - {name: optic-100, gbps: 100, max_m: 500, price: 300, price_per_m: 1}
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: optic-200, gbps: 200, max_m: 500, price: 610, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1000, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 240}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1700, price_per_m: 1}
workloads:
  - {name: llama-70b, model: llama3-70b, parallel: {tp: 8, pp: 4}, global_batch: 1024, copies: 2}
routing: ecmp
limits: {max_nics_per_gpu: 2, max_tiers: 3, lossless_classes: 2}
