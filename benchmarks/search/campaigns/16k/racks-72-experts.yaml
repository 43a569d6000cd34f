# Racks of 72 GPUs with 800G cards, and experts across racks. Prices are invented.
name: racks-72-experts
cluster: {gpus: 16416, gpu: gb300, nic_failover: server}
hardware:
  switches:
    - {name: 51.2T, price: 40000, ports: {800: 64, 400: 128, 200: 256}}
    - {name: 115.2T, price: 105000, ports: {800: 144, 400: 288}}
  nics:
    - {name: 1x800G, ports: 1, gbps: 800, price: 2300}
    - {name: 2x400G, ports: 2, gbps: 400, price: 2450}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1400}
  cables:
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1000, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 240}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1900, price_per_m: 1}
workloads:
  - {name: moe, model: {preset: deepseek-v3, experts: 288}, parallel: {pp: 6, ep: 144}, global_batch: 21888, dispatcher: deepep, ep_overlap: 1}
routing: ecmp
limits: {max_tiers: 3, lossless_classes: 2}
