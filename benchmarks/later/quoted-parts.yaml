# A quote as vendors write it: real switches and NICs, with modules, fibres and splitters as parts.
# Prices are illustrative, and near public single-unit ones. The search was not tuned on it.
name: quoted-parts
cluster: {gpus: 16384, gpu: h200, gpu_price: 36000, servers_per_rack: 4, racks_per_row: 16}
hardware:
  switches:
    - {name: SN5600, price: 67000, watts: 940, ports: {800: 64, 400: 128, 200: 256}}
    - {name: SN5400, price: 34000, watts: 670, ports: {400: 64, 200: 128}}
    - {name: SN4700, price: 18500, watts: 630, ports: {400: 32, 200: 64}}
  nics:
    - {name: ConnectX-7 200G, ports: 1, gbps: 200, price: 1079, watts: 19}
    - {name: ConnectX-7 400G, ports: 1, gbps: 400, price: 1650, watts: 25}
    - {name: ConnectX-7 2x200G, ports: 2, gbps: 200, price: 2129, watts: 26}
  cables:
    - {name: DAC 200G, gbps: 200, max_m: 3, price: 105}
    - {name: DAC 400G, gbps: 400, max_m: 3, price: 209}
    - {name: DAC 800G, gbps: 800, max_m: 2, price: 186}
    - {name: AEC 400G, gbps: 400, max_m: 7, price: 620, watts: 9}
  modules:
    - {name: OSFP 2xSR4, fits: [SN5600], ports: {800: 1, 400: 2, 200: 4}, connectors: 2, medium: mmf, max_m: 50, price: 1000, watts: 15}
    - {name: OSFP 2xDR4, fits: [SN5600], ports: {800: 1, 400: 2, 200: 4}, connectors: 2, medium: smf, max_m: 500, price: 1400, watts: 17}
    - {name: QSFP-DD SR4, fits: [SN5400, SN4700], ports: {400: 1, 200: 2}, connectors: 1, medium: mmf, max_m: 50, price: 610, watts: 9}
    - {name: QSFP-DD DR4, fits: [SN5400, SN4700], ports: {400: 1, 200: 2}, connectors: 1, medium: smf, max_m: 500, price: 720, watts: 10}
    - {name: host 400G SR4, fits: [ConnectX-7 400G], ports: {400: 1}, medium: mmf, max_m: 50, price: 659, watts: 8}
    - {name: host 400G DR4, fits: [ConnectX-7 400G], ports: {400: 1}, medium: smf, max_m: 500, price: 790, watts: 9}
    - {name: host 200G SR2, fits: [ConnectX-7 200G, ConnectX-7 2x200G], ports: {200: 1}, medium: mmf, max_m: 50, price: 290, watts: 5}
    - {name: host 200G DR2, fits: [ConnectX-7 200G, ConnectX-7 2x200G], ports: {200: 1}, medium: smf, max_m: 500, price: 430, watts: 6}
  fibres:
    - {name: OM4 15 m, medium: mmf, metres: 15, ends: [1, 1], price: 62}
    - {name: OM4 50 m, medium: mmf, metres: 50, ends: [1, 1], price: 135}
    - {name: OS2 50 m, medium: smf, metres: 50, ends: [1, 1], price: 95}
    - {name: OS2 150 m, medium: smf, metres: 150, ends: [1, 1], price: 190}
    - {name: OS2 400 m, medium: smf, metres: 400, ends: [1, 1], price: 420}
    - {name: OM4 splitter 15 m, medium: mmf, metres: 15, ends: [1, 2], price: 120}
    - {name: OM4 splitter 50 m, medium: mmf, metres: 50, ends: [1, 2], price: 230}
    - {name: OS2 splitter 150 m, medium: smf, metres: 150, ends: [1, 2], price: 330}
workloads:
  - name: dense-400b
    weight: 2
    model: {layers: 120, hidden: 16384, seq_len: 8192, ffn_hidden: 53248, gated: true, kv_ratio: 0.0625, vocab: 128256}
    parallel: {tp: 8, pp: 8, virtual_stages: 5}
    global_batch: 4096
  - name: moe-128
    model: {layers: 88, hidden: 4096, seq_len: 4096, ffn_hidden: 12288, gated: true, kv_ratio: 0.125,
            experts: 128, top_k: 8, expert_hidden: 1536}
    parallel: {pp: 4, ep: 32, virtual_stages: 2}
    global_batch: 32768
    dispatcher: deepep
    ep_overlap: 0.5
routing: ecmp
limits: {max_tiers: 3, lossless_classes: 2}
