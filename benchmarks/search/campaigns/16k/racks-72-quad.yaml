# Racks of 72 GPUs, with cards of four ports. Prices are invented.
name: racks-72-quad
cluster: {gpus: 16416, gpu: gb200, nic_failover: server}
hardware:
  switches:
    - {name: 51.2T, price: 37000, ports: {800: 64, 400: 128, 200: 256, 100: 512}}
    - {name: 102.4T, price: 92000, ports: {800: 128, 400: 256, 200: 512}}
  nics:
    - {name: 4x100G, ports: 4, gbps: 100, price: 1550}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1600}
    - {name: 1x800G, ports: 1, gbps: 800, price: 2400}
  cables:
    - {name: dac-100, gbps: 100, max_m: 4, price: 50}
    - {name: optic-100, gbps: 100, max_m: 500, price: 290, price_per_m: 1}
    - {name: dac-200, gbps: 200, max_m: 3, price: 95}
    - {name: optic-200, gbps: 200, max_m: 500, price: 580, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1090, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 250}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1800, price_per_m: 1}
workloads:
  - {name: llama-70b, model: llama3-70b, parallel: {tp: 4, pp: 4}, global_batch: 2048, gpus: 16384}
routing: spray
limits: {max_tiers: 3, lossless_classes: 2}
