"""What a transformer costs each GPU: seconds of computation, and bytes to send."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.presets import BF16_TFLOPS
from fabricsearch.campaign.workload import USUAL_SEQ_LEN, Model, Workload

BYTES_PER_S_PER_GBPS = 125_000_000.0
_LONG_SCORES_RATE = 0.75
"""Of the matrices' rate in BF16, for the scores that a long sequence adds, as in Llama 3's run."""

Floats = NDArray[np.floating[Any]]


class Costs(NamedTuple):
    """The first seven have an entry for each model chunk, and chunk c is on stage c mod pp.

    Times and messages are for one micro-batch.
    """

    layers: NDArray[np.int64]
    moe_layers: NDArray[np.int64]
    forward_s: Floats
    backward_s: Floats
    weights_s: Floats
    """The part of a backward pass that makes the weights' gradients."""
    has_head: Floats
    """1 if it ends in the output layer."""
    held_weights: Floats
    """One GPU computes with so many."""
    recomputed: bool
    """Does a backward pass run the whole forward pass again?"""
    dense_gradient_bytes: Floats
    """Held by one GPU of each stage: the mean of what is scattered and what is gathered."""
    expert_gradient_bytes: Floats
    activation_bytes: float
    """One GPU's share of a layer's output."""
    routed_bytes: float
    """Its tokens for one layer's experts, a copy an expert."""
    key_value_bytes: float
    """Its tokens' keys and values in one layer."""
    scores_s: float
    """Of one layer's attention scores, forward."""

    def runs(self, backward: bool) -> int:
        """How often a pass goes through each of its layers' collectives."""
        return 2 if backward and self.recomputed else 1


def model_weights(model: Model) -> int:
    """All of them, with the embedding and the output layer."""
    dense, one_expert = _weights(model, model.layers, model.moe_layers)
    experts = model.moe_layers * model.experts * one_expert
    embeddings = (1 if model.tied_embeddings else 2) * model.hidden * model.vocab
    return round(float(dense + experts + embeddings))


def layer_weights(model: Model) -> tuple[float, float, float]:
    """Those of a dense layer, of a layer that has experts without them, and of one expert."""
    return _weights(model, 1, 0)[0], *_weights(model, 1, 1)


def token_flops(model: Model) -> float:
    """Forward and backward, with nothing computed again."""
    dense, one_expert = _weights(model, model.layers, model.moe_layers)
    met = dense + model.moe_layers * model.top_k * one_expert + model.hidden * model.vocab
    return float(3 * (2 * met + model.layers * _scores_flops(model, model.seq_len)))


def sustained_tflops(workload: Workload, cluster: Cluster) -> float:
    """What each GPU sustains while it computes for this workload."""
    return workload.gpu_tflops or cluster.gpu_tflops


def attention_slowdown(workload: Workload, cluster: Cluster) -> float:
    """The time of one of its scores' FLOPs, over that of any other."""
    model = workload.model
    return _timed_scores_flops(workload, cluster) / _scores_flops(model, model.seq_len)


def bf16_slowdown(model: Model) -> float:
    """The same by default, if the matrices are no faster than in BF16."""
    return _with_long_scores(model, _LONG_SCORES_RATE) / _scores_flops(model, model.seq_len)


def scores_share(model: Model) -> float:
    """Of `token_flops`."""
    return 3 * model.layers * _scores_flops(model, model.seq_len) / token_flops(model)


