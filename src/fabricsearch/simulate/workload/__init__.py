"""The workload model that the screen and the fine stage share."""
