# Two cards a GPU, which may differ in speed. Prices are invented.
name: two-nics
cluster: {gpus: 16384, gpu: b300}
hardware:
  switches:
    - {name: 25.6T, price: 21000, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 39000, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 850}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1450}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 85}
    - {name: optic-200, gbps: 200, max_m: 500, price: 620, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 150}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1150, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 230}
    - {name: optic-800, gbps: 800, max_m: 500, price: 2100, price_per_m: 1}
workloads:
  - {name: gpt3, model: gpt3-175b, parallel: {tp: 4, pp: 8}, global_batch: 4096}
routing: ecmp
limits: {max_nics_per_gpu: 2, lossless_classes: 2}
