# Llama 3 405B with spraying, and power priced in.
# Prices are illustrative.
name: llama-spray
cluster:
  gpus: 16384
  host_gbps: 800
  nic_failover: server
  gpu_tflops: 600
hardware:
  switches:
    - {name: 51.2T-branded, price: 72000, watts: 940, ports: {800: 64, 400: 128, 200: 256}}
    - {name: 25.6T, price: 19000, watts: 750, ports: {800: 32, 400: 64, 200: 128}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x400G, ports: 2, gbps: 400, price: 2400, watts: 40}
    - {name: 1x800G, ports: 1, gbps: 800, price: 2300, watts: 40}
  cables:
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: active-copper-400, gbps: 400, max_m: 7, price: 480, watts: 9}
    - {name: multimode-400, gbps: 400, max_m: 50, price: 950, price_per_m: 2, watts: 16}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
    - {name: optic-800, gbps: 800, max_m: 500, price: 2400, price_per_m: 1, watts: 30}
  price_per_watt: 5
workloads:
  - name: llama-405b
    gradient_bytes: 4
    model:
      layers: 126
      hidden: 16384
      seq_len: 8192
      ffn_hidden: 53248
      gated: true
      kv_ratio: 0.0625
      vocab: 128000
    parallel: {tp: 8, pp: 16, order: [tp, pp, dp]}
    global_batch: 2048
routing: spray
limits: {lossless_classes: 2}
search:
  evaluations: 100000
  seed: 2
