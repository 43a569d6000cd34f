# Held out from tuning. Servers of four, and cards of two ports. Prices are invented.
name: 320-dual-ports
cluster: {gpus: 320, gpu: h100, gpus_per_server: 4}
hardware:
  switches:
    - {name: 6.4T, price: 7200, ports: {400: 16, 200: 32}}
    - {name: 16T, price: 15500, ports: {400: 40, 200: 80}}
  nics:
    - {name: 2x200G, ports: 2, gbps: 200, price: 1500}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1450}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 75}
    - {name: optic-200, gbps: 200, max_m: 500, price: 520, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 140}
    - {name: optic-400, gbps: 400, max_m: 500, price: 980, price_per_m: 1}
workloads:
  - name: dense-13b
    model: {layers: 40, hidden: 5120, seq_len: 4096}
    parallel: {tp: 4, pp: 2}
    global_batch: 320
routing: spray
limits: {lossless_classes: 2}
