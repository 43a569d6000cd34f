# Four speeds, with cheap fast optics, and four tenants. Prices are invented.
name: mixed-speeds
cluster: {gpus: 16384, gpu: b200, nic_failover: server, scattered_share: 0.3}
hardware:
  switches:
    - {name: 12.8T, price: 9000, ports: {400: 32, 200: 64, 100: 128}}
    - {name: 51.2T, price: 45000, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 2x100G, ports: 2, gbps: 100, price: 800}
    - {name: 1x200G, ports: 1, gbps: 200, price: 780}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1500}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1700}
  cables:
    - {name: dac-100, gbps: 100, max_m: 3, price: 55}
    - {name: optic-100, gbps: 100, max_m: 500, price: 390, price_per_m: 1}
    - {name: dac-200, gbps: 200, max_m: 3, price: 100}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 180}
    - {name: optic-400, gbps: 400, max_m: 500, price: 900, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 250}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1500, price_per_m: 1}
workloads:
  - {name: llama-70b, model: llama3-70b, parallel: {tp: 4, pp: 4}, global_batch: 512, copies: 4}
routing: ecmp
limits: {max_tiers: 3, lossless_classes: 2}
