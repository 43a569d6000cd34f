# Small switches, servers of four GPUs and cards of two ports. Prices are invented.
name: radix-128-pairs
cluster: {gpus: 16384, gpus_per_server: 4, scale_up_gbps: 3600, gpu_tflops: 450, servers_per_rack: 8}
hardware:
  switches:
    - {name: 6.4T, price: 5600, ports: {400: 16, 200: 32, 100: 64}}
    - {name: 12.8T, price: 10500, ports: {400: 32, 200: 64, 100: 128}}
  nics:
    - {name: 2x100G, ports: 2, gbps: 100, price: 740}
    - {name: 1x200G, ports: 1, gbps: 200, price: 830}
  cables:
    - {name: dac-100, gbps: 100, max_m: 5, price: 45}
    - {name: optic-100, gbps: 100, max_m: 500, price: 270, price_per_m: 1}
    - {name: dac-200, gbps: 200, max_m: 3, price: 85}
    - {name: optic-200, gbps: 200, max_m: 500, price: 520, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 2, price: 150}
    - {name: optic-400, gbps: 400, max_m: 500, price: 900, price_per_m: 1}
workloads:
  - {name: mixtral-8x22b, model: mixtral-8x22b, parallel: {pp: 8, ep: 8}, global_batch: 8192, dispatcher: deepep, ep_overlap: 1}
routing: ecmp
limits: {max_tiers: 3, lossless_classes: 2}
