"""Twelve hosts under eight leaves and two spines, as a vendor's rows."""

from tests.fabric.campaigns import CABLES, NICS, campaign

AT_400 = {"nics": NICS[:1], "cables": CABLES[1::2]}
QUESTION = campaign(48, cluster={"gpus_per_server": 4}, hardware=AT_400)
TWO_SPEEDS = campaign(48, cluster={"gpus_per_server": 4})
PORTS = ["mlx5_0", "mlx5_3", "mlx5_9", "mlx5_10"]
HEADER = ["Host", "Port", "Switch", "Port"]


def leaf(gpu):
    return f"lf{gpu // 24 * 4 + gpu % 4}"


DOWN = [[f"n{g // 4 + 1}", PORTS[g % 4], leaf(g), f"swp{g // 4 % 6 + 1}"] for g in range(48)]
UP = [
    [f"lf{low}", f"swp{10 + link}", f"sp{link % 2}", f"swp{low * 3 + link // 2 + 1}"]
    for low in range(8)
    for link in range(6)
]
ROWS = DOWN + UP


MANAGEMENT = [[f"n{n}", "eth0", "sw99", f"swp{n}"] for n in range(1, 13)]
MANAGEMENT += [["lf0", "eth0", "sw99", "swp20"], ["n1", "BMC", "sw99", "swp21"]]
MANAGEMENT += [["sw99", "swp48", "sw100", "swp1"], ["sp0", "swp30", "oob-1", "swp1"]]
STORAGE = [[f"n{n}", "mlx5_1", f"st{n % 2}", f"swp{n}"] for n in range(1, 13)]
STORAGE += [["st0", "swp30", "st1", "swp30"]]
