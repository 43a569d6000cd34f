"""What the teams send: small campaigns, and cable lists."""

FEATURES = ("", "offers", "site", "phases", "shuffles")
PHASED_SHARE = (1 + 1 / 1.1) / 2
"""Of the GPUs' price, at present value, if half of them come a year later."""


def make_spec(name, evaluations, *, gpus=64, seed=1, dearer=1, routing="spray", feature=""):
    """A small campaign. `dearer` multiplies the switches' prices."""
    spec = {
        "name": name,
        "cluster": {"gpus": gpus},
        "hardware": {
            "switches": [
                {"name": "sw32", "price": 9000 * dearer, "ports": {"400": 32, "200": 64}},
                {"name": "sw16", "price": 4000 * dearer, "ports": {"400": 16, "200": 32}},
            ],
            "nics": [
                {"name": "nic400", "ports": 1, "gbps": 400, "price": 1500},
                {"name": "nic2x200", "ports": 2, "gbps": 200, "price": 1600},
            ],
            "cables": [
                {"name": "c400", "gbps": 400, "max_m": 3, "price": 150},
                {"name": "o400", "gbps": 400, "max_m": 100, "price": 1200},
                {"name": "o200", "gbps": 200, "max_m": 100, "price": 700},
            ],
        },
        "workloads": [
            {
                "name": "dense",
                "model": {"layers": 8, "hidden": 4096, "seq_len": 2048},
                "parallel": {"tp": 8, "pp": 2},
                "global_batch": 16,
            }
        ],
        "routing": routing,
        "limits": {"lossless_classes": 2},
        "search": {"evaluations": evaluations, "seed": seed},
    }
    if feature == "offers":
        switches = spec["hardware"].pop("switches")
        spec["offers"] = [{"name": s["name"], "hardware": {"switches": [s]}} for s in switches]
    elif feature == "site":
        spec["cluster"]["servers_per_rack"] = gpus // 16
        halls = [{"name": hall, "racks": 1, "network_racks": 4} for hall in "AB"]
        spec["site"] = {"halls": halls, "routes": [{"between": ["A", "B"], "metres": 40}]}
    elif feature == "phases":
        spec["cluster"]["servers_per_rack"] = 2
        spec["cluster"]["phases"] = [{"gpus": gpus // 2}, {"gpus": gpus, "months": 12}]
        spec["growth"] = {"max_moved_cables": 0}  # Otherwise scores depend on prices.
    elif feature == "shuffles":
        spec["hardware"] = _modules(dearer)
        spec["limits"]["max_cost"] = 4700 * gpus * dearer
    return spec


def _modules(dearer):
    """Prices fill the larger module through the shuffle, and orders cannot.

    So many orders cost far more, and some pass the limit. All prices rise alike.
    """
    fits = {"fits": ["host", "sw16", "sw32"], "connectors": 1, "medium": "smf", "max_m": 500}
    fibre = {"medium": "smf", "metres": 50}
    parts = {
        "switches": [
            {"name": "sw16", "price": 10000, "ports": {"400": 16, "200": 32}, "cages": 8},
            {"name": "sw32", "price": 36000, "ports": {"400": 32, "200": 64}, "cages": 16},
        ],
        "nics": [{"name": "nic2x200", "ports": 2, "gbps": 200, "price": 950, "cages": 2}],
        "modules": [
            {"name": "twin", "ports": {"200": 2, "400": 1}, "price": 250, "watts": 9, **fits},
            {"name": "quad", "ports": {"200": 4, "400": 2}, "price": 550, "watts": 12, **fits},
        ],
        "fibres": [
            {"name": "straight", "price": 70, **fibre},
            {"name": "shuffle", "price": 180, "ends": [2, 2], **fibre},
        ],
    }
    return {kind: [p | {"price": p["price"] * dearer} for p in own] for kind, own in parts.items()}


def feature_of(spec):
    if "modules" in spec.get("hardware", ()):
        return "shuffles"
    return next((name for name in FEATURES if name in spec | spec["cluster"]), "")


def cable_list(dice, gpus):
    """A leaf-spine list. With long names it is over 8 KiB."""
    spines, parallel, site = (
        dice.randint(2, 4),
        dice.randint(1, 2),
        dice.choice(["", "hall-two-" * 14]),
    )
    leaves, rails = gpus // 8, dice.random() < 0.5
    rows = [f"gpu{g},{site}leaf{g % leaves if rails else g // 8},400" for g in range(gpus)]
    rows += [
        f"{site}leaf{a},{site}spine{b},400" for a in range(leaves) for b in range(spines)
    ] * parallel
    return "\n".join(["a,b,gbps", *rows, ""]), f"{gpus}-{spines}-{parallel}-{rails}"
