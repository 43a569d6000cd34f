# The compute fabric of NVIDIA's 127-node DGX SuperPOD H100 (reference architecture RA-11333-001).
# The source publishes no prices, so these are illustrative. For its bill, run
#   fabricsearch export examples/superpod-h100.yaml rail-optimized --format bom --out bom.csv
name: superpod-h100
cluster:
  gpus: 1016
  gpu: h100
  gpu_price: 35000
  racks_per_row: 8
  switch_height_u: 1
  switch_space_u: 0
  cable_slack_m: 5
hardware:
  switches:
    - {name: QM9700, sku: 920-9B210-00FN-0M0, price: 30000, watts: 747, ports: {400: 64}}
  nics:
    - {name: ConnectX-7, ports: 1, gbps: 400, price: 0} # part of the DGX
  modules:
    - name: switch twin-port OSFP
      sku: 980-9I510-00NS00
      fits: [QM9700]
      ports: {400: 2}
      medium: mmf
      max_m: 50
      price: 1000
      watts: 15
    - name: DGX twin-port OSFP
      sku: 980-9I51A-00NS00
      fits: [host]
      gpus_per_cage: 2 # a DGX has four cages for its eight NICs
      ports: {400: 2}
      medium: mmf
      max_m: 50
      price: 1000
      watts: 15
  fibres:
    - {name: MPO12 multimode 30 m, sku: 980-9I570-00N030, medium: mmf, metres: 30, price: 100}
workloads:
  - {name: gpt3, model: gpt3-175b, parallel: {tp: 8}, global_batch: 6144}
routing: spray
limits: {lossless_classes: 1}
search: {evaluations: 2000}
