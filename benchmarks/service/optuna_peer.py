"""Optuna's NSGA-II with durable storage on one machine, and an objective that costs nothing."""

import tempfile
from concurrent.futures import ProcessPoolExecutor

import optuna
from optuna.storages.journal import JournalFileBackend, JournalStorage


def _storage(kind, folder):
    if kind == "journal":
        return JournalStorage(JournalFileBackend(f"{folder}/journal.log"))
    return f"sqlite:///{folder}/study.db"


def _objective(trial):
    genes = [trial.suggest_int(f"gene{number}", 1, 64) for number in range(12)]
    return sum(genes[:4]), -sum(genes[2:8]), sum(genes[6:])


def _work(kind, folder, sampler, seconds):
    optuna.logging.set_verbosity(optuna.logging.ERROR)
    study = optuna.load_study(study_name="peer", storage=_storage(kind, folder), sampler=sampler())
    study.optimize(_objective, timeout=seconds)


def _rate(kind, sampler, options):
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(options.processes) as pool:
        study = optuna.create_study(
            study_name="peer", storage=_storage(kind, folder), directions=["minimize"] * 3
        )
        arguments = (kind, folder, sampler, options.seconds)
        for future in [pool.submit(_work, *arguments) for _ in range(options.processes)]:
            future.exception()  # Giving up on a locked database is part of the result.
        done = study.get_trials(deepcopy=False, states=[optuna.trial.TrialState.COMPLETE])
    return round(len(done) / options.seconds, 1)


def optuna_rates(options):
    """Trials a second. Random sampling shows what the storage alone allows."""
    optuna.logging.set_verbosity(optuna.logging.ERROR)
    samplers = (optuna.samplers.NSGAIISampler, optuna.samplers.RandomSampler)
    return {
        f"{kind}, {sampler.__name__}": _rate(kind, sampler, options)
        for kind in ("journal", "sqlite")
        for sampler in samplers
    }
