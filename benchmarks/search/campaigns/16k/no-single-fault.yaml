# Servers of four GPUs, which no one switch may cut off. Prices are invented.
name: no-single-fault
cluster: {gpus: 16384, gpus_per_server: 4, scale_up_gbps: 2400, gpu_tflops: 600, servers_per_rack: 8}
hardware:
  switches:
    - {name: 25.6T, price: 17500, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 36000, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 2x200G, ports: 2, gbps: 200, price: 1500}
    - {name: 1x200G, ports: 1, gbps: 200, price: 820}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 75}
    - {name: optic-200, gbps: 200, max_m: 500, price: 560, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 140}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1050, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 210}
    - {name: optic-800, gbps: 800, max_m: 500, price: 2300, price_per_m: 1}
workloads:
  - {name: llama-70b, model: llama3-70b, parallel: {tp: 4, pp: 8}, global_batch: 4096}
routing: ecmp
limits: {survive_any_switch: true, lossless_classes: 2}
