# Up to two cards of two ports, on large switches. Prices are invented.
name: two-dual-nics
cluster: {gpus: 16384, gpu: b200, nic_failover: server}
hardware:
  switches:
    - {name: 51.2T, price: 35000, ports: {800: 64, 400: 128, 200: 256, 100: 512}}
    - {name: 102.4T, price: 88000, ports: {800: 128, 400: 256, 200: 512}}
  nics:
    - {name: 2x100G, ports: 2, gbps: 100, price: 760}
    - {name: 1x200G, ports: 1, gbps: 200, price: 800}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1500}
  cables:
    - {name: dac-100, gbps: 100, max_m: 3, price: 50}
    - {name: optic-100, gbps: 100, max_m: 500, price: 330, price_per_m: 1}
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: optic-200, gbps: 200, max_m: 500, price: 590, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 150}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1120, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 240}
    - {name: optic-800, gbps: 800, max_m: 500, price: 2250, price_per_m: 1}
workloads:
  - {name: llama-405b, model: llama3-405b, parallel: {tp: 8, pp: 8}, global_batch: 1024}
routing: spray
limits: {max_nics_per_gpu: 2, max_tiers: 2, lossless_classes: 2}
