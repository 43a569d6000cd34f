# The reference campaign: 16,384 GPUs, a dense model and a mixture of experts.
# Prices are illustrative, after public single-unit prices of 2024-2026. Use your own quote.
name: example-16k
cluster:
  gpus: 16384
  gpu: h100 # Its PCIe 5 cannot fill an 800G NIC.
  gpu_price: 35000 # with its share of the server
hardware:
  switches:
    - {name: 12.8T, price: 13000, watts: 550, ports: {400: 32, 200: 64}}
    - {name: 25.6T, price: 19000, watts: 750, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 37000, watts: 913, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
    - {name: 1x800G, ports: 1, gbps: 800, price: 2300, watts: 40}
    - {name: 2x400G, ports: 2, gbps: 400, price: 2400, watts: 40}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: dac-800, gbps: 800, max_m: 2, price: 220}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
    - {name: optic-800, gbps: 800, max_m: 500, price: 2400, price_per_m: 1, watts: 30}
workloads:
  - name: gpt3
    model: {layers: 96, hidden: 12288, seq_len: 2048}
    parallel: {tp: 8, pp: 8, virtual_stages: 3}
    global_batch: 6144
  - name: moe # Each expert group spans 32 servers, so its all-to-all crosses the fabric.
    model:
      layers: 64
      hidden: 7168
      seq_len: 4096
      ffn_hidden: 18432
      gated: true
      vocab: 129280
      experts: 256
      top_k: 8
      expert_hidden: 2048
    parallel: {tp: 1, pp: 8, ep: 256}
    global_batch: 32768
    dispatcher: deepep
    token_bytes: 1.5 # FP8 out and BF16 back
    ep_overlap: 0.7
routing: ecmp
limits:
  max_tiers: 3
  lossless_classes: 2 # leave this out unless your switches can change a packet's class
search:
  evaluations: 100000
