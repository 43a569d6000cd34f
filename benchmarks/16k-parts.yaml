# examples/16k.yaml with its optics as modules of two media, fibres, splitters and shuffles.
# Prices are illustrative.
name: 16k-parts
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
  modules:
    - {name: osfp-mmf, fits: [25.6T, 51.2T], ports: {800: 1, 400: 2, 200: 4}, connectors: 2, medium: mmf, max_m: 50, price: 960, watts: 15}
    - {name: qsfp-mmf, fits: [12.8T], ports: {400: 1, 200: 2}, connectors: 1, medium: mmf, max_m: 50, price: 520, watts: 9}
    - {name: host-800-mmf, fits: [1x800G, 2x400G], ports: {800: 1, 400: 2}, medium: mmf, max_m: 50, price: 960, watts: 15}
    - {name: host-400-mmf, fits: [1x400G, 2x200G], ports: {400: 1, 200: 2}, connectors: 1, medium: mmf, max_m: 50, price: 520, watts: 9}
    - {name: osfp-smf, fits: [25.6T, 51.2T], ports: {800: 1, 400: 2, 200: 4}, connectors: 2, medium: smf, max_m: 500, price: 1200, watts: 15}
    - {name: qsfp-smf, fits: [12.8T], ports: {400: 1, 200: 2}, connectors: 1, medium: smf, max_m: 500, price: 650, watts: 9}
    - {name: host-800-smf, fits: [1x800G, 2x400G], ports: {800: 1, 400: 2}, medium: smf, max_m: 500, price: 1200, watts: 15}
    - {name: host-400-smf, fits: [1x400G, 2x200G], ports: {400: 1, 200: 2}, connectors: 1, medium: smf, max_m: 500, price: 650, watts: 9}
  fibres:
    - {name: mmf-10m, medium: mmf, metres: 10, ends: [1, 1], price: 50}
    - {name: mmf-30m, medium: mmf, metres: 30, ends: [1, 1], price: 70}
    - {name: mmf-50m, medium: mmf, metres: 50, ends: [1, 1], price: 90}
    - {name: smf-30m, medium: smf, metres: 30, ends: [1, 1], price: 70}
    - {name: smf-100m, medium: smf, metres: 100, ends: [1, 1], price: 140}
    - {name: smf-300m, medium: smf, metres: 300, ends: [1, 1], price: 340}
    - {name: mmf-splitter-10m, medium: mmf, metres: 10, ends: [1, 2], price: 100}
    - {name: mmf-splitter-30m, medium: mmf, metres: 30, ends: [1, 2], price: 140}
    - {name: mmf-splitter-50m, medium: mmf, metres: 50, ends: [1, 2], price: 180}
    - {name: smf-splitter-30m, medium: smf, metres: 30, ends: [1, 2], price: 140}
    - {name: smf-splitter-100m, medium: smf, metres: 100, ends: [1, 2], price: 280}
    - {name: smf-splitter-300m, medium: smf, metres: 300, ends: [1, 2], price: 680}
    - {name: mmf-shuffle-10m, medium: mmf, metres: 10, ends: [2, 2], price: 200}
    - {name: mmf-shuffle-30m, medium: mmf, metres: 30, ends: [2, 2], price: 280}
    - {name: mmf-shuffle-50m, medium: mmf, metres: 50, ends: [2, 2], price: 360}
    - {name: smf-shuffle-30m, medium: smf, metres: 30, ends: [2, 2], price: 280}
    - {name: smf-shuffle-100m, medium: smf, metres: 100, ends: [2, 2], price: 560}
    - {name: smf-shuffle-300m, medium: smf, metres: 300, ends: [2, 2], price: 1360}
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
  lossless_classes: 2
search:
  evaluations: 100000
