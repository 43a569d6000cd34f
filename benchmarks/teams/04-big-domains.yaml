# Scale-up domains of 64 GPUs, and 144-port switches.
# Prices are illustrative.
name: big-domains
cluster:
  gpus: 16384
  host_gbps: 800
  nic_failover: server
  gpus_per_server: 64
  scale_up_gbps: 7200
  gpu_tflops: 1200
  servers_per_rack: 1
hardware:
  switches:
    - {name: ib-144, price: 140000, watts: 2900, ports: {800: 144}}
    - {name: 51.2T, price: 37000, watts: 913, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 1x800G, ports: 1, gbps: 800, price: 2300, watts: 40}
    - {name: 2x400G, ports: 2, gbps: 400, price: 2400, watts: 40}
  cables:
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: dac-800, gbps: 800, max_m: 2, price: 220}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
    - {name: optic-800, gbps: 800, max_m: 500, price: 2400, price_per_m: 1, watts: 30}
workloads:
  - name: gpt-1t
    model:
      layers: 128
      hidden: 25600
      seq_len: 2048
    parallel: {tp: 8, pp: 16}
    global_batch: 4096
  - name: moe-128
    model:
      layers: 48
      hidden: 5120
      seq_len: 4096
      ffn_hidden: 16384
      gated: true
      experts: 128
      top_k: 2
      expert_hidden: 8192
      moe_layers: 24
    parallel: {pp: 4, ep: 128}
    global_batch: 32768
    dispatcher: deepep
    ep_overlap: 1
routing: spray
limits: {lossless_classes: 2}
search:
  evaluations: 100000
  seed: 4
