"""The routing that both stages share: which GPUs, which ports and which switches."""
