# Cards of four ports, and one mixture of experts. Prices are invented.
name: four-ports
cluster: {gpus: 16384, gpu: h800}
hardware:
  switches:
    - {name: 25.6T, price: 18000, ports: {400: 64, 200: 128, 100: 256}}
    - {name: 51.2T, price: 42000, ports: {400: 128, 200: 256, 100: 512}}
  nics:
    - {name: 4x100G, ports: 4, gbps: 100, price: 1700}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1650}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1550}
  cables:
    - {name: dac-100, gbps: 100, max_m: 5, price: 45}
    - {name: optic-100, gbps: 100, max_m: 500, price: 280, price_per_m: 1}
    - {name: dac-200, gbps: 200, max_m: 3, price: 95}
    - {name: optic-200, gbps: 200, max_m: 500, price: 600, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 2, price: 170}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1180, price_per_m: 1}
workloads:
  - {name: qwen3-235b, model: qwen3-235b, parallel: {pp: 4, ep: 64}, global_batch: 16384, dispatcher: deepep, ep_overlap: 1}
routing: ecmp
limits: {max_tiers: 2, lossless_classes: 2}
