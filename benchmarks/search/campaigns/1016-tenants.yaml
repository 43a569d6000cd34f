# Held out from tuning. An odd GPU count with spares, and four tenants. Prices are illustrative.
name: 1016-tenants
cluster: {gpus: 1016, scattered_share: 0.25, host_gbps: 800}
hardware:
  switches:
    - {name: 12.8T, price: 13000, watts: 550, ports: {400: 32, 200: 64}}
    - {name: 25.6T, price: 19000, watts: 750, ports: {800: 32, 400: 64, 200: 128}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
    - {name: 2x400G, ports: 2, gbps: 400, price: 2400, watts: 40}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: aec-400, gbps: 400, max_m: 7, price: 550, watts: 9}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
    - {name: optic-800, gbps: 800, max_m: 500, price: 2400, price_per_m: 1, watts: 30}
workloads:
  - name: llama-70b
    gpus: 960
    copies: 4
    model:
      {layers: 80, hidden: 8192, seq_len: 4096, ffn_hidden: 28672, gated: true, kv_ratio: 0.125}
    parallel: {tp: 4, pp: 5}
    global_batch: 192
routing: spray
limits: {lossless_classes: 2}
