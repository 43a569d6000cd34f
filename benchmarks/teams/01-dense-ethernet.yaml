# GPT-3 on merchant Ethernet.
# Prices are illustrative.
name: dense-ethernet
cluster:
  gpus: 16384
hardware:
  switches:
    - {name: 25.6T, price: 19000, watts: 750, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 37000, watts: 913, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
workloads:
  - name: gpt3
    model:
      layers: 96
      hidden: 12288
      seq_len: 2048
    parallel: {tp: 8, pp: 8, virtual_stages: 3}
    global_batch: 6144
routing: ecmp
limits: {lossless_classes: 2}
search:
  evaluations: 100000
  seed: 1
