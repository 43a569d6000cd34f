# A fabricsearch campaign. Check it with `fabricsearch check FILE`, and run it with
# `fabricsearch run FILE --out DIR`. `fabricsearch schema` lists every field, for your editor.
# A field that is commented out shows its default. The prices are illustrative: use your quote.
name: my-cluster

cluster:
  gpus: 1024 # any multiple of gpus_per_server
  gpu_price: 35000 # one GPU with its share of the server; it decides the recommendation
  gpu: h100 # or a100, h200, h800, b200, b300, gb200, gb300; it supplies the next four
  # gpus_per_server: 8 # one scale-up (NVLink) domain
  # scale_up_gbps: 3600 # for one GPU, each direction
  # gpu_tflops: 500 # sustained while computing; FP8 is higher, and a mixture of experts lower
  # host_gbps: 450 # PCIe caps a GPU's NIC traffic, so it decides whether 800G is worth buying
  # nic_failover: port # server, if your library can relay around a dead NIC; stock NCCL cannot
  # port_pairing: position # best, if your library can pair a NIC's ports crosswise; stock NCCL cannot
  # scattered_share: 0.1 # weight of a scattered job placement in step time
  # hosts_out: 0.01 # share of hosts out of use in the drained placement, which ranks skip
  # drained_share: 0.45 # that placement's weight; the packed one has the rest
  # servers_per_rack: 4
  # racks_per_row: 16

hardware:
  switches: # ports: for each speed in Gbps, how many it has if all run at that speed
    # If the quote has both Ethernet and InfiniBand, give each switch its `protocol`.
    - {name: 12.8T, price: 13000, watts: 550, ports: {400: 32, 200: 64}}
    - {name: 25.6T, price: 19000, watts: 750, ports: {400: 64, 200: 128}}
  nics: # gbps is for one port; add `cages: 2` if two ports have a cage each
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
  cables: # one whole link each; transceivers may instead be listed as `modules`, with `fibres`
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
  # A quote may also have part numbers, spares, extras, discounts and owned switches: see
  # examples/superpod-h100.yaml, and examples/offers.yaml for bids that compete.
  # price_per_watt: 0 # over the fabric's life

workloads: # each is simulated alone; several combine by weighted geometric mean
  - name: gpt3
    # weight: 1
    # gpu_tflops: # this job's own rate, in place of the cluster's
    # copies: 1 # equal jobs at once, each on its own consecutive GPUs
    model:
      layers: 96
      hidden: 12288
      seq_len: 2048
      # Instead of those sizes, a preset: gpt3-175b, llama3-70b, llama3-405b, mixtral-8x22b,
      # qwen3-235b or deepseek-v3. Write it as `preset: deepseek-v3`.
      # gated: false # true for SwiGLU
      # experts: 0 # for a mixture of experts, with top_k, expert_hidden, expert_groups and top_groups
      # top_k: 0
    parallel:
      tp: 8 # stays within a server
      pp: 8 # dp is whatever is left
      virtual_stages: 3
      # cp: 1 # tensor groups that share each long sequence
      # fsdp: 1 # replicas over which the weights are sharded
      # ep: 1 # expert groups that leave their server need the most network
      # etp: 1 # GPUs that share each expert; Megatron's own default is tp
    global_batch: 1536 # sequences a step; the smaller it is, the more the network matters
    # What your software sends and hides can halve or double the network that you need.
    # The defaults are Megatron-Core 0.20 with a distributed optimizer and its overlaps.
    # gradient_bytes: 4 # 2 if gradients are reduced in BF16
    # dp_overlap: 0.9 # share of the gradients and weights sent beside computation
    # token_bytes: 2 # to and from experts; 1.5 for FP8 out and BF16 back
    # If expert groups can leave their server, you must state these two:
    # dispatcher: deepep # a token crosses once to each server; alltoall, once to each expert
    # ep_overlap: 1 # share of their all-to-alls sent beside computation; 0 in stock Megatron-Core
    # flows_per_pair: 2 # queue pairs; under ecmp, more of them collide less

# routing: ecmp # each flow hashed to one path; or spray, the default for `protocol: infiniband`

limits: # a wiring that breaks one is never scored; also max_cost, max_order, max_watts, max_switches and max_oversubscription
  max_tiers: 3
  # max_nics_per_gpu: 1
  # gpu_forwarding: false # may a GPU relay between its own NIC ports?
  # survive_any_switch: false # true refuses wirings in which one switch can cut GPUs off
  # any_to_any: false # true refuses wirings that are several unconnected networks
  # lossless_classes: # the search uses 1; state 2 if your switches can change a packet's PFC priority or virtual lane, or 0 for a lossy fabric

# A cost then includes the power and the replaced parts of so many years:
# ownership: {years: 5, price_per_kwh: 0.1, pue: 1.3}

failures: # the recommendation counts the training time that these lose
  # link_per_year: 0.0068 # for one link
  # optic_per_year: 0.004 # and for each transceiver
  # switch_per_year: 0.0061
  restart_minutes: 25 # lost when a failure stops a job
  # repair_minutes: 60 # how long a job runs slower after one that it survives
  # port_failover: false # true if you set NCCL_IB_RESILIENCY_PORT_FAILOVER=1

search:
  evaluations: 20000 # distinct wirings to screen
  # seed: 1
  # start_from_known: true # false leaves the textbook designs out
