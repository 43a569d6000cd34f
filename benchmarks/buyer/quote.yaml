# Three bids for 16,416 GB300 GPUs. All prices are made up.
name: gb300-16k
cluster: {gpus: 16416, gpu: gb300, gpu_price: 70000}
workloads:
  - name: moe
    gpus: 14336
    model: {preset: deepseek-v3, seq_len: 4096}
    parallel: {pp: 8, ep: 64, virtual_stages: 2}
    global_batch: 28672
    token_bytes: 1.5
    dispatcher: deepep
    ep_overlap: 1
  - name: long
    gpus: 16384
    model: {preset: llama3-405b, seq_len: 131072}
    parallel: {tp: 8, cp: 16, pp: 8, virtual_stages: 2}
    attention_tflops: 900
    global_batch: 256
  - name: rl-sync
    weight: 0.3
    compute_s: 20
    traffic: {pattern: broadcast, from: 0-2303, to: 2304-16127, bytes: 1.05e10}
search: {evaluations: 600}
offers:
  - name: ib
    routing: spray
    hardware:
      switches:
        - {name: IB144, price: 105000, watts: 2900, height_u: 4, protocol: infiniband, ports: {800: 144}, cages: 72}
      nics:
        - {name: N1x800, ports: 1, gbps: 800, price: 2200, watts: 50}
      modules:
        - {sku: IB-2xDR4, fits: [IB144], ports: {800: 2}, medium: smf, max_m: 500, price: 1900, watts: 30, spares: 0.02}
        - {sku: IB-DR4, fits: [N1x800], ports: {800: 1}, medium: smf, max_m: 500, price: 1100, watts: 17, spares: 0.02}
      fibres: &fib
        - {sku: MPO-15, medium: smf, metres: 15, price: 60}
        - {sku: MPO-50, medium: smf, metres: 50, price: 110}
        - {sku: MPO-150, medium: smf, metres: 150, price: 250}
  - name: eth
    routing: spray
    lossless_classes: 0
    hardware:
      switches:
        - {name: E102, price: 62000, watts: 2200, height_u: 3, protocol: ethernet, ports: {800: 128, 400: 256, 200: 512}, cages: 64}
      nics: &enics
        - {name: N1x800, ports: 1, gbps: 800, price: 2200, watts: 50}
        - {name: N2x400, ports: 2, gbps: 400, price: 2200, watts: 50}
        - {name: N4x200, ports: 4, gbps: 200, price: 2200, watts: 50}
      modules:
        - {sku: E-2xDR4, fits: [E102], ports: {800: 2, 400: 4, 200: 8}, connectors: 2, medium: smf, max_m: 500, price: 1500, watts: 28, spares: 0.02}
        - &hostmod {sku: H-DR4, fits: [host], ports: {800: 1, 400: 2, 200: 4}, connectors: 1, medium: smf, max_m: 500, price: 850, watts: 16, spares: 0.02}
      fibres: &efib
        - {sku: MPO-15, medium: smf, metres: 15, price: 60}
        - {sku: MPO-50, medium: smf, metres: 50, price: 110}
        - {sku: MPO-150, medium: smf, metres: 150, price: 250}
        - {sku: SH2-50, medium: smf, metres: 50, ends: [2, 2], price: 300}
        - {sku: SH2-150, medium: smf, metres: 150, ends: [2, 2], price: 600}
        - {sku: SH4-50, medium: smf, metres: 50, ends: [4, 4], price: 650}
        - {sku: SH4-150, medium: smf, metres: 150, ends: [4, 4], price: 1250}
  - name: cpo
    routing: spray
    lossless_classes: 0
    hardware:
      switches:
        - {name: C102, price: 150000, watts: 2900, height_u: 3, protocol: ethernet, ports: {800: 128, 400: 256, 200: 512}, cages: 128}
      nics: *enics
      modules:
        - {sku: C-ENGINE, fits: [C102], built_in: true, ports: {800: 1, 400: 2, 200: 4}, connectors: 1, medium: smf, max_m: 500, price: 0}
        - *hostmod
      fibres: *efib
hardware: {price_per_watt: 6}