def workload_costs(workload: Workload, cluster: Cluster) -> Costs:
    """A weight costs 2 FLOPs a token forward and 4 backward."""
    model, parallel = workload.model, workload.parallel
    layers, moe = layers_of_chunks(model, parallel.pp * parallel.virtual_stages)
    tokens = workload.micro_batch * model.seq_len / (parallel.tp * parallel.cp)
    flop_s = tokens / (sustained_tflops(workload, cluster) * 1e12)
    dense_weights, expert_weights = _weights(model, layers, moe)
    embedding, head = np.zeros((2, len(layers)))
    head[-1] = model.hidden * model.vocab
    embedding[0] = 0 if model.tied_embeddings and parallel.pp == 1 else head[-1]

    if parallel.ways == 2:  # The second copy's chunks begin on the last stage.
        chunked = layers, moe, dense_weights, embedding, head
        layers, moe, dense_weights, embedding, head = (np.append(c, c[::-1]) for c in chunked)

    scores_flops = _timed_scores_flops(workload, cluster)
    scores_s = layers * (scores_flops * flop_s)
    routed = model.top_k * expert_weights * busiest_share(workload, model.experts // parallel.ep)
    layers_s = 2 * flop_s * (dense_weights + moe * routed) + scores_s
    head_s = 2 * flop_s * head
    again_s = {"none": 0.0, "selective": scores_s, "full": layers_s}[workload.recompute]

    dense_held = _by_stage(dense_weights + embedding + head, parallel.pp) / parallel.tp
    experts_held = _by_stage(moe * expert_weights, parallel.pp) * (model.experts // parallel.ep)
    routed_width = model.moe_latent or model.hidden
    key_value_width = 2 * model.kv_ratio * model.attention_hidden
    mean_bytes = (workload.gradient_bytes + workload.gather_bytes) / 2
    return Costs(
        layers=layers,
        moe_layers=moe,
        forward_s=layers_s + head_s,
        backward_s=2 * (layers_s + head_s) + again_s,
        weights_s=layers_s - scores_s + head_s,
        has_head=np.sign(head),
        held_weights=(dense_weights + embedding + head) / parallel.tp
        + moe * expert_weights * (model.experts // parallel.ep) / parallel.etp,
        recomputed=workload.recompute == "full",
        dense_gradient_bytes=dense_held * mean_bytes,
        expert_gradient_bytes=experts_held / parallel.etp * mean_bytes,
        activation_bytes=tokens * model.hidden * workload.activation_bytes,
        routed_bytes=tokens * model.top_k * routed_width * workload.token_bytes,
        key_value_bytes=tokens * key_value_width * workload.activation_bytes,
        scores_s=scores_flops * flop_s,
    )


def busiest_share(workload: Workload, experts: float) -> float:
    """The load of so many experts over the mean, if the busiest is one of them.

    All other experts share the rest of the tokens evenly.
    """
    every, excess = workload.model.experts, workload.expert_imbalance - 1
    return 1 + excess * (every - experts) / (experts * (every - 1)) if excess else 1.0


def scale_up_s(sent_bytes: Floats, cluster: Cluster) -> Floats:
    """Time for a GPU to send so many bytes within its server."""
    return sent_bytes / (cluster.scale_up_gbps * BYTES_PER_S_PER_GBPS)


def layers_of_chunks(model: Model, chunks: int) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Each chunk's layers, and how many of them have experts.

    Layers left over go to the second chunk onward, since the two ends also hold the embeddings.
    """
    share, left_over = divmod(model.layers, chunks)
    layers = np.full(chunks, share, np.int64)
    layers[[*range(1, chunks - 1), 0][:left_over]] += 1
    moe_so_far = np.cumsum(layers) * model.moe_layers // model.layers
    return layers, np.diff(moe_so_far, prepend=0)


def _weights(model: Model, layers: Any, moe_layers: Any) -> tuple[Any, float]:
    """The weights that every token meets in so many layers, and those of one routed expert.

    Tokens that are narrowed for the experts pass one projection down and one up. The router and
    the shared experts see them at full width.
    """
    matrices = 3.0 if model.gated else 2.0
    width = matrices * model.hidden
    projections = (2 + 2 * model.kv_ratio) * model.hidden * model.attention_hidden
    routing = model.hidden * (model.experts + 2 * (model.moe_latent or 0))
    dense = (
        layers * float(model.attention_weights or projections)
        + (layers - moe_layers) * (width * model.ffn_hidden)
        + moe_layers * (routing + model.shared_experts * (width * model.expert_hidden))
    )
    return dense, matrices * (model.moe_latent or model.hidden) * model.expert_hidden


def _scores_flops(model: Model, seq_len: int) -> float:
    """Of one token's attention scores in the mean layer, forward."""
    beyond = max(0.0, 1 - (model.window or seq_len) / seq_len)
    kept = 1 - model.window_share * beyond * beyond
    return (2.0 if model.causal else 4.0) * seq_len * model.attention_hidden * kept


def _timed_scores_flops(workload: Workload, cluster: Cluster) -> float:
    """So many of the matrices' FLOPs take as long. FP8 speeds up only the matrices."""
    model, rate = workload.model, sustained_tflops(workload, cluster)
    if workload.attention_tflops:
        return _scores_flops(model, model.seq_len) * (rate / workload.attention_tflops)
    in_bf16 = min(rate, BF16_TFLOPS[cluster.gpu]) if cluster.gpu else rate
    return _with_long_scores(model, _LONG_SCORES_RATE * (in_bf16 / rate))


def _with_long_scores(model: Model, share_of_rate: float) -> float:
    usual = _scores_flops(model, min(model.seq_len, USUAL_SEQ_LEN))
    return usual + (_scores_flops(model, model.seq_len) - usual) / share_of_rate


def _by_stage(of_chunks: Floats, stages: int) -> Floats:
    return np.cumsum(of_chunks.reshape(-1, stages), axis=0)[-1]  # type: ignore[no-any-return]
