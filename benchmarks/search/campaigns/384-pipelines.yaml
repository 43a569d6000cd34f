# Three servers' worth of pipeline, and two speeds. Prices are invented.
name: 384-pipelines
cluster: {gpus: 384, gpu: h200, host_gbps: 800}
hardware:
  switches:
    - {name: 9.6T, price: 9500, ports: {400: 24, 200: 48}}
    - {name: 25.6T, price: 24000, ports: {400: 64, 200: 128}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 950}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1650}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1550}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 80}
    - {name: optic-200, gbps: 200, max_m: 500, price: 560, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 170}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1050, price_per_m: 1}
workloads:
  - name: dense-20b
    model: {layers: 48, hidden: 6144, seq_len: 2048}
    parallel: {tp: 4, pp: 3}
    global_batch: 384
routing: ecmp
limits: {lossless_classes: 2}
