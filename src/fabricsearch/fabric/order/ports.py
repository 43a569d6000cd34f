"""Number the ports into which an order plugs its links."""

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.canonical import Wiring
from fabricsearch.fabric.graph import Graph, Integers
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.positions import leaf_order
from fabricsearch.fabric.sorting import sorted_rows


def single_links(graph: Graph) -> Integers:
    """Three rows: every single link's node `a`, its node `b` and its speed."""
    return np.array([graph.a, graph.b, graph.gbps], np.int64).repeat(graph.links, axis=1)


def port_numbers(wiring: Wiring, order: Order, campaign: Campaign) -> Integers:
    """Two rows: every link's port at `a` and at `b`, from 1 in each device.

    Ports go by speed. Then a switch's go by their cages' lanes, and a GPU's by their `positions`.
    """
    (a, b, gbps), gpus = single_links(wiring.graph), wiring.graph.gpus
    device, peer = np.append(a, b), np.append(b, a)
    of_leaf = leaf_order(wiring.compact, campaign.cluster.port_pairing == "position")
    lane = order.ends.cage * (order.ends.lane.max() + 2) + order.ends.lane
    kind = np.where(device < gpus, np.append(np.zeros(gpus, np.int32), of_leaf)[peer], lane.ravel())
    in_turn = sorted_rows(device, np.tile(gbps, 2), kind, peer)
    port, laid = np.empty_like(in_turn), np.bincount(device)
    port[in_turn] = np.arange(1, len(port) + 1) - (laid.cumsum() - laid).repeat(laid)
    return port.reshape(2, -1)
