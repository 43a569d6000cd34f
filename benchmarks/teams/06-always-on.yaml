# No switch may cut a GPU off.
# Prices are illustrative.
name: always-on
cluster:
  gpus: 16384
  host_gbps: 800
  nic_failover: server
hardware:
  switches:
    - {name: 25.6T, price: 19000, watts: 750, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 37000, watts: 913, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
    - {name: 2x400G, ports: 2, gbps: 400, price: 2400, watts: 40}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: multimode-400, gbps: 400, max_m: 50, price: 950, price_per_m: 2, watts: 16}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
    - {name: optic-800, gbps: 800, max_m: 500, price: 2400, price_per_m: 1, watts: 30}
workloads:
  - name: gpt3
    collective: halving-doubling
    model:
      layers: 96
      hidden: 12288
      seq_len: 2048
    parallel: {tp: 8, pp: 8, virtual_stages: 6}
    global_batch: 6144
routing: ecmp
limits:
  survive_any_switch: true
  max_nics_per_gpu: 2
  lossless_classes: 2
search:
  evaluations: 100000
  seed: 6
