"""The evaluator processes of one worker agent."""
