# Cards of three and four ports, and two tenants of experts. Prices are invented.
name: quad-tenants
cluster: {gpus: 16384, gpu: b300, scattered_share: 0.05, servers_per_rack: 2}
hardware:
  switches:
    - {name: 25.6T, price: 20000, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 38000, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 4x200G, ports: 4, gbps: 200, price: 2500}
    - {name: 3x200G, ports: 3, gbps: 200, price: 2050}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1500}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: optic-200, gbps: 200, max_m: 500, price: 520, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 165}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1080, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 235}
    - {name: optic-800, gbps: 800, max_m: 500, price: 2050, price_per_m: 1}
workloads:
  - {name: mixtral-8x22b, model: mixtral-8x22b, parallel: {pp: 8, ep: 8}, global_batch: 4096, copies: 2}
routing: spray
limits: {max_tiers: 3, lossless_classes: 2}
